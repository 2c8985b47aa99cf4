package manager

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
)

// protectDataDirectory closes the catalog and the log, which hold every replica's keys, to other local accounts.
// The operator may have created DataDirectory with any mode. A failure is only logged, because a manager
// must renew leases from a read-only disk too.
func (c Config) protectDataDirectory() {
	if c.fault.Kind != "" {
		return
	}
	for _, name := range []string{catalogDirectory, logDirectory} {
		path := filepath.Join(c.DataDirectory, name)
		if err := cmp.Or(os.MkdirAll(path, 0o700), os.Chmod(path, 0o700)); err != nil {
			slog.Error("cannot give the directory mode 0700", "directory", path, "error", err)
		}
	}
}
