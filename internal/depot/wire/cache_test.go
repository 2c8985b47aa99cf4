package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

var testSource = exnode.Depot{ID: exnode.DepotID{3}, Address: "[::1]:7000"}

func newCachedItem() CachedLoadItem {
	return CachedLoadItem{
		LoadItem{Key: exnode.ReadKey{2}, AllocationLength: exnode.MaxExtentSize - 1, Length: exnode.BlockSize}, exnode.Digest{1},
		CacheSources{Replicas: []exnode.Replica{{Depot: testSource, ReadKey: exnode.ReadKey{4}}}},
	}
}

func encodeCachedLoad(itemCount int, change func(*CachedLoadItem)) []byte {
	item := newCachedItem()
	change(&item)
	body, _ := CachedLoad{testSource, slices.Repeat([]CachedLoadItem{item}, itemCount)}.Encode()
	return body
}

func TestInvalidCachedLoadsAreRefused(t *testing.T) {
	for expected, body := range map[string][]byte{
		"whole blocks":   encodeCachedLoad(1, func(item *CachedLoadItem) { item.Offset = 1 }),
		"neither blocks": encodeCachedLoad(1, func(item *CachedLoadItem) { item.Length = 0 }),
		"cache key":      encodeCachedLoad(1, func(item *CachedLoadItem) { item.Key = exnode.ReadKey{} }),
		"outside":        encodeCachedLoad(1, func(item *CachedLoadItem) { item.Offset = exnode.MaxExtentSize }),
		"range of":       encodeCachedLoad(1, func(item *CachedLoadItem) { item.Offset, item.Length = 1<<62, 1<<62 }),
		"HOST:PORT":      encodeCachedLoad(1, func(item *CachedLoadItem) { item.Replicas[0].Depot.Address = "host:1/path" }),
		"has 2 items":    encodeCachedLoad(2, func(item *CachedLoadItem) { item.Length = item.AllocationLength }),
		"has 1025 items": encodeCachedLoad(MaxCachedLoadItems+1, func(*CachedLoadItem) {}),
		"wire-format":    {0},
	} {
		_, err := ParseCachedLoad(body)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseCachedLoad(f *testing.F) {
	f.Add(encodeCachedLoad(2, func(*CachedLoadItem) {}))
	f.Fuzz(func(t *testing.T, body []byte) {
		load, err := ParseCachedLoad(body)
		if err != nil {
			return
		}
		encoded, err := load.Encode()
		require.NoError(t, err)
		again, err := ParseCachedLoad(encoded)
		require.NoError(t, err)
		require.Equal(t, load, again)
	})
}
