package activity

import (
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// maxReadDirectories is reached only while no command can be committed.
const maxReadDirectories = 1 << 20

// readDirectories has one content for the path of each directory that has been read. A content follows a rename of its directory.
type readDirectories map[string]exnode.ContentID

func (d readDirectories) addReads(reads []Read) {
	for _, read := range reads {
		directory := read.Path[:strings.LastIndexByte(read.Path, '/')+1]
		// A newer content may be pending, and then has no directory yet.
		if known, isKnown := d[directory]; isKnown && read.Content < known || !isKnown && len(d) < maxReadDirectories {
			d[directory] = read.Content
		}
	}
}

// listUnrecorded returns the contents of the directories that the catalog does not show as read today.
func (d readDirectories) listUnrecorded(target *catalog.Catalog) (contents []uint64) {
	view, today := target.OpenLocalView(), exnode.GetDay(clock.Wall().UnixNano())
	defer view.Close()
	for _, id := range d {
		if directory, err := view.FindUnrecordedDirectory(id, today); directory != 0 || err != nil {
			contents = append(contents, uint64(id))
		}
	}
	return contents
}
