package depotclient

import (
	"context"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// CachedLoad describes a load from a depot's site cache. Its functions run on the calling goroutine.
type CachedLoad struct {
	Cache exnode.Depot
	// OnKeepalive is called periodically while the cache waits for its sources.
	OnKeepalive func()
	// OnSuspect receives each source that the cache found absent or corrupt.
	OnSuspect func(exnode.AllocationID)
}

// LoadThroughCache is like Load. Each item's Key is the least of its extent's read keys. No error
// says anything about a replica: the fault may be the cache's, or that of its path to the sources.
func (c *Client) LoadThroughCache(ctx context.Context, load CachedLoad, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.runLoad(ctx, load.Cache, wire.CachedLoadPath, loadCall{items: items, deliver: deliver, cached: &load})
}

func (l *CachedLoad) encodeRequest(items []LoadItem) ([]byte, error) {
	request := wire.CachedLoad{Cache: l.Cache}
	for _, item := range items {
		request.Items = append(request.Items, wire.CachedLoadItem{LoadItem: item.encode(), Digest: item.Digest, CacheSources: item.Sources})
	}
	return request.Encode()
}

// receiveSuspects reads what follows the items. It ignores errors, since the items are complete.
func (l *CachedLoad) receiveSuspects(body io.Reader) {
	for range wire.MaxCachedLoadItems {
		var id exnode.AllocationID
		if _, err := io.ReadFull(body, id[:]); err != nil {
			return
		}
		l.OnSuspect(id)
	}
}

// Announce tells the depot of a replica that cache is loading its extent, and returns caches that did so earlier.
func (c *Client) Announce(ctx context.Context, replica exnode.Replica, cache exnode.Depot) (peers []exnode.Depot, _ error) {
	response, err := callUnary[pb.AnnounceResponse](ctx, c, replica.Depot, pbconnect.TrackerServiceAnnounceProcedure,
		&pb.AnnounceRequest{ReadKey: replica.ReadKey[:], Cache: wire.EncodeDepot(cache)})
	for _, message := range response.GetPeers() {
		peer, err := pbconv.DecodeDepot(message)
		if err != nil {
			return nil, newUnreachableError(replica.Depot, err)
		}
		peers = append(peers, peer)
	}
	return peers, err
}
