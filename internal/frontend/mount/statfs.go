package mount

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/exnode"
)

const (
	// poolSpaceCacheTime keeps pathconf and fstatfs, which tree walkers call for each directory, off the network.
	poolSpaceCacheTime = time.Minute
	// poolSpaceTimeout keeps a plain "df", which visits every mount, from hanging while the cluster is unreachable.
	poolSpaceTimeout = 3 * time.Second
)

// poolSpace is the space of the online depots, as last read.
type poolSpace struct {
	mutex                    sync.Mutex
	readAt                   time.Time
	capacityBytes, freeBytes int64
}

// Statfs reports the space of the pool, which all replicas share. If the managers do not answer, it repeats the last figures.
func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	space := &n.fileSystem.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if time.Since(space.readAt) > poolSpaceCacheTime {
		ctx, cancel := context.WithTimeout(n.fileSystem.ctx, poolSpaceTimeout)
		defer cancel()
		if depots, err := n.fileSystem.Client.ListDepots(ctx); err == nil {
			space.capacityBytes, space.freeBytes = 0, 0
			for _, depot := range depots {
				if depot.Online {
					space.capacityBytes += depot.CapacityBytes
					space.freeBytes += depot.FreeBytes
				}
			}
		}
		space.readAt = time.Now()
	}
	freeBlocks := uint64(space.freeBytes / exnode.BlockSize)
	*out = fuse.StatfsOut{
		Bsize: exnode.BlockSize, Frsize: exnode.BlockSize, NameLen: exnode.MaxNameLength,
		Blocks: uint64(space.capacityBytes / exnode.BlockSize), Bfree: freeBlocks, Bavail: freeBlocks,
	}
	return fs.OK
}
