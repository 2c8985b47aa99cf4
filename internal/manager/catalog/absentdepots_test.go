package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestUpgradeFromFormat5MarksDepotsWithoutReplicasAsAbsent(t *testing.T) {
	t.Parallel()
	fixture := catalogtest.New(t)
	fixture.Log.CommandFormat = 5
	s := startSessionOn(t, fixture)
	s.mustSaveFile(catalogtest.NewFile("/file", 1))

	fixture.Log.CommandFormat = 6
	fixture.AdvanceTime(time.Second)

	view := s.GetView()
	require.Greater(t, len(view.Depots().List()), 3)
	for _, depot := range view.Depots().List() {
		require.Equal(t, view.GetDepotUsage(depot.Number).Replicas == 0, depot.Absent, "depot %d", depot.Number)
	}
}
