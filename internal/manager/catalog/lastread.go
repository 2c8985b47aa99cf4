package catalog

import (
	"cmp"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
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

// GetDirectoryID returns the directory of a saved content, or zero for a pending one.
func (c Content) GetDirectoryID() DirectoryID { return c.directory }

// GetParentID returns the directory that has the entry.
func (e Entry) GetParentID() DirectoryID { return e.parent }

// LacksReadDay reports whether a directory still exists, and has no record of reads on day.
func (r *reader) LacksReadDay(id DirectoryID, day exnode.Day) (bool, error) {
	directory, found, err := rowstore.Get(&r.rows, encodeDirectoryKey(id), decodeDirectory)
	return found && err == nil && max(directory.readDay, r.firstReadDay) < day, err
}

func (t *transaction) recordReadDays(directories []uint64) error {
	day := exnode.GetDay(t.proposeTime)
	for _, id := range directories {
		if lacksDay, err := t.LacksReadDay(DirectoryID(id), day); err != nil {
			return err
		} else if lacksDay {
			change := t.getTreeChange(DirectoryID(id))
			change.readDay, change.treeReadDay = day, day
		}
	}
	return nil
}
