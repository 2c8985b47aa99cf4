package depotquorum

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// newDepots returns one depot for each letter of sites, at the site with that name.
func newDepots(sites string) (depots []catalog.Depot) {
	for index, site := range sites {
		depot := exnode.Depot{ID: exnode.DepotID{byte(index + 1)}, Site: exnode.Site(site), Address: "127.0.0.1:1"}
		depots = append(depots, catalog.Depot{Depot: depot, NodeName: fmt.Sprint("depot-", index)})
	}
	return depots
}

// isQuorum takes one bit of mask for each depot of newDepots.
func isQuorum(sites string, minSiteCount int, mask uint) bool {
	depots := newDepots(sites)
	found, _ := FindQuorum(NewSet(depots, minSiteCount, 1), func(key Key) bool {
		return mask>>slices.IndexFunc(depots, func(depot catalog.Depot) bool { return NewKey(depot.Site, depot.NodeName) == key })&1 == 1
	})
	return found
}

func TestTwoComplementarySetsOfDepotsAreNeverBothAQuorum(t *testing.T) {
	for _, sites := range []string{"a", "ab", "aab", "abc", "aabbcc", "aaabcd", "dcbaaaab"} {
		for mask := range uint(1) << len(sites) {
			require.False(t, isQuorum(sites, 1, mask) && isQuorum(sites, 1, ^mask), "sites %s, mask %b", sites, mask)
		}
	}
	require.False(t, isQuorum("aaaabc", 1, 0b001111))
	require.False(t, isQuorum("", 1, 0))
}

func TestFewerThanKSitesAreNoQuorum(t *testing.T) {
	for _, sites := range []string{"abc", "abcd", "abcde"} {
		for mask := range uint(1) << len(sites) {
			require.Equal(t, bits.OnesCount(mask) >= 3, isQuorum(sites, 3, mask), "sites %s, mask %b", sites, mask)
		}
	}
	require.True(t, isQuorum("ab", 3, 0b11))
}

func TestHalfOfTheSitesMayBeAQuorumButNotHalfOfTheirDepots(t *testing.T) {
	for mask := range uint(1) << 6 {
		require.Equal(t, bits.OnesCount(mask) > 3 || bits.OnesCount(mask) == 3 && mask&1 == 1, isQuorum("abcdef", 3, mask), "mask %b", mask)
		require.Equal(t, bits.OnesCount(mask) > 3, isQuorum("aaaaaa", 1, mask), "mask %b", mask)
	}
}

func TestAbsentDepotsDoNotTakeTheSetBelowKSites(t *testing.T) {
	depots := newDepots("abcde")
	for absentCount, expectedSiteCount := range []int{5, 4, 3, 3, 3, 0} {
		for index := range absentCount {
			depots[index].Absent = true
		}
		require.Len(t, NewSet(depots, 3, 1).GetSites(), expectedSiteCount, "%d absent depots", absentCount)
	}
}
