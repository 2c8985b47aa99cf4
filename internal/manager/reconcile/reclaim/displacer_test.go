package reclaim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestRepairDoesNotCountOnTheSpaceOfAnOptionalMove(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	move := runningDisplacement{Displacement: plan.Displacement{Depot: 1, TargetSite: "site-04", SiteCount: 3}, target: 4, length: audittest.ExtentLength}
	for isRepairShort, expectedBytes := range map[bool]int64{false: audittest.ExtentLength, true: 0} {
		runner := f.newReclaimer()
		current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
		extent, err := current.ReadExtent(f.ListExtents("/file")[0].ExtentID)
		require.NoError(t, err)
		move.policyVersion, move.expiresAt = extent.File.PolicyVersion, time.Now().Add(time.Hour)
		runner.entries = map[catalog.ExtentID][]runningDisplacement{extent.ExtentID: {move}}
		_, err = runner.updateEntries(current, isRepairShort)
		current.Close()
		require.NoError(t, err)
		require.Equal(t, expectedBytes, current.Space.Depots["site-01"][0].VacatedBytes)
	}
}

func TestReportedSpaceOfAFinishedDisplacementCountsOnce(t *testing.T) {
	f := newFixture(t, 1)
	release := f.FillDepot(1, 0)
	runner := f.newReclaimer()
	runner.finished.addReleases(map[catalog.DepotNumber]int64{1: audittest.ExtentLength}, nil)
	getVacatedBytes := func() int64 {
		f.SendHeartbeat(1)
		current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
		defer current.Close()
		_, err := runner.updateEntries(current, true)
		require.NoError(t, err)
		return current.Space.Depots["site-01"][0].VacatedBytes
	}

	require.EqualValues(t, audittest.ExtentLength, getVacatedBytes())
	release()
	require.Zero(t, getVacatedBytes())
}
