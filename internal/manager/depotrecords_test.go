package manager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// newRecords returns one depot for each letter of sites, at the site with that name.
func newRecords(sites string) (records depotRecords) {
	for index, site := range sites {
		depot := exnode.Depot{ID: exnode.DepotID{byte(index)}, Site: exnode.Site(site)}
		records = append(records, depotRecord{depot: catalog.Depot{Depot: depot, NodeName: "depot-" + string(site)}})
	}
	return records
}

func TestRevocationNeedsTheDepotsOfTwoSites(t *testing.T) {
	records := newRecords("aabc")
	for index, names := range map[int][]string{0: {"mira", "noor", "noor"}, 1: {"noor"}, 3: {"mira", "omar"}} {
		records[index].ListKnownManagersResponse = &pb.ListKnownManagersResponse{RevokedNames: names}
	}

	require.Equal(t, []string{"mira"}, records.listAgreedRevocations())
	require.Empty(t, records[:3].listAgreedRevocations(), "the other site has not answered")
	require.Equal(t, []string{"mira", "noor"}, records[:2].listAgreedRevocations())
}

func TestRevocationOfADepotNeedsMostSites(t *testing.T) {
	records := newRecords("abcde")
	for index, expected := range [][]string{nil, {"mira"}, {"depot-e", "mira"}} {
		records[index].ListKnownManagersResponse = &pb.ListKnownManagersResponse{RevokedNames: []string{"mira", "depot-e"}}
		require.Equal(t, expected, records.listAgreedRevocations())
	}
}
