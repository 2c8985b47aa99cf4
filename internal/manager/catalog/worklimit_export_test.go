package catalog

import "testing"

// SetWorkLimits replaces the limits of one command until the test ends. The test must not be parallel.
func SetWorkLimits(t testing.TB, rowCount, byteCount int) {
	previousRows, previousBytes := maxCommandRows, maxCommandBytes
	maxCommandRows, maxCommandBytes = rowCount, byteCount
	t.Cleanup(func() { maxCommandRows, maxCommandBytes = previousRows, previousBytes })
}
