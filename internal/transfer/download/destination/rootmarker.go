package destination

import (
	"os"

	"github.com/suvela/depotfs/exnode"
)

// getRootMarker returns the empty file that a root has from its creation until it has its attributes. Its name is reserved like that of a partial file.
func (t *Tree) getRootMarker() entry {
	return t.getRootEntry(formatPartialPrefix(RootName) + temporarySuffix + "root")
}

// claimRoot reports whether a download has created the root: this one, a killed one that left
// its marker, or a failed one that gave it attributes. If so, it creates the marker.
func (t *Tree) claimRoot(state *directory, attributes exnode.Attributes) bool {
	marker := t.getRootMarker()
	if !state.isNew && state.attributes == nil {
		markerStat, markerErr := marker.stat()
		stat, err := marker.getSibling(RootName).stat()
		hasAttributes := getPermissions(stat) == attributes.Mode.Perm() && getModTime(stat).Equal(attributes.ModTime)
		if err != nil || int(stat.Uid) != os.Geteuid() || !hasAttributes && (markerErr != nil || markerStat.Uid != stat.Uid) {
			return false
		}
		t.mayUnlockRoot.Store(true)
	}
	if file, err := marker.open(os.O_WRONLY|os.O_CREATE|os.O_EXCL, resumableMode); err == nil { // without it, a kill only costs the root's attributes
		file.Close()
	}
	return true
}

func (t *Tree) removeRootMarker() {
	marker := t.getRootMarker()
	if _, err := marker.stat(); err == nil {
		_ = t.changeParent(marker, marker.remove) // a share that forbids removals keeps it
	}
}
