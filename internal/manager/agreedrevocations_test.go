package manager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

func TestRevocationNeedsTheDepotsOfTwoSites(t *testing.T) {
	var depots []catalog.Depot
	for _, site := range []exnode.Site{"a", "a", "b", "c"} {
		depots = append(depots, catalog.Depot{Depot: exnode.Depot{Site: site}})
	}
	records := depotRecords{{RevokedNames: []string{"mira", "noor", "noor"}}, {RevokedNames: []string{"noor"}}, nil, {RevokedNames: []string{"mira", "omar"}}}

	require.Equal(t, map[string]bool{"mira": true}, records.findAgreedRevocations(depots))
	require.Empty(t, records[:3].findAgreedRevocations(depots[:3]), "the other site has not answered")
	require.Equal(t, map[string]bool{"mira": true, "noor": true}, records[:2].findAgreedRevocations(depots[:2]))
}
