package node

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const configRetryInterval = 10 * time.Second

// MayRunUnsaved reports whether a node may run with config although saveErr kept that from replacing stored.
// A lower capacity is how a lender empties a full disk. Nothing but limits may differ, since a restart would undo the change.
func MayRunUnsaved(stored, config Config, saveErr error) bool {
	stored.Capacity, stored.MaxLease, stored.MaxRate = config.Capacity, config.MaxLease, config.MaxRate
	return stored == config && (errors.Is(saveErr, syscall.ENOSPC) || errors.Is(saveErr, syscall.EDQUOT))
}

// RetrySaveConfig calls SaveConfig until it succeeds or ctx ends.
func (d Directory) RetrySaveConfig(ctx context.Context, config Config, logger *slog.Logger) {
	logger.Warn("the disk is full, so the changed flags are stored only once it has space", "file", d.resolvePath(configFile))
	for wait.Sleep(ctx, configRetryInterval) == nil {
		if d.SaveConfig(config) == nil {
			return
		}
	}
}
