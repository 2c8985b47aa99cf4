package reconcile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestRepairThatWaitsForItsConfirmationIsRepeatedElsewhere(t *testing.T) {
	f, d, slow := planOneRepair(t)
	fileSystem := disktest.New()
	slow.target.Depot = depottest.Start(t, f.Authority, depottest.Options{Site: slow.target.Site, FileSystem: fileSystem}).Depot
	slow.cancel = func() { t.Error("the first copy is cancelled") }
	transfer := d.transferBatch(t.Context(), slow, depotclient.CallOptions{StallTimeout: time.Minute, OnProgress: func(int64) {}})
	require.Len(t, transfer.copied, 1)
	var isBlocking atomic.Bool
	unblocked := make(chan struct{})
	unblockSyncs := sync.OnceFunc(func() { close(unblocked) })
	defer d.jobs.Wait()
	defer unblockSyncs()
	fileSystem.SetInterceptor(func(operation disktest.Operation, _ string, call func() error) error {
		if operation == disktest.Sync {
			isBlocking.Store(true)
			<-unblocked
		}
		return call()
	})
	d.jobs.Go(func() { assert.NoError(t, d.completeBatch(t.Context(), t.Context(), slow, transfer).targetErr) })
	f.WaitUntil("the sync of the copy's lease blocks", isBlocking.Load)

	hedges := f.planCopiesAfter(d, slow, time.Hour, 1, time.Hour)

	require.Len(t, hedges, 1)
}
