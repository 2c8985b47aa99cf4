//go:build !linux

package destination

import (
	"errors"
	"os"
)

const (
	searchOnly    = os.O_RDONLY
	accessTimeNow = -1 // UTIME_NOW of macOS
)

func openSubdirectory(*os.File, string, int) (int, error) { return -1, errors.ErrUnsupported }

func benefitsFromMapping(*os.File) bool { return false }

func populatePages([]byte) error { return errors.ErrUnsupported }

func allocateSpace(*os.File, int64) error { return errors.ErrUnsupported }
