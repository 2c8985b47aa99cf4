package catalog

import "testing"

// MaxUserTasks is exported for tests.
const MaxUserTasks = maxUserTasks

// SetMinUserTaskFiles replaces minUserTaskFiles until the test ends. The test must not be parallel.
func SetMinUserTaskFiles(t testing.TB, fileCount int64) {
	previous := minUserTaskFiles
	minUserTaskFiles = fileCount
	t.Cleanup(func() { minUserTaskFiles = previous })
}
