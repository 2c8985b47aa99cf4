package wire

import (
	"bytes"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func encodeCachedItem(change func(*CachedLoadItem)) []byte {
	item := CachedLoadItem{LoadItem{AllocationLength: exnode.MaxExtentSize - 1, Length: exnode.BlockSize}, exnode.Digest{1}, exnode.ReadKey{2}}
	change(&item)
	return AppendCachedLoadItem(nil, item)
}

func TestInvalidCachedLoadsAreRefused(t *testing.T) {
	for expected, body := range map[string][]byte{
		"whole blocks":     encodeCachedItem(func(item *CachedLoadItem) { item.Offset = 1 }),
		"neither blocks":   encodeCachedItem(func(item *CachedLoadItem) { item.Length = 0 }),
		"cache key":        encodeCachedItem(func(item *CachedLoadItem) { item.CacheKey = exnode.ReadKey{} }),
		"outside":          encodeCachedItem(func(item *CachedLoadItem) { item.Offset = exnode.MaxExtentSize }),
		"has 2 items":      bytes.Repeat(encodeCachedItem(func(item *CachedLoadItem) { item.Length = item.AllocationLength }), 2),
		"has 1025 items":   bytes.Repeat(encodeCachedItem(func(*CachedLoadItem) {}), MaxCachedLoadItems+1),
		"batch has 1 byte": {0},
	} {
		_, err := ParseCachedLoadItems(body)
		require.ErrorContains(t, err, expected)
	}
}

func TestCachedLoadOptionsAreValidated(t *testing.T) {
	expected := CachedLoadOptions{Source: exnode.Depot{ID: exnode.NewDepotID(), Address: "[::1]:7000"}, Attempt: 1}
	for _, change := range [][2]string{{"other", ""}, {"source", "1"}, {"address", "host"}, {"address", "host:1/path"}, {"attempt", "-1"}} {
		query, err := url.ParseQuery(expected.EncodeQuery())
		require.NoError(t, err)
		query.Set(change[0], change[1])
		if actual, err := ParseCachedLoadOptions(query); change[0] == "other" {
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		} else {
			require.ErrorContains(t, err, "parameter "+change[0])
		}
	}
}

func FuzzParseCachedLoadItems(f *testing.F) {
	f.Add(encodeCachedItem(func(*CachedLoadItem) {}))
	f.Fuzz(func(t *testing.T, body []byte) {
		items, err := ParseCachedLoadItems(body)
		if err != nil {
			return
		}
		var encoded []byte
		for _, item := range items {
			encoded = AppendCachedLoadItem(encoded, item)
		}
		require.True(t, bytes.Equal(body, encoded))
	})
}
