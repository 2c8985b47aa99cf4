package activity

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// maxReadDirectories is reached only while no command can be committed.
const maxReadDirectories = 1 << 20

// readDirectories is a set of IDs, which stay valid if the directory is renamed, or the file that was read leaves it.
type readDirectories map[catalog.DirectoryID]bool

func (d readDirectories) addReads(reads []Read) {
	for _, read := range reads {
		if len(d) < maxReadDirectories {
			d[read.Directory] = true
		}
	}
}

// listUnrecorded returns the directories that the catalog does not show as read today.
func (d readDirectories) listUnrecorded(target *catalog.Catalog) (ids []uint64) {
	view, today := target.OpenLocalView(), exnode.GetDay(clock.Wall().UnixNano())
	defer view.Close()
	for id := range d {
		if lacksDay, err := view.LacksReadDay(id, today); lacksDay || err != nil {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}
