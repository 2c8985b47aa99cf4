package destination

import (
	"errors"
	"fmt"
	"os"
)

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
