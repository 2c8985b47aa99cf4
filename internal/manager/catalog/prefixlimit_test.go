package catalog_test

import (
	"math"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestPrefixBeyondTheWorkLimitRejectsOnlyItsFile(t *testing.T) {
	const extentCount = 200
	s := startSession(t)
	saved := s.mustSaveFile(catalogtest.NewFile("/log", extentCount))
	catalog.SetWorkLimits(t, 4*extentCount, math.MaxInt)
	s.requireRejected(connect.CodeFailedPrecondition, newAppend(saved, extentCount, extentCount))

	// No limit between rejection and success may fail the whole command.
	for rowCount := 5 * extentCount; ; rowCount += extentCount {
		require.Less(t, rowCount, 20*extentCount)
		catalog.SetWorkLimits(t, rowCount, math.MaxInt)
		if s.saveFile(newAppend(saved, extentCount, extentCount)).GetVersion() > 0 {
			return
		}
	}
}
