package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	cacheWriterCount, cacheReaderCount = 3, 3
	maxCacheReadDelay                  = 20 * time.Millisecond
	// The writers start a new directory after each cachedDirectoryPeriod, so that several of them create it at once.
	cachedDirectoryPeriod = 500 * time.Millisecond
	// A cached file's stage is zero before it exists, then its size, and removedStage once it is removed.
	removedStage = 3
)

// cachedTree is the part of the workload in which readers list a changing tree through caches that hold read leases.
type cachedTree struct {
	*Workload
	root   string
	caches []*client.TreeCache

	mutex sync.Mutex
	files []*cachedFile
}

// cachedFile has the highest stage whose change has been sent, and the highest whose change has been acknowledged.
type cachedFile struct {
	path                         string
	sentStage, acknowledgedStage atomic.Int64
}

// enrollClients returns one function per concurrent client, which sends its next requests. The caller must call closeCaches.
func (t *cachedTree) enrollClients(ctx context.Context) (senders []func(context.Context) error, err error) {
	writer, writerErr := t.enrollUser(ctx, "cache-writer", 0)
	reader, readerErr := t.enrollUser(ctx, "cache-reader", 0)
	if err := errors.Join(writerErr, readerErr); err != nil {
		return nil, err
	}
	t.files = []*cachedFile{{path: t.root + "/never/created"}}
	for index := range cacheWriterCount {
		connection, err := writer.connect(index)
		if err == nil {
			_, err = connection.MakeDirectory(ctx, t.root, nil)
		}
		if err != nil {
			return nil, err
		}
		senders = append(senders, func(ctx context.Context) error {
			t.changeNextFile(ctx, connection, index)
			return nil
		})
	}
	for index := range cacheReaderCount {
		random := t.newRandom(fmt.Sprint("cache-reader-", index))
		connection, err := reader.connect(random.IntN(len(t.options.SiteConfigs)))
		if err != nil {
			return nil, err
		}
		cache, err := connection.OpenTreeCache(ctx, t.root, client.TreeCacheOptions{})
		if err != nil {
			return nil, err
		}
		t.caches, senders = append(t.caches, cache), append(senders, func(ctx context.Context) error {
			t.readRecentFile(ctx, cache, random)
			return nil
		})
	}
	return senders, nil
}

func (t *cachedTree) closeCaches() {
	for _, cache := range t.caches {
		cache.Close()
	}
}

// changeNextFile creates, overwrites and removes a file. It stops at a change that fails, since that may still take effect.
func (t *cachedTree) changeNextFile(ctx context.Context, connection *client.Client, writerIndex int) {
	period := t.history.Now()/cachedDirectoryPeriod + 1
	time.Sleep(period*cachedDirectoryPeriod - t.history.Now())
	file := &cachedFile{path: fmt.Sprintf("%s/step-%d/rank-%d", t.root, int64(period), writerIndex)}
	t.mutex.Lock()
	t.files = append(t.files, file)
	t.mutex.Unlock()
	for stage := int64(1); stage <= removedStage; stage++ {
		file.sentStage.Store(stage)
		var err error
		if stage == removedStage {
			_, err = connection.Remove(ctx, file.path, client.RemoveOptions{Purge: true})
		} else {
			_, err = connection.PutStream(ctx, bytes.NewReader(make([]byte, stage)), file.path, client.PutStreamOptions{})
		}
		if err != nil {
			return
		}
		file.acknowledgedStage.Store(stage)
	}
}

// readRecentFile asserts that the cache shows a stage between the last acknowledged before the read and the last sent.
func (t *cachedTree) readRecentFile(ctx context.Context, cache *client.TreeCache, random *rand.Rand) {
	time.Sleep(time.Duration(random.Int64N(int64(maxCacheReadDelay))))
	t.mutex.Lock()
	file := t.files[max(0, len(t.files)-1-random.IntN(2*cacheWriterCount))]
	t.mutex.Unlock()
	lookUp := []func(*client.TreeCache, context.Context, string) (client.Entry, error){(*client.TreeCache).Stat, findInListing}[random.IntN(2)]

	acknowledged := file.acknowledgedStage.Load()
	entry, err := lookUp(cache, ctx, path.Dir(file.path))
	if err == nil {
		entry, err = lookUp(cache, ctx, file.path)
	}
	observed, sent := entry.Size, file.sentStage.Load()
	switch {
	case errors.Is(err, client.ErrNotFound) && acknowledged == 0:
		observed = 0
	case errors.Is(err, client.ErrNotFound):
		observed = removedStage
	case err != nil:
		return
	}
	var violation error
	if observed < acknowledged || observed > sent {
		violation = fmt.Errorf("a cache shows %s at stage %d, expected %d to %d (%d is absent)", file.path, observed, acknowledged, sent, removedStage)
	}
	t.history.Assert(history.CachesAreCurrent, violation)
}

func findInListing(cache *client.TreeCache, ctx context.Context, remotePath string) (client.Entry, error) { //nolint:revive // it has the signature of a method
	for entry, err := range cache.List(ctx, path.Dir(remotePath)) {
		if err != nil || entry.Path == remotePath {
			return entry, err
		}
	}
	return client.Entry{}, client.ErrNotFound
}
