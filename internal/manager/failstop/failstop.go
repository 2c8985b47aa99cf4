// Package failstop intercepts the errors of a full or broken disk before Pebble sees them.
//
// Pebble does not return such an error to its caller. It panics if its log cannot be
// written, and retries a flush forever, even while it opens the database. A failed sync
// must not be retried either, because the kernel may have dropped the unwritten pages.
// A failed read reaches its caller, but a manager that stayed in its group would fail at every attempt.
// The safe response is to exit or to [Restart], which to the stored data is an ordinary crash.
package failstop

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var diskErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.ESTALE, syscall.ENOTCONN, syscall.ENODEV}

// ErrUnreadable and ErrUnwritable mark the failed system call of a read, and that of a write or sync.
var (
	ErrUnreadable = errors.New("unreadable data")
	ErrUnwritable = errors.New("write failed")
)

// harmlessReadErrors say nothing about the disk.
var harmlessReadErrors = []syscall.Errno{syscall.ENOENT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}

// IsDiskError reports whether err comes from a disk that is full, over quota, read-only or broken.
func IsDiskError(err error) bool {
	return slices.ContainsFunc(diskErrors, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

// ErrDamaged marks damage that Pebble's checksums do not report.
var ErrDamaged = errors.New("damaged data")

// ErrUnappliedEntry marks a log entry that this manager could neither apply nor reject, for any reason.
var ErrUnappliedEntry = errors.New("cannot apply log entry")

// IsDamage reports whether err means that stored data is damaged.
func IsDamage(err error) bool { return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) }

// OpenDatabase is [pebble.Open], except that it returns [ErrDamaged] if a file of the database is missing or invalid.
func OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(directory, options)
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || (isSystemError && errno != syscall.ENOENT) {
		return db, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

// WithoutLocks returns inner, except that it creates no lock files. Pebble creates one even for
// a read-only database, which a read-only disk refuses.
func WithoutLocks(inner vfs.FS) vfs.FS { return locklessFileSystem{inner} }

type locklessFileSystem struct{ vfs.FS }

func (locklessFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
