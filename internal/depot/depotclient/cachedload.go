package depotclient

import (
	"context"
	"net/http"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// CachedLoad describes a load through a depot's site cache.
type CachedLoad struct {
	Cache exnode.Depot
	wire.CachedLoadOptions
	// OnAccepted is called when the cache has answered, before any block is delivered.
	OnAccepted func(wire.CacheResult)
}

// LoadThroughCache is like Load from load.Source, and needs each item's CacheKey. None of its errors
// says anything about a replica: the fault may be the cache's, or that of its path to the source.
func (c *Client) LoadThroughCache(ctx context.Context, load CachedLoad, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.runLoad(ctx, load.Cache, wire.CachedLoadPath+"?"+load.EncodeQuery(), loadCall{
		items: items, deliver: deliver, appendItem: appendCachedLoadItem,
		onAccepted: func(header http.Header) { load.OnAccepted(wire.CacheResult(header.Get(wire.CacheResultHeader))) },
	})
}

func appendCachedLoadItem(buffer []byte, item LoadItem) ([]byte, error) {
	encoded := wire.CachedLoadItem{LoadItem: item.encode(), Digest: item.Digest, CacheKey: item.CacheKey}
	return wire.AppendCachedLoadItem(buffer, encoded), encoded.Validate()
}
