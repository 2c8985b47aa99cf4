package catalog

import (
	"testing"

	"github.com/suvela/depotfs/internal/manager/catalog/tasks"
)

// MaxUserTasks is exported for tests.
const MaxUserTasks = tasks.MaxUserTasks

// SetMinUserTaskFiles replaces MinUserTaskFiles until the test ends. The test must not be parallel.
func SetMinUserTaskFiles(t testing.TB, fileCount int64) {
	previous := tasks.MinUserTaskFiles
	tasks.MinUserTaskFiles = fileCount
	t.Cleanup(func() { tasks.MinUserTaskFiles = previous })
}
