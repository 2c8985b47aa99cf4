package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCountedStatusWaitsForAPartialCountWithoutDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partial := &pb.GetStatusResponse{DamageIsPartial: true}
		c := &Client{config: Config{Timeout: time.Minute}, maintenance: &fakeMaintenance{statuses: []*pb.GetStatusResponse{partial, partial, {}}}}
		status, err := c.GetCountedStatus(t.Context())
		require.NoError(t, err)
		require.False(t, status.DamageIsPartial)
	})
}
