package reconcile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/admission/admissiontest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var purgeSeedCount = flag.Uint64("purge-seeds", 40, "number of random pools of TestPurgeAgreesWithMaximumFlow")

// modelFile is a file of one extent.
type modelFile struct {
	path        string
	id          catalog.ExtentID
	minReplicas int
	depots      []catalog.DepotNumber // with a replica; none once it is purged
	isRemoved   bool
}

// modelPool has one depot at each site. It decides by maximum flow, and uses nothing of the reconciler.
type modelPool struct {
	capacities []int64 // in extents, at the depot's number minus one
	files      []modelFile
	lostDepots []catalog.DepotNumber
}

// drawModelPool returns a pool of 5 to 7 unequal sites that is nearly full, and the loss of one or two of them.
func drawModelPool(random *rand.Rand) (pool modelPool) {
	for range 5 + random.IntN(3) {
		pool.capacities = append(pool.capacities, []int64{2, 4, 12}[random.IntN(3)]+random.Int64N(3))
	}
	freeCounts, trashShare := slices.Clone(pool.capacities), 0.3+0.5*random.Float64()
	for index := range 8 + random.IntN(16) {
		file := modelFile{path: fmt.Sprintf("/%02d", index), isRemoved: random.Float64() < trashShare}
		sites := slices.DeleteFunc(random.Perm(len(freeCounts)), func(site int) bool { return freeCounts[site] == 0 })
		if file.minReplicas = 3 + random.IntN(8)/7; len(sites) >= file.minReplicas {
			for _, site := range sites[:file.minReplicas] {
				file.depots = append(file.depots, catalog.DepotNumber(site+1))
				freeCounts[site]--
			}
			pool.files = append(pool.files, file)
		}
	}
	for _, site := range random.Perm(len(freeCounts))[:1+random.IntN(2)] {
		pool.lostDepots = append(pool.lostDepots, catalog.DepotNumber(site+1))
	}
	return pool
}

// canPlace reports whether all live files fit at k beside keptTrash. An item below k is not repaired, and cannot move.
func (p modelPool) canPlace(keptTrash []string) bool {
	capacities, lostSet := slices.Clone(p.capacities), uint(0)
	var replicaCounts []int
	for _, depot := range p.lostDepots {
		lostSet |= 1 << (depot - 1)
	}
	for _, file := range p.files {
		switch {
		case file.isRemoved && !slices.Contains(keptTrash, file.path):
		case file.isRemoved && p.countSurvivors(file) < file.minReplicas:
			for _, depot := range file.depots {
				capacities[depot-1]--
			}
		default:
			replicaCounts = append(replicaCounts, file.minReplicas)
		}
	}
	return admissiontest.CanPlace(admissiontest.ListSurvivors(capacities, lostSet), replicaCounts)
}

func (p modelPool) countSurvivors(file modelFile) int {
	return len(slices.DeleteFunc(slices.Clone(file.depots), func(depot catalog.DepotNumber) bool { return slices.Contains(p.lostDepots, depot) }))
}

func (p modelPool) isRepaired() bool {
	return !slices.ContainsFunc(p.files, func(file modelFile) bool {
		return !file.isRemoved && p.countSurvivors(file) < min(file.minReplicas, len(p.capacities)-len(p.lostDepots))
	})
}

// readReplicas updates the depots of each file from the catalog.
func (f *fixture) readReplicas(files []modelFile) {
	for index, file := range files {
		extent, _, err := f.Catalog.GetView().GetExtent(file.id)
		require.NoError(f.t, err)
		files[index].depots = nil
		for _, replica := range extent.Replicas {
			files[index].depots = append(files[index].depots, replica.Depot)
		}
	}
}

func TestPurgeAgreesWithMaximumFlow(t *testing.T) {
	for seed := range *purgeSeedCount {
		pool := drawModelPool(rand.New(rand.NewPCG(seed, 0)))
		for attempt := uint64(1); !pool.canPlace(nil); attempt++ {
			pool = drawModelPool(rand.New(rand.NewPCG(seed, attempt)))
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t, len(pool.capacities))
			f.SetRepairWindow(4 * time.Hour) // no repair becomes overdue
			for index, file := range pool.files {
				f.SaveFile(file.path, 1, file.depots...)
				if pool.files[index].id = f.ListExtents(file.path)[0].ExtentID; file.isRemoved {
					f.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(file.path)}}})
				}
			}
			f.ReportListedSpace(pool.capacities)
			for _, depot := range pool.lostDepots {
				f.LoseDepot(depot)
			}
			d := newDispatcher(f.reconciler)

			f.WaitUntil("every live file is at k", func() bool {
				earlierTrash := f.ListTrash()
				f.scanAndReclaim(d)
				keptTrash := f.ListTrash()
				// Only the newest is checked, because it may free enough to make an older one needless.
				if purged := slices.DeleteFunc(earlierTrash, func(path string) bool { return slices.Contains(keptTrash, path) }); len(purged) > 0 {
					require.False(t, pool.canPlace(append(keptTrash, slices.Max(purged))), "the newest of %v was purged needlessly", purged)
				}
				f.runRoundToCompletion(d)
				f.DelistGarbage()
				f.SendHeartbeats()
				f.readReplicas(pool.files)
				return pool.isRepaired()
			})
		})
	}
}

func (f *fixture) scanAndReclaim(d *dispatcher) {
	for scanned := range plan.ScopeCount {
		result, err := d.queueWork(f.t.Context(), scanned, func([]task, int64, bool) {})
		require.NoError(f.t, err)
		d.publishResult(scanned, result)
	}
	f.reclaimSpace(d)
}

func TestLastReplicaInTheTrashDoesNotTakeTheSpaceOfALiveRepair(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(4 * time.Hour)
	f.AddTrash("/removed", 1, 2, 3)
	f.SaveFile("/file", 1, 1, 3, 4)
	f.ReportListedSpace([]int64{2, 1, 2, 1, 1})
	f.LoseDepot(1)
	f.LoseDepot(2)
	d := newDispatcher(f.reconciler)

	f.scanAndReclaim(d)
	copies := f.planRound(d).copies

	require.Len(t, copies, 1)
	require.Equal(t, f.ListExtents("/file")[0].ExtentID, copies[0].items[0].task.ExtentID)
	require.Len(t, f.ListTrash(), 1)
}
