package wire

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/messagesize"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// CachedLoadPath is the endpoint that loads from other depots through the site cache. In its response, an outcome
	// precedes each hash list and each block. After the items come the IDs of sources that were absent or corrupt.
	CachedLoadPath = "/v2/cached-load"
	// Keepalive may precede an outcome. A cache that waits for a source sends one every ProgressInterval.
	Keepalive = 0xff
	// QueuedKeepalive replaces Keepalive while the loads of the cache wait in the queues of its sources.
	QueuedKeepalive = 0xfe

	// MaxCachedLoadItems is the most items in one request.
	MaxCachedLoadItems = 1024
	// MaxCachedLoadBytes bounds their ranges together, since those may be held in memory.
	MaxCachedLoadBytes = 64 << 20
)

// CachedLoad is a request to a cache.
type CachedLoad struct {
	Cache exnode.Depot
	Items []CachedLoadItem
}

// CachedLoadItem is a range of whole blocks. Its Key is the least of the extent's read keys, so that
// readers of different replicas share blocks. Cached blocks are served only to requests with the same key.
type CachedLoadItem struct {
	LoadItem
	Digest exnode.Digest
	CacheSources
}

// CacheSources says from where a cache may load the blocks that it lacks. The zero value allows no load.
type CacheSources struct {
	Replicas     []exnode.Replica
	AvoidedSites []exnode.Site
	// UsesPeers allows the caches of other sites too. Finding them can take a round trip.
	UsesPeers bool
}

// Validate checks the items and the limits.
func (l CachedLoad) Validate() error {
	var byteCount int64
	for index, item := range l.Items {
		if err := item.validate(); err != nil {
			return fmt.Errorf("item %d: %w", index, err)
		}
		byteCount += item.Length
	}
	if len(l.Items) > MaxCachedLoadItems || byteCount > MaxCachedLoadBytes {
		return fmt.Errorf("request has %d items and %d bytes, the limits are %d and %d", len(l.Items), byteCount, MaxCachedLoadItems, MaxCachedLoadBytes)
	}
	return nil
}

func (i CachedLoadItem) validate() error {
	end := i.Offset + i.Length
	if end < i.Offset || i.Offset%exnode.BlockSize != 0 || end%exnode.BlockSize != 0 && end != i.AllocationLength {
		return fmt.Errorf("range of %d bytes at offset %d does not consist of whole blocks", i.Length, i.Offset)
	}
	if i.Length == 0 && !i.WithHashes {
		return errors.New("item asks for neither blocks nor hashes")
	}
	if i.Key == (exnode.ReadKey{}) {
		return errors.New("cache key is zero, expected a read key of the extent")
	}
	return i.Validate()
}

// EncodeDepot returns a message without a number.
func EncodeDepot(depot exnode.Depot) *pb.Depot {
	return &pb.Depot{Id: depot.ID[:], Site: string(depot.Site), Address: depot.Address}
}

// Encode returns the body of a request to CachedLoadPath.
func (l CachedLoad) Encode() ([]byte, error) {
	message, numbers := &pb.CachedLoadRequest{Cache: EncodeDepot(l.Cache)}, map[exnode.Depot]uint32{}
	for _, item := range l.Items {
		extent := &pb.Extent{Length: item.AllocationLength, Digest: item.Digest[:]}
		for _, replica := range item.Replicas {
			if numbers[replica.Depot] == 0 {
				added := EncodeDepot(replica.Depot)
				added.Number = uint32(len(numbers) + 1)
				message.Depots, numbers[replica.Depot] = append(message.Depots, added), added.Number
			}
			extent.Replicas = append(extent.Replicas, &pb.Replica{
				DepotNumber: numbers[replica.Depot], ReadKey: replica.ReadKey[:], State: pbconv.EncodeReplicaState(replica.State),
			})
		}
		message.Items = append(message.Items, &pb.CachedLoadItem{
			Extent: extent, CacheKey: item.Key[:], Offset: item.Offset, Length: item.Length, WithHashes: item.WithHashes,
			AvoidedSites: pbconv.ConvertStrings[string](item.AvoidedSites), UsesPeers: item.UsesPeers,
		})
	}
	body, err := proto.Marshal(message)
	return body, cmp.Or(err, l.Validate())
}

// ParseCachedLoad decodes and validates the body of a request to CachedLoadPath.
func ParseCachedLoad(body []byte) (load CachedLoad, err error) {
	message := &pb.CachedLoadRequest{}
	if messagesize.EstimateExcess(message.ProtoReflect().Descriptor(), body) > int64(len(body)) {
		return load, fmt.Errorf("the request has too many elements for its %d bytes", len(body))
	}
	if err := proto.Unmarshal(body, message); err != nil {
		return load, err
	}
	for _, depot := range append(message.GetDepots(), message.GetCache()) {
		if err := ValidateAddress(depot.GetAddress()); err != nil {
			return load, err
		}
	}
	depots := pbconv.NewDepotTable(message.GetDepots())
	for index, item := range message.GetItems() {
		extents, extentErr := depots.DecodeExtents([]*pb.Extent{item.GetExtent()})
		key, keyErr := exnode.ParseBytes[exnode.ReadKey](item.GetCacheKey())
		if err := cmp.Or(extentErr, keyErr); err != nil {
			return load, fmt.Errorf("item %d: %w", index, err)
		}
		load.Items = append(load.Items, CachedLoadItem{
			LoadItem{Key: key, AllocationLength: extents[0].Length, Offset: item.GetOffset(), Length: item.GetLength(), WithHashes: item.GetWithHashes()},
			extents[0].Digest, CacheSources{extents[0].Replicas, pbconv.ConvertStrings[exnode.Site](item.GetAvoidedSites()), item.GetUsesPeers()},
		})
	}
	load.Cache, err = pbconv.DecodeDepot(message.GetCache())
	return load, cmp.Or(err, load.Validate())
}
