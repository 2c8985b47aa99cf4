package catalog

import (
	"cmp"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
)

// Reads are recorded by directory and day. People remove data by that day, so whatever is not known makes it later:
// an entry counts as read when it gets its path, and all count as read when the catalog is upgraded or restored.

// GetLastReadDay returns a day after which neither an entry nor a descendant has been read. The
// files of one directory share their reads, and so do all entries of a published output.
func (r *reader) GetLastReadDay(entry Entry) (exnode.Day, error) {
	for outputPath := entry.GetOutputPath(); outputPath != "" && entry.Path != outputPath; {
		entry = *entry.above
	}
	directory, err := r.getDirectory(cmp.Or(entry.Directory, entry.parent))
	if err != nil {
		return 0, err
	}
	day := directory.readDay
	if entry.IsDirectory() {
		day = directory.treeReadDay
	}
	return max(day, exnode.GetDay(entry.ArrivalTimeUnixNanos), cmp.Or(r.firstReadDay, exnode.GetDay(clock.Wall().UnixNano()))), nil
}

// FindUnrecordedDirectory returns the directory of a saved content, unless its reads on day are recorded already. It returns zero then.
func (r *reader) FindUnrecordedDirectory(id exnode.ContentID, day exnode.Day) (DirectoryID, error) {
	content, _, err := r.GetContent(id)
	if content.directory == 0 || day <= r.firstReadDay {
		return 0, err
	}
	if directory, err := r.getDirectory(content.directory); err != nil || directory.readDay >= day {
		return 0, err
	}
	return content.directory, nil
}

func (t *transaction) recordReadDays(contents []uint64) error {
	day := exnode.GetDay(t.proposeTime)
	for _, contentID := range contents {
		if id, err := t.FindUnrecordedDirectory(exnode.ContentID(contentID), day); err != nil {
			return err
		} else if id != 0 {
			change := t.getTreeChange(id)
			change.readDay, change.treeReadDay = day, day
		}
	}
	return nil
}
