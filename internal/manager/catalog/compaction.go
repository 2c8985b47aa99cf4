package catalog

import (
	"context"
	"log/slog"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	minCompactionInterval = 5 * time.Second
	// compactionPauseFactor is the pause after a compaction, as a multiple of its duration.
	compactionPauseFactor = 10
)

// RunCompaction frees the disk space of deleted rows while isDiskFilled returns true, until ctx
// ends. Pebble does that only as further writes arrive, and a filled disk has those refused.
func (s *Store) RunCompaction(ctx context.Context, isDiskFilled func() bool) {
	for pause := time.Duration(0); wait.Sleep(ctx, max(minCompactionInterval, pause)) == nil; {
		startTime := time.Now()
		if isDiskFilled() && !s.config.ReadOnly {
			if err := s.db.Compact(ctx, []byte{0}, []byte{0xff}, true); err != nil && ctx.Err() == nil {
				slog.Warn("compacting the catalog failed", "error", err)
			}
		}
		pause = compactionPauseFactor * time.Since(startTime)
	}
}
