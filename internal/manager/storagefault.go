package manager

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// A manager whose storage fails, or that cannot apply its log, restarts itself with the storage read-only. It then
// takes no part in the catalog but renews leases from its copy, until it can
// restart again: when the disk is writable, or with a damaged or unreadable copy moved aside.

const (
	// damagedDirectory, in the data directory, keeps a damaged copy until its replacement has caught up.
	damagedDirectory = "damaged"
	recoveryInterval = time.Second
	// The delay before a recovery doubles with each fault in a row, so that sweeps have time to finish.
	maxRecoveryDelay = 10 * time.Minute
)

// handleFault restarts a running manager whose storage has worked so far, if err comes from a failed disk, damaged data or a log entry that it cannot apply.
func (c Config) handleFault(err error) {
	if c.Listener == nil || c.fault.Kind != "" {
		return
	}
	kind := failstop.Unwritable
	switch {
	case failstop.IsDamage(err):
		kind = failstop.Damaged
	case errors.Is(err, failstop.ErrUnreadable):
		kind = failstop.Unreadable
	case errors.Is(err, failstop.ErrUnwritable) || failstop.IsDiskError(err):
	case errors.Is(err, failstop.ErrUnappliedEntry):
		kind = failstop.Unapplied
	default:
		return
	}
	slog.Error("the data directory is "+string(kind)+"; this manager only renews leases until it has recovered", "directory", c.DataDirectory, "error", err.Error())
	failstop.Restart(kind, err.Error())
}

// recoverStorage restarts the manager once its fault can be overcome. If it has none, it deletes any damaged copy.
func (m *manager) recoverStorage(ctx context.Context, config Config) {
	if config.fault.Kind == "" {
		m.deleteDamagedCopy(ctx, filepath.Join(config.DataDirectory, damagedDirectory))
		return
	}
	for delay := wait.ComputeBackoff(recoveryInterval, config.fault.Count, maxRecoveryDelay); wait.Sleep(ctx, delay) == nil; delay = recoveryInterval {
		if !m.disk.IsWritable() {
			continue
		}
		// A start reads every row, so a bad sector fails again. Without a replacement, an unreadable copy is tried again.
		needsReplacement := config.fault.Kind == failstop.Damaged || config.fault.Kind == failstop.Unreadable && config.fault.Count > 1
		if needsReplacement && m.hasReplacementCatalog(ctx) {
			if err := moveDataAside(config.DataDirectory); err != nil {
				slog.Error("cannot move the damaged catalog aside", "directory", config.DataDirectory, "error", err)
				continue
			}
		} else if config.fault.Kind == failstop.Damaged {
			continue
		}
		slog.Info("restarting to rejoin the catalog", "fault", config.fault.Kind)
		failstop.Restart("", "")
	}
}

// hasReplacementCatalog reports whether another manager is intact, and has every entry that this one knows to be committed.
func (m *manager) hasReplacementCatalog(ctx context.Context) bool {
	committedIndex := max(m.store.AppliedIndex(), m.node.Status().CommitIndex, 1)
	return slices.ContainsFunc(m.surveyManagers(ctx), func(reply survey.Reply) bool {
		return reply.Status.GetHealth().GetStorageFault() == "" && reply.Status.GetLast().GetIndex() >= committedIndex
	})
}

// moveDataAside moves the catalog first, because a log without its catalog is discarded at the next start.
func moveDataAside(dataDirectory string) error {
	destination := filepath.Join(dataDirectory, damagedDirectory)
	if err := errors.Join(os.RemoveAll(destination), os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	for _, name := range []string{catalogDirectory, logDirectory} {
		if err := os.Rename(filepath.Join(dataDirectory, name), filepath.Join(destination, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return platform.SyncDirectory(dataDirectory)
}

func (m *manager) deleteDamagedCopy(ctx context.Context, path string) {
	if _, err := os.Stat(path); err != nil {
		return
	}
	for m.node.ReadBarrier(ctx) != nil {
		if wait.Sleep(ctx, recoveryInterval) != nil {
			return
		}
	}
	slog.Info("the damaged catalog is replaced by a copy from the other managers")
	if err := os.RemoveAll(path); err != nil {
		slog.Warn("cannot delete the damaged catalog", "directory", path, "error", err)
	}
}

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
