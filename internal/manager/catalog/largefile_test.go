package catalog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

// Decoding or encoding an extent allocates, so the count of heap allocations
// shows a command that touches the file's other extents, without timing it.
func TestCostOfOneExtentDoesNotGrowWithTheFile(t *testing.T) {
	countAllocations := func(extentCount int) (perRegistration, perRepair float64) {
		const runCount = 20
		s := startSession(t)
		for extents := range slices.Chunk(catalogtest.NewFile("/file", extentCount).GetExtents(), catalog.BatchLimit) {
			s.saveFile(newRegistration("/file", extents...))
		}
		perRegistration = testing.AllocsPerRun(runCount, func() {
			s.saveFile(newRegistration("/file", catalogtest.NewExtent(extentCount, 1, 2, 3)))
			extentCount++
		})
		content := exnode.ContentID(s.mustSaveFile(newCommitUpdate("/file", int64(extentCount))).GetContentId())
		return perRegistration, testing.AllocsPerRun(runCount, func() { s.replaceReplica(catalog.ExtentID{Content: content}) })
	}
	smallRegistration, smallRepair := countAllocations(50)
	largeRegistration, largeRepair := countAllocations(5000)
	require.Less(t, largeRegistration, 2*smallRegistration)
	require.Less(t, largeRepair, 2*smallRepair)
}
