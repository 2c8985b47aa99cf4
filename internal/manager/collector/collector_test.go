package collector

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// fakeDepots counts freed allocations. The depot at site-03 stalls until stalledUntil.
type fakeDepots struct {
	DepotClient  // no test here leaves orphans
	t            *testing.T
	fixture      *catalogtest.Fixture
	stalledUntil time.Time

	mutex      sync.Mutex
	freeCounts map[exnode.Site]int
}

func (d *fakeDepots) Free(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey) error {
	if depot.Site == "site-03" && time.Now().Before(d.stalledUntil) {
		<-ctx.Done()
		return ctx.Err()
	}
	view := d.fixture.OpenLocalView()
	defer view.Close()
	registered, _ := view.Depots().GetByID(depot.ID)
	listed := map[exnode.ManageKey]bool{}
	for row, err := range view.ScanDepotIndex(registered.Number, catalog.IndexRow{}) {
		assert.NoError(d.t, err)
		listed[row.Key] = true
	}
	for _, key := range keys {
		assert.False(d.t, listed[key], "an allocation was freed while it was listed")
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.freeCounts[depot.Site] += len(keys)
	return nil
}

func (d *fakeDepots) getFreeCountsAfter(delay time.Duration) map[exnode.Site]int {
	time.Sleep(delay)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.freeCounts)
}

// startCollector saves a permanent file, and one of extentCount extents whose retention and time in the trash have ended.
func startCollector(t *testing.T, extentCount int, stallDuration time.Duration) *fakeDepots {
	fixture, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "alice")
	fixture.AddSites(3)
	for retentionNanos, file := range []*pb.FileUpdate{catalogtest.NewFile("/permanent", 1), catalogtest.NewFile("/expired", extentCount)} {
		token := fixture.MustOpenUpload(ctx, &pb.Policy{RetentionNanos: int64(retentionNanos)})
		closing := &pb.CloseUploadRequest{Token: token, Completed: true}
		fixture.SaveFiles(ctx, closing.GetToken(), file)
		fixture.MustPropose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: closing}})
	}
	fixture.AdvanceTime(time.Minute)

	depots := &fakeDepots{t: t, fixture: fixture, stalledUntil: time.Now().Add(stallDuration), freeCounts: map[exnode.Site]int{}}
	var running sync.WaitGroup
	running.Go(func() { New(fixture.Catalog, depots, slog.Default()).Run(t.Context()) })
	t.Cleanup(running.Wait)
	time.Sleep(passInterval + passInterval/2)
	fixture.AdvanceTime(7 * catalog.DefaultSettings.RepairWindow)
	return depots
}

func listDepotsWithFrees(t *testing.T, fixture *catalogtest.Fixture) []catalog.DepotNumber {
	depots, err := fixture.GetView().ListDepotsWithFrees()
	require.NoError(t, err)
	return depots
}

func TestStalledDepotDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extentCount = 2*catalog.BatchLimit + 1
		depots := startCollector(t, extentCount, time.Minute)
		expected := map[exnode.Site]int{"site-01": extentCount, "site-02": extentCount}
		require.Equal(t, expected, depots.getFreeCountsAfter(2*time.Second))

		expected["site-03"] = extentCount
		require.Equal(t, expected, depots.getFreeCountsAfter(2*time.Minute))
		require.Empty(t, listDepotsWithFrees(t, depots.fixture))
		require.Equal(t, catalog.Counters{Files: 1, Bytes: catalogtest.ExtentLength, Extents: 1, Allocations: 3}, depots.fixture.GetView().Counters())
	})
}

func TestQueueOfDeadDepotIsDroppedOnceItsLeasesHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := startCollector(t, 1, time.Hour)
		depot, _ := depots.fixture.GetView().Depots().Get(3)
		depot.MaxLease = 2 * time.Minute
		command := &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{depot.EncodeRecord()}}
		depots.fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: command}})

		time.Sleep(depot.MaxLease)
		require.Equal(t, []catalog.DepotNumber{3}, listDepotsWithFrees(t, depots.fixture))
		time.Sleep(time.Minute)
		require.Empty(t, listDepotsWithFrees(t, depots.fixture))
	})
}
