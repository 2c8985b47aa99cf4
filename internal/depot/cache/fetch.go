package cache

import (
	"bytes"
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// fetch is one load from a source depot. It fills blocks as fast as the source
// sends them, so a slow reader does not delay those who share its fetch.
type fetch struct {
	cache   *Cache
	options wire.CachedLoadOptions
	items   []depotclient.LoadItem
	targets []fetchTarget // one for each item
}

// fetchTarget has the blocks that one item fills.
type fetchTarget struct {
	extent extentKey
	origin *origin
	hashes *block // nil unless the hash list is to be cached
	blocks []*block
}

// addBlock extends the last item, or adds one. key is the read key of the replica on the source.
func (f *fetch) addBlock(added *block, key exnode.ReadKey) {
	last, extent := len(f.items)-1, added.key.extentKey
	if last < 0 || f.targets[last].extent != extent || added.key.index == hashesIndex ||
		f.items[last].BlockCount > 0 && f.items[last].FirstBlock+f.items[last].BlockCount != added.key.index {
		f.items = append(f.items, depotclient.LoadItem{Key: key, Length: extent.length, Digest: extent.digest})
		f.targets = append(f.targets, fetchTarget{extent: extent, origin: &origin{f.options.Source, key}})
		last++
	}
	item, target := &f.items[last], &f.targets[last]
	if added.key.index == hashesIndex {
		replica := target.origin
		target.hashes, item.OnHashes = added, func(hashes exnode.BlockHashes) { f.fillBlock(added, replica, hashes) }
		return
	}
	target.blocks = append(target.blocks, added)
	item.FirstBlock, item.BlockCount = added.key.index+1-len(target.blocks), len(target.blocks)
}

// run ends every pending block that no later attempt has taken over.
func (f *fetch) run(ctx context.Context) {
	reader := segmentReader{cache: f.cache}
	for index, target := range f.targets {
		f.items[index].Hashes = reader.readCachedHashes(target.extent)
	}
	reader.close()
	// The reader learns the cause of a failure from the source itself.
	_, _ = f.cache.config.Load(ctx, f.options.Source, f.items, func(itemIndex int, offset int64, data []byte) error {
		target := f.targets[itemIndex]
		f.fillBlock(target.blocks[int(offset/exnode.BlockSize)-f.items[itemIndex].FirstBlock], target.origin, data)
		return nil
	})
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	for _, target := range f.targets {
		for _, claimed := range append(target.blocks, target.hashes) {
			if claimed != nil && claimed.fetch == f {
				claimed.endPending()
				f.cache.removeLocked(claimed)
			}
		}
	}
}

// fillBlock gives a block its verified bytes, unless another fetch was faster.
func (f *fetch) fillBlock(filled *block, replica *origin, data []byte) {
	c := f.cache
	data = bytes.Clone(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if filled.fetch != nil {
		filled.data, filled.origin, filled.expiresAt = data, replica, time.Now().Add(c.config.Lease)
		filled.endPending()
		if filled.key.index != hashesIndex {
			c.missBytes.Add(int64(len(data)))
		}
		c.addToBacklogLocked(filled)
		wait.Notify(c.wakeWriter)
	}
}

func (b *block) endPending() {
	close(b.done)
	b.fetch, b.done = nil, nil
}
