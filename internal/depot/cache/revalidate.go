package cache

import (
	"context"
	"errors"
	"sync"
	"time"
	"unique"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	// The wait between two revalidations is minRevalidationInterval and revalidationTimePerFile for each
	// cached extent, which keeps their traffic below 1 Mbit/s.
	minRevalidationInterval = 30 * time.Second
	revalidationTimePerFile = time.Millisecond
)

// origin is a replica of a cached extent.
type origin struct {
	depot unique.Handle[exnode.Depot]
	key   exnode.ReadKey
}

// listOrigins omits the replicas that the catalog lists as absent.
func listOrigins(replicas []exnode.Replica) (origins []origin) {
	for _, replica := range replicas {
		if replica.State != exnode.StateAbsent {
			origins = append(origins, origin{unique.Make(replica.Depot), replica.ReadKey})
		}
	}
	return origins
}

// revalidateFiles deletes the extents of which a replica was freed, so that a purged file does not outlive its replicas.
// Each round asks the next replica of each extent, since a depot may not answer. It runs until ctx ends.
func (c *Cache) revalidateFiles(ctx context.Context) {
	for round, interval := 0, minRevalidationInterval; wait.Sleep(ctx, interval) == nil; round++ {
		c.mutex.Lock()
		files := c.files.Values()
		c.mutex.Unlock()
		interval = minRevalidationInterval + time.Duration(len(files))*revalidationTimePerFile
		filesByDepot, keysByDepot := map[exnode.Depot][]*extentFile{}, map[exnode.Depot][]exnode.ReadKey{}
		for _, file := range files {
			if len(file.origins) > 0 {
				asked := file.origins[round%len(file.origins)]
				depot := asked.depot.Value()
				filesByDepot[depot], keysByDepot[depot] = append(filesByDepot[depot], file), append(keysByDepot[depot], asked.key)
			}
		}
		probeCtx, cancel := context.WithTimeout(ctx, interval)
		var probes sync.WaitGroup
		for depot, keys := range keysByDepot {
			probes.Go(func() { c.evictFreedExtents(probeCtx, depot, keys, filesByDepot[depot]) })
		}
		probes.Wait()
		cancel()
	}
}

// evictFreedExtents takes one of files for each of keys.
func (c *Cache) evictFreedExtents(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey, files []*extentFile) {
	allocations, _ := c.config.Probe(ctx, depot, keys) // the next round is the retry
	for index, allocation := range allocations {
		if errors.Is(allocation.Err, depotclient.ErrAbsent) {
			c.evictFile(files[index])
		}
	}
}
