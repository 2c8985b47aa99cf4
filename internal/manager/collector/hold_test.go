package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestPendingFreeIsDroppedInANewEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := startCollector(t, 1, time.Minute)
		expected := map[exnode.Site]int{"site-01": 1, "site-02": 1}
		require.Equal(t, expected, depots.getFreeCountsAfter(2*time.Second))

		depots.fixture.StartEpoch()

		require.Equal(t, expected, depots.getFreeCountsAfter(2*time.Minute))
	})
}
