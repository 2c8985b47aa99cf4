package admission

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func newSites(freeBytes ...int64) []SiteSpace {
	sites := make([]SiteSpace, len(freeBytes))
	for index, free := range freeBytes {
		sites[index] = SiteSpace{Site: exnode.Site(fmt.Sprint(index)), FreeBytes: free}
	}
	return sites
}

func TestCheck(t *testing.T) {
	withFullSite := append(newSites(100, 100, 100), SiteSpace{Site: "full", UsedBytes: 150})
	for name, test := range map[string]struct {
		sites            []SiteSpace
		reserved         []Demand
		byteCount        int64
		pinned, excluded []exnode.Site
		expectedError    string
	}{
		"exactly k sites fill up":         {sites: newSites(100, 100, 100), byteCount: 100},
		"too few sites":                   {sites: newSites(100, 100), expectedError: "too few sites"},
		"excluded site":                   {sites: newSites(9, 9, 9), excluded: []exnode.Site{"0"}, expectedError: "too few sites"},
		"space at too few sites":          {sites: newSites(1000, 1000, 99), byteCount: 100, expectedError: "too little space:"},
		"small sites share a replica":     {sites: newSites(100, 100, 100, 50, 50), byteCount: 100},
		"no room to repair the upload":    {sites: newSites(100, 100, 100, 100), byteCount: 101, expectedError: "repair"},
		"room to repair stored data":      {sites: withFullSite, byteCount: 50},
		"no room to repair stored data":   {sites: withFullSite, byteCount: 51, expectedError: "loss of site full"},
		"reserved by another upload":      {sites: newSites(100, 100, 100), reserved: []Demand{{60, 3}}, byteCount: 41, expectedError: "180 B is reserved"},
		"other upload has lost its sites": {sites: newSites(100, 100, 100), reserved: []Demand{{10, 5}}, byteCount: 90},
		"no bytes in a full pool":         {sites: newSites(0, 0, 0)},
		"unknown pinned site":             {sites: newSites(9, 9, 9), pinned: []exnode.Site{"x"}, expectedError: "pinned site x"},
		"full pinned site":                {sites: newSites(1, 99, 99, 99, 99), pinned: []exnode.Site{"0"}, byteCount: 2, expectedError: "pinned site 0"},
		"sum past the range of int64":     {sites: newSites(9, 9, 9), reserved: []Demand{{5, 3}}, byteCount: math.MaxInt64, expectedError: "too little space"},
	} {
		t.Run(name, func(t *testing.T) {
			err := Check(test.sites, test.reserved, test.byteCount, exnode.Policy{TargetReplicas: 3, PinnedSites: test.pinned, ExcludedSites: test.excluded})
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

// placeGreedily stores each byte at the emptiest sites, which finds a placement whenever one exists.
func placeGreedily(freeBytes []int64, demands []Demand) bool {
	for _, demand := range demands {
		for range demand.Bytes {
			slices.SortFunc(freeBytes, func(a, b int64) int { return cmp.Compare(b, a) })
			for index := range demand.Replicas {
				freeBytes[index]--
			}
		}
	}
	return slices.Min(freeBytes) >= 0
}

func TestCanPlaceMatchesGreedyPlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		freeBytes, demands := make([]int64, 1+random.IntN(6)), make([]Demand, 1+random.IntN(4))
		for index := range freeBytes {
			freeBytes[index] = random.Int64N(20)
		}
		for index := range demands {
			demands[index] = Demand{Bytes: random.Int64N(10), Replicas: 1 + random.IntN(len(freeBytes))}
		}
		require.Equal(t, placeGreedily(slices.Clone(freeBytes), demands), canPlace(newSites(freeBytes...), demands), "free %v, demands %v", freeBytes, demands)
	}
}
