package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestSavedFilesAreRepairedBeforeTheTrash(t *testing.T) {
	f := newFixture(t, 4)
	f.AddTrash("/removed", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	f.SetRepairWindow(time.Nanosecond)
	f.StopDepot(3)

	first := f.planRound(newDispatcher(f.reconciler)).copies[0].items[0]

	require.Equal(t, f.ListExtents("/saved")[0].ExtentID, first.task.ExtentID)
}

func TestSavedFilesAreRepairedBeforeUncommittedUploads(t *testing.T) {
	saved := newTask(&plan.Extent{File: catalog.Content{Size: 1 << 40}}, plan.PriorityLastReplica)
	pending := newTask(&plan.Extent{File: catalog.Content{Upload: 1}}, plan.PriorityLastReplica)

	require.Negative(t, compareTasks(saved, pending))
}
