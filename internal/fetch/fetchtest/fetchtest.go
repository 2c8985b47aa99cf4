// Package fetchtest simulates depots in memory. It uses no sockets, so tests
// can run it on the fake clock of testing/synctest.
package fetchtest

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

// MaxProbeBackoff is that of [Network.NewLinkNetwork].
const MaxProbeBackoff = 10 * time.Second

// Behavior says how a depot answers. The zero value answers at once.
type Behavior struct {
	Latency       time.Duration // before the first block
	BlockTime     time.Duration // before each block
	IsPaused      bool
	IsUnreachable bool
}

// Traffic counts what a depot was asked for and sent.
type Traffic struct {
	RequestCount int
	ByteCount    int64
}

type allocation struct {
	data         []byte
	corruptBlock int // -1 if none
}

// Network is a set of depots, and implements fetch.Loader. It is safe for concurrent use.
type Network struct {
	// Depots[i] is at the site "site-i".
	Depots []exnode.Depot

	mutex       sync.Mutex
	allocations map[exnode.ReadKey]allocation
	behaviors   map[exnode.Depot]Behavior
	traffic     map[exnode.Depot]*Traffic
}

// NewNetwork returns depotCount healthy depots.
func NewNetwork(depotCount int) *Network {
	n := &Network{allocations: map[exnode.ReadKey]allocation{}, behaviors: map[exnode.Depot]Behavior{}, traffic: map[exnode.Depot]*Traffic{}}
	for index := range depotCount {
		depot := exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprint("site-", index))}
		n.Depots, n.traffic[depot] = append(n.Depots, depot), &Traffic{}
	}
	return n
}

// GenerateData returns length pseudorandom bytes.
func GenerateData(seed, length int) []byte {
	return sampledata.GenerateBytes(strconv.Itoa(seed), length)
}

// StoreExtent puts a replica of data on each of depots.
func (n *Network) StoreExtent(offset int64, data []byte, depots ...exnode.Depot) exnode.Extent {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	extent := exnode.Extent{Offset: offset, Length: int64(len(data)), Digest: exnode.ComputeDigest(data)}
	for _, depot := range depots {
		key := exnode.NewManageKey().ReadKey()
		n.allocations[key] = allocation{data: data, corruptBlock: -1}
		extent.Replicas = append(extent.Replicas, exnode.Replica{Depot: depot, ReadKey: key, State: exnode.StateVerified})
	}
	return extent
}

// FreeReplicas makes replicas absent.
func (n *Network) FreeReplicas(replicas ...exnode.Replica) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, replica := range replicas {
		delete(n.allocations, replica.ReadKey)
	}
}

// CorruptBlock makes one block of a replica fail verification.
func (n *Network) CorruptBlock(replica exnode.Replica, blockIndex int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.allocations[replica.ReadKey] = allocation{data: n.allocations[replica.ReadKey].data, corruptBlock: blockIndex}
}

// SetBehavior also affects the requests in flight.
func (n *Network) SetBehavior(behavior Behavior, depots ...exnode.Depot) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, depot := range depots {
		n.behaviors[depot] = behavior
	}
}

// GetTraffic returns the sum over depots.
func (n *Network) GetTraffic(depots ...exnode.Depot) (total Traffic) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, depot := range depots {
		total.RequestCount += n.traffic[depot].RequestCount
		total.ByteCount += n.traffic[depot].ByteCount
	}
	return total
}

// Load has the contract of [depotclient.Client.Load].
func (n *Network) Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	results := make([]depotclient.LoadResult, len(items))
	err := n.waitForDepot(ctx, depot, n.addTraffic(depot, 1, 0).Latency)
	for index, item := range items {
		n.mutex.Lock()
		stored, exists := n.allocations[item.Key]
		n.mutex.Unlock()
		result := &results[index]
		for blockIndex := item.FirstBlock; blockIndex < item.FirstBlock+item.BlockCount && result.Err == nil; blockIndex++ {
			switch offset := blockIndex * exnode.BlockSize; {
			case err != nil:
				result.Err = err
			case !exists:
				result.Err = depotclient.ErrAbsent
			case blockIndex == stored.corruptBlock:
				result.Err = depotclient.ErrCorrupt
			default:
				block := slices.Clip(stored.data[offset:min(offset+exnode.BlockSize, len(stored.data))])
				if err = n.waitForDepot(ctx, depot, n.addTraffic(depot, 0, len(block)).BlockTime); err == nil {
					err = deliver(index, int64(offset), block)
				}
				result.Err = err
			}
		}
	}
	return results, err
}

// NewLinkNetwork returns the model of the network for a reader at site.
func (n *Network) NewLinkNetwork(ctx context.Context, site exnode.Site) *link.Network {
	return link.NewNetwork(ctx, link.Config{Site: site, MaxProbeBackoff: MaxProbeBackoff, ProbeDepot: func(ctx context.Context, depot exnode.Depot) error {
		return n.waitForDepot(ctx, depot, n.addTraffic(depot, 0, 0).Latency)
	}})
}

func (n *Network) addTraffic(depot exnode.Depot, requestCount, byteCount int) Behavior {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.traffic[depot].RequestCount += requestCount
	n.traffic[depot].ByteCount += int64(byteCount)
	return n.behaviors[depot]
}

func (n *Network) waitForDepot(ctx context.Context, depot exnode.Depot, delay time.Duration) error {
	for ; ; delay = 20 * time.Millisecond {
		// Under synctest, concurrent waits for timers that have already expired crash the race detector.
		if delay > 0 && wait.Sleep(ctx, delay) != nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if behavior := n.addTraffic(depot, 0, 0); behavior.IsUnreachable {
			return depotclient.ErrUnreachable
		} else if !behavior.IsPaused {
			return nil
		}
	}
}
