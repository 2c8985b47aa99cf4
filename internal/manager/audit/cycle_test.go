package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestShardCountFollowsTheRateLimits(t *testing.T) {
	const period = 2 * time.Hour
	require.EqualValues(t, 1, selectShard(0, period, 1e9, 1000).count)
	require.EqualValues(t, 16, selectShard(0, period, 1e9, 50e6).count)
	require.EqualValues(t, 512, selectShard(0, period, 20e12, 50e6).count)
}

func TestEveryReplicaIsAuditedOncePerCycle(t *testing.T) {
	for range 100 {
		key, auditCount := exnode.NewManageKey(), 0
		for periodNumber := range uint64(16) {
			if selectShard(1000+periodNumber, 2*time.Hour, 0, 50e6).contains(key) {
				auditCount++
			}
		}
		require.Equal(t, 1, auditCount)
	}
}
