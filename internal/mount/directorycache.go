package mount

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	// maxAssumptionAge bounds the staleness of the system calls that the kernel answers from
	// a directory's lookup alone, such as readlink and an open with O_PATH.
	maxAssumptionAge = time.Second
	// maxDirectoryRecords bounds the memory of a directoryCache.
	maxDirectoryRecords = 1 << 14
)

// directoryCache lets a system call cost one catalog request, however deep its path is (journal/mount.md).
//
// The kernel looks up each component of a path, and does not say which is the last. The lookup of a recently
// seen directory is therefore answered by assumption, and checked by the FUSE request that follows: the lookup
// of a child reads the whole path, and a stat or open of the directory itself needs a confirmed entry.
//
// The zero value is empty. It is safe for concurrent use.
type directoryCache struct {
	mutex     sync.Mutex
	records   map[string]directoryRecord // by remote path
	clearedAt time.Time
}

type directoryRecord struct {
	entry              client.Entry
	sentAt, receivedAt time.Time // of the request that read entry
	assumedAt          time.Time
	lastUsedDescendant string // the path of a directory; may be empty
}

// assumeDirectory returns the possibly stale entry of a directory that was seen within maxAssumptionAge.
// The directory is then unconfirmed until a later request reads it.
func (c *directoryCache) assumeDirectory(remotePath string) (client.Entry, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, ok := c.records[remotePath]
	if !ok || time.Since(record.receivedAt) > maxAssumptionAge {
		return client.Entry{}, false
	}
	record.assumedAt = time.Now()
	c.records[remotePath] = record
	return record.entry, true
}

// getConfirmedEntry returns the entry of a directory if it was requested after the last assumption about it.
func (c *directoryCache) getConfirmedEntry(remotePath string) (client.Entry, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.records[remotePath]
	return record.entry, record.sentAt.After(record.assumedAt)
}

// getLastUsedDescendant returns the deepest directory of the last path that led through remotePath, or else remotePath.
func (c *directoryCache) getLastUsedDescendant(remotePath string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.records[remotePath].lastUsedDescendant, remotePath)
}

// recordEntries takes entries along one path, outermost first, from a request that was sent at sentAt.
func (c *directoryCache) recordEntries(entries []client.Entry, sentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.records) >= maxDirectoryRecords {
		c.clearRecordsLocked()
	}
	if !sentAt.After(c.clearedAt) {
		return // the request may precede an assumption whose record is gone
	}
	if c.records == nil {
		c.records = map[string]directoryRecord{}
	}
	var deepestPath string
	for _, entry := range slices.Backward(entries) {
		record := c.records[entry.Path]
		if entry.Type != exnode.TypeDirectory || sentAt.Before(record.sentAt) {
			continue
		}
		record.entry, record.sentAt, record.receivedAt = entry, sentAt, time.Now()
		record.lastUsedDescendant = cmp.Or(deepestPath, record.lastUsedDescendant)
		c.records[entry.Path] = record
		deepestPath = cmp.Or(deepestPath, entry.Path)
	}
}

// clearRecords also discards the replies to the requests in flight.
func (c *directoryCache) clearRecords() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearRecordsLocked()
}

func (c *directoryCache) clearRecordsLocked() { c.records, c.clearedAt = nil, time.Now() }
