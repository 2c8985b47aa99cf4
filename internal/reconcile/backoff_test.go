package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestSourceThatLastFailedToReachATargetHasTheHighestPenalty(t *testing.T) {
	earlier, later, withFullTarget := exnode.DepotID{1}, exnode.DepotID{2}, exnode.DepotID{3}
	paths, now := pathTable{}, time.Now()
	paths.recordResult(earlier, depotclient.ErrUnreachable, now.Add(-time.Second))
	paths.recordResult(later, depotclient.ErrUnreachable, now)
	paths.recordResult(withFullTarget, depotclient.ErrNoSpace, now)

	require.Zero(t, paths.getPenalty(withFullTarget, now))
	require.Positive(t, paths.getPenalty(earlier, now))
	require.Greater(t, paths.getPenalty(later, now), paths.getPenalty(earlier, now))
	require.Zero(t, paths.getPenalty(later, now.Add(pathPenalty)))
}
