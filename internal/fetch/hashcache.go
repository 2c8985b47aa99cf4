package fetch

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
)

const (
	// hashCacheSize lists take at most 16 MiB, and cover up to 32 GiB of data.
	hashCacheSize = 512
	// minCachedExtentLength keeps out lists that fit in one packet.
	minCachedExtentLength = 2 << 20
)

// hashCache keeps verified block hash lists. A full extent's list is half as
// long as a block, so without it a small range read would transfer 50% more.
type hashCache struct {
	lists *lru.Cache[hashCacheKey, exnode.BlockHashes]
}

type hashCacheKey struct {
	digest exnode.Digest
	length int64
}

func newHashCache() *hashCache {
	lists, _ := lru.New[hashCacheKey, exnode.BlockHashes](hashCacheSize) // fails only for a size below 1
	return &hashCache{lists: lists}
}

func (c *hashCache) get(extent exnode.Extent) exnode.BlockHashes {
	hashes, _ := c.lists.Get(hashCacheKey{extent.Digest, extent.Length})
	return hashes
}

func (c *hashCache) add(extent exnode.Extent, hashes exnode.BlockHashes) {
	if hashes != nil && extent.Length >= minCachedExtentLength {
		c.lists.Add(hashCacheKey{extent.Digest, extent.Length}, hashes)
	}
}
