package manager

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	fileCheckInterval = time.Second
	// peerCheckDelay lets the managers whose files were deleted at the same time notice that too.
	peerCheckDelay = 3 * fileCheckInterval
)

// runFileCheck treats a deleted or replaced file as damage, until ctx ends. A restart loses the files that
// are still open, so without another intact copy the manager keeps running, and allows a backup.
func (m *manager) runFileCheck(ctx context.Context, config Config) {
	var err error
	for ; err == nil; err = m.files.CheckFiles() {
		if config.fault.Kind != "" || wait.Sleep(ctx, fileCheckInterval) != nil {
			return
		}
	}
	m.deletionErr.Store(&err)
	slog.Error(`a file of the data directory is missing or was replaced; if no other manager is intact, run "depotfs catalog backup" before this one stops`, "error", err.Error())
	for wait.Sleep(ctx, peerCheckDelay) == nil {
		if m.hasReplacementCatalog(ctx) {
			config.handleFault(err)
		}
	}
}

// checkNoDeletion returns the error that runFileCheck has found, if any. It does no I/O.
func (s *storage) checkNoDeletion() error {
	if err := s.deletionErr.Load(); err != nil {
		return *err
	}
	return nil
}

// describeFault returns the empty string if the storage works.
func (s *storage) describeFault() string {
	if err := cmp.Or(s.checkNoDeletion(), s.files.CheckWrites(), s.files.CheckReads()); err != nil {
		return "its data directory has failed: " + err.Error()
	}
	return s.fault.String()
}
