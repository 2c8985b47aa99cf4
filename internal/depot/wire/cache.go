package wire

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"

	"github.com/suvela/depotfs/exnode"
)

const (
	// CachedLoadPath is the endpoint that loads from another depot through the site cache. Its response is that of LoadPath.
	CachedLoadPath = "/v1/cached-load"
	// CacheResultHeader has the CacheResult of a request. It is sent before the depot waits for anything.
	CacheResultHeader = "Depotfs-Cache"

	// CachedLoadItemSize is the encoded size of a CachedLoadItem.
	CachedLoadItemSize = LoadItemSize + exnode.HashSize + exnode.KeySize
	// MaxCachedLoadItems is the most items in one request.
	MaxCachedLoadItems = 1024
	// MaxCachedLoadBytes bounds their ranges together, since those may be held in memory.
	MaxCachedLoadBytes = 64 << 20
)

// CacheResult says where the blocks of a request come from.
type CacheResult string

// The results of a request.
const (
	CacheHit    CacheResult = "hit"    // the cache has all of them
	CacheShared CacheResult = "shared" // some are being fetched for other requests
	CacheMiss   CacheResult = "miss"   // all are fetched for this request
)

// CachedLoadOptions are the query parameters of a request.
type CachedLoadOptions struct {
	// Source holds the replicas that the items' keys name. Its site is not sent.
	Source exnode.Depot
	// Attempt is the number of the reader's earlier requests for these blocks that were
	// late. A request does not wait for a fetch that was started with a lower number.
	Attempt int
}

// EncodeQuery returns the query string.
func (o CachedLoadOptions) EncodeQuery() string {
	return url.Values{"source": {o.Source.ID.String()}, "address": {o.Source.Address}, "attempt": {strconv.Itoa(o.Attempt)}}.Encode()
}

// ParseCachedLoadOptions is the inverse of EncodeQuery.
func ParseCachedLoadOptions(query url.Values) (CachedLoadOptions, error) {
	id, err := exnode.ParseHex[exnode.DepotID](query.Get("source"))
	if err != nil {
		return CachedLoadOptions{}, fmt.Errorf("parameter source: %w", err)
	}
	address := query.Get("address")
	parsed, urlErr := url.Parse("https://" + address)
	if _, _, err := net.SplitHostPort(address); cmp.Or(err, urlErr) != nil || parsed.Host != address {
		return CachedLoadOptions{}, fmt.Errorf("parameter address is %q, expected HOST:PORT", address)
	}
	attempt, err := strconv.ParseUint(query.Get("attempt"), 10, 8)
	if err != nil {
		return CachedLoadOptions{}, fmt.Errorf("parameter attempt is %q, expected 0 to 255", query.Get("attempt"))
	}
	return CachedLoadOptions{Source: exnode.Depot{ID: id, Address: address}, Attempt: int(attempt)}, nil
}

// CachedLoadItem is a LoadItem for the source depot, and the name of its extent in the cache.
type CachedLoadItem struct {
	LoadItem
	Digest exnode.Digest
	// CacheKey is the least of the extent's read keys, so that readers of different
	// replicas share blocks. Cached blocks are served only to requests with the same key.
	CacheKey exnode.ReadKey
}

// Validate also checks that the range consists of whole blocks.
func (i CachedLoadItem) Validate() error {
	if end := i.Offset + i.Length; i.Offset%exnode.BlockSize != 0 || end%exnode.BlockSize != 0 && end != i.AllocationLength {
		return fmt.Errorf("range of %d bytes at offset %d does not consist of whole blocks", i.Length, i.Offset)
	}
	if i.Length == 0 && !i.WithHashes {
		return errors.New("item asks for neither blocks nor hashes")
	}
	if i.CacheKey == (exnode.ReadKey{}) {
		return errors.New("cache key is zero, expected a read key of the extent")
	}
	return i.LoadItem.Validate()
}

// AppendCachedLoadItem appends the encoding of a valid item.
func AppendCachedLoadItem(buffer []byte, item CachedLoadItem) []byte {
	return append(append(AppendLoadItem(buffer, item.LoadItem), item.Digest[:]...), item.CacheKey[:]...)
}

// ParseCachedLoadItems decodes and validates the body of a request.
func ParseCachedLoadItems(body []byte) ([]CachedLoadItem, error) {
	var byteCount int64
	items, err := parseRecords(body, CachedLoadItemSize, func(record []byte) (CachedLoadItem, error) {
		loads, err := ParseLoadItems(slices.Clip(record[:LoadItemSize]))
		if err != nil {
			return CachedLoadItem{}, errors.Unwrap(err) // without the index of the item
		}
		item := CachedLoadItem{loads[0], exnode.Digest(record[LoadItemSize:]), exnode.ReadKey(record[LoadItemSize+exnode.HashSize:])}
		byteCount += item.Length
		return item, item.Validate()
	})
	if len(items) > MaxCachedLoadItems || byteCount > MaxCachedLoadBytes {
		return nil, fmt.Errorf("request has %d items and %d bytes, the limits are %d and %d", len(items), byteCount, MaxCachedLoadItems, MaxCachedLoadBytes)
	}
	return items, err
}
