package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot"
)

const (
	excessPollInterval = time.Second
	excessLogInterval  = time.Minute
)

// logExcess tells a lender who has lowered the capacity how much has yet to move, and when all has.
func logExcess(ctx context.Context, server *depot.Server, logger *slog.Logger) {
	var loggedAt time.Time
	for status := server.GetStatus(); status.UsedBytes > status.CapacityBytes; status = server.GetStatus() {
		if time.Since(loggedAt) >= excessLogInterval {
			logger.Warn("the depot holds more than its capacity; the managers move the excess if other depots have room", "excess_bytes", status.UsedBytes-status.CapacityBytes)
			loggedAt = time.Now()
		}
		if wait.Sleep(ctx, excessPollInterval) != nil {
			return
		}
	}
	if !loggedAt.IsZero() {
		logger.Info("the depot is within its capacity again")
	}
}
