package diskqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationExcludesIdleWork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startReaders(Requester{Class: ClassIdle}, 1, extentSize)
		time.Sleep(4 * utilizationTime)
		require.Zero(t, f.GetLoad().Utilization)

		f.startReaders(Requester{}, 1, extentSize)
		time.Sleep(4 * utilizationTime)
		require.InDelta(t, 1, f.GetLoad().Utilization, 0.05)
	})
}
