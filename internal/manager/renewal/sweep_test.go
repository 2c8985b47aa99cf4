package renewal

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/suvela/depotfs/exnode"
)

func TestEveryBatchIsRenewedAlthoughNoSweepCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		for range sweepBatchSize / 1024 {
			s.saveFile(s.managers[0], s.depots[0], 1024)
		}
		var requestCount atomic.Int64
		s.depots[0].setFault(func(context.Context, []exnode.ManageKey) error {
			if requestCount.Add(1)%2 == 0 {
				return syscall.ECONNRESET
			}
			return nil
		})

		time.Sleep(testMaxLease)

		requireLeaseMargin(t, testMaxLease/2, s.depots[0])
	})
}
