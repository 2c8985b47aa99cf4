package failstop

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WithoutLocks returns inner, except that it creates no lock files. Pebble creates one even for
// a read-only database, which a read-only disk refuses.
func WithoutLocks(inner vfs.FS) vfs.FS { return locklessFileSystem{inner} }

type locklessFileSystem struct{ vfs.FS }

func (locklessFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
