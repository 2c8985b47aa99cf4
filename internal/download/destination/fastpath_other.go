//go:build !linux

package destination

import (
	"errors"
	"os"

	"github.com/suvela/depotfs/exnode"
)

func (entry) createComplete([]byte, exnode.Attributes) error { return errors.ErrUnsupported }

func benefitsFromMapping(*os.File) bool { return false }

func writeMapped(*os.File, int64, []byte) error { return errors.ErrUnsupported }
