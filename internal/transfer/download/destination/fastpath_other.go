//go:build !linux

package destination

import (
	"errors"
	"os"
)

func openSubdirectory(*os.File, string) (*os.File, error) { return nil, errors.ErrUnsupported }

func benefitsFromMapping(*os.File) bool { return false }

func populatePages([]byte) error { return errors.ErrUnsupported }
