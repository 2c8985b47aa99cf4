package failstop

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged marks damage that Pebble's checksums do not report.
var ErrDamaged = errors.New("damaged data")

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
