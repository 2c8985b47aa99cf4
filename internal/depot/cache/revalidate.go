package cache

import (
	"context"
	"errors"
	"slices"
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
	// A depot has this part of the wait to answer, before another replica is asked.
	probeTimeoutDivisor = 3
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

// revalidateFiles deletes the extents that no replica confirms, so that a purged file does not outlive its replicas. It runs until ctx ends.
func (c *Cache) revalidateFiles(ctx context.Context) {
	for round, interval := 0, minRevalidationInterval; wait.Sleep(ctx, interval) == nil; round++ {
		c.mutex.Lock()
		files := c.files.Values()
		c.mutex.Unlock()
		interval = minRevalidationInterval + time.Duration(len(files))*revalidationTimePerFile
		isSilent := map[exnode.Depot]bool{}
		for len(files) > 0 && ctx.Err() == nil {
			probeCtx, cancel := context.WithTimeout(ctx, interval/probeTimeoutDivisor)
			files = c.probeOrigins(probeCtx, files, round, isSilent)
			cancel()
		}
	}
}

// probeOrigins asks one replica of each of files, and evicts those whose replicas are all silent.
// It adds the depots that do not answer to isSilent, and returns their files.
func (c *Cache) probeOrigins(ctx context.Context, files []*extentFile, round int, isSilent map[exnode.Depot]bool) (unanswered []*extentFile) {
	filesByDepot, keysByDepot := map[exnode.Depot][]*extentFile{}, map[exnode.Depot][]exnode.ReadKey{}
	for _, file := range files {
		origins := slices.DeleteFunc(slices.Clone(file.origins), func(candidate origin) bool { return isSilent[candidate.depot.Value()] })
		if len(origins) == 0 {
			c.evictFile(file)
			continue
		}
		asked := origins[round%len(origins)]
		depot := asked.depot.Value()
		filesByDepot[depot], keysByDepot[depot] = append(filesByDepot[depot], file), append(keysByDepot[depot], asked.key)
	}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for depot, keys := range keysByDepot {
		probes.Go(func() {
			if c.evictFreedExtents(ctx, depot, keys, filesByDepot[depot]) != nil {
				mutex.Lock()
				defer mutex.Unlock()
				isSilent[depot], unanswered = true, append(unanswered, filesByDepot[depot]...)
			}
		})
	}
	probes.Wait()
	return unanswered
}

// evictFreedExtents takes one of files for each of keys.
func (c *Cache) evictFreedExtents(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey, files []*extentFile) error {
	allocations, err := c.config.Probe(ctx, depot, keys)
	for index, allocation := range allocations {
		if errors.Is(allocation.Err, depotclient.ErrAbsent) {
			c.evictFile(files[index])
		}
	}
	return err
}
