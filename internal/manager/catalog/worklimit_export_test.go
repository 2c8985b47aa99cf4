package catalog

import (
	"testing"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
)

// SetWorkLimits replaces the limits of one command until the test ends. The test must not be parallel.
func SetWorkLimits(t testing.TB, rowCount, byteCount int) {
	previousRows, previousBytes := core.MaxCommandRows, core.MaxCommandBytes
	core.MaxCommandRows, core.MaxCommandBytes = rowCount, byteCount
	t.Cleanup(func() { core.MaxCommandRows, core.MaxCommandBytes = previousRows, previousBytes })
}
