package destination

import (
	"errors"
	"fmt"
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

// ErrReplaced means that another directory has taken the path of one that a download has opened.
var ErrReplaced = errors.New("another directory has taken its path during the download")

// CheckNotReplaced returns [ErrReplaced] if the path with which directory was opened leads to another entry.
func CheckNotReplaced(directory *os.File) error {
	opened, err := directory.Stat()
	if err != nil {
		return nil //nolint:nilerr // a directory that could not be opened has no identity to compare
	}
	if current, err := os.Stat(directory.Name()); err == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("%s: %w; run the command again", directory.Name(), ErrReplaced)
	}
	return nil
}

// CheckRoot is [CheckNotReplaced] for the root directory.
func (t *Tree) CheckRoot() error { return CheckNotReplaced(t.root) }
