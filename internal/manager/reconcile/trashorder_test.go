package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

func TestSavedFilesAreRepairedBeforeTheTrash(t *testing.T) {
	f := newFixture(t, 4)
	f.addTrash("/removed", 1, 2, 3)
	f.SaveFile("/saved", 1, 1, 2, 3)
	f.SetRepairWindow(time.Nanosecond)
	f.StopDepot(3)

	first := f.planRound(newDispatcher(f.reconciler)).copies[0].items[0]

	require.Equal(t, f.ListExtents("/saved")[0].ExtentID, first.task.ExtentID)
}

func TestSavedFilesAreRepairedBeforeUncommittedUploads(t *testing.T) {
	saved := newTask(&extentState{content: catalog.Content{Size: 1 << 40}}, priorityLastReplica)
	pending := newTask(&extentState{content: catalog.Content{Upload: 1}}, priorityLastReplica)

	require.Negative(t, compareTasks(saved, pending))
}
