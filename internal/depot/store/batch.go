package store

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// A batch is full at any of these limits. They bound its memory, its open
// files, and the work that an interrupted request leaves unacknowledged.
const (
	maxBatchItems = 8192
	maxBatchFiles = 16
	maxBatchBytes = 32 << 20
)

// Source supplies the content of one allocation.
type Source interface {
	// ReadBlocks returns all of the next remaining bytes, or a whole number of blocks of them.
	ReadBlocks(remaining int64) ([]byte, error)
	// ReadDigest is called after the last byte. It returns the digest that the
	// bytes must have, or zero to accept any.
	ReadDigest() (exnode.Digest, error)
}

// Batch writes allocations that share one round of syncs. They are invisible
// until Commit, which must be called exactly once. It is not safe for concurrent use.
type Batch struct {
	// Requester is for the turns of Commit, which its context does not cancel.
	Requester diskqueue.Requester
	// OnEarlyWriteback, if set, lets an idle disk write parts of fills before Commit. It is called before each, and its result after it.
	OnEarlyWriteback func() (requester diskqueue.Requester, finish func())

	store     *Store
	tag       uint64
	items     []*batchItem
	segments  *segmentWriter // nil until the first small item
	hashes    exnode.BlockHashes
	fileCount int
	byteCount int64
}

type batchItem struct {
	entry
	file          *fileWriter // nil for a small item
	fill          *Fill       // nil unless the item is filled by blocks
	reservedBytes int64
	hasClaim      bool
	isListed      bool
	err           error
}

// NewBatch returns an empty batch whose allocations get tag, which is zero for none.
func (s *Store) NewBatch(tag uint64) *Batch { return &Batch{store: s, tag: tag} }

// IsFull reports whether further items belong in a new batch.
func (b *Batch) IsFull() bool {
	return len(b.items) >= maxBatchItems || b.fileCount >= maxBatchFiles || b.byteCount >= maxBatchBytes
}

// Add consumes an allocation of 1 to exnode.MaxExtentSize bytes from source,
// even one that cannot be stored; Commit gives its result. An error is the
// source's, and leaves the item out of the batch.
func (b *Batch) Add(id exnode.AllocationID, length int64, source Source) error {
	item := &batchItem{entry: entry{id: id, length: uint32(length), tag: b.tag}}
	item.err = b.store.reserveSpace(item)
	if err := b.receiveItem(item, source); err != nil {
		b.store.releaseItems([]*batchItem{item})
		return err
	}
	b.items, b.byteCount = append(b.items, item), b.byteCount+length
	return nil
}

func (b *Batch) receiveItem(item *batchItem, source Source) error {
	destination := b.openDestination(item) // its errors surface when it is synced
	b.hashes = b.hashes[:0]
	for remaining := int64(item.length); remaining > 0; {
		data, err := source.ReadBlocks(remaining)
		if err != nil {
			return err
		}
		b.hashes = b.hashes.AppendBlocks(data)
		_, _ = destination.Write(data)
		remaining -= int64(len(data))
	}
	_, _ = destination.Write(b.hashes)
	item.digest = b.hashes.Digest()
	expected, err := source.ReadDigest()
	if item.err == nil && expected != item.digest && expected != (exnode.Digest{}) {
		item.err = fmt.Errorf("%w: digest is %s, expected %s", depoterr.ErrCorrupt, item.digest, expected)
	}
	return err
}

func (b *Batch) openDestination(item *batchItem) io.Writer {
	switch {
	case item.err != nil:
		return io.Discard
	case item.kind == inOwnFile:
		item.file = newFileWriter(b.store.directory, b.store.directory.getDataPath(&item.entry), 0, &b.store.reserve)
		b.fileCount++
		return item.file
	case b.segments == nil:
		b.segments = newSegmentWriter(b.store, &b.store.reserve)
	}
	item.location = b.segments.getNextLocation()
	return b.segments
}

// reserveSpace sets capacity aside for an item, and names its file if it is large.
// One store at a time may use the capacity of an allocation that is already listed.
func (s *Store) reserveSpace(item *batchItem) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch _, existing := s.findLocked(item.id, s.clock.getTime()); {
	case existing != nil && existing.length != item.length:
		return depoterr.ErrConflict
	case existing != nil && !s.claimed[item.id]:
		s.claimed[item.id], item.hasClaim = true, true
	case int64(item.length) > s.getFreeCapacityLocked():
		return depoterr.ErrNoSpace
	default:
		item.reservedBytes = int64(item.length)
		s.reservedBytes += item.reservedBytes
	}
	if item.length > maxSmallLength {
		s.lastFileNumber++
		item.location = location{kind: inOwnFile, number: s.lastFileNumber}
	}
	return nil
}

func (s *Store) releaseReservationLocked(item *batchItem) {
	if item.hasClaim {
		delete(s.claimed, item.id)
	}
	s.reservedBytes -= item.reservedBytes
	item.reservedBytes, item.hasClaim = 0, false
}

func (s *Store) releaseItems(items []*batchItem) {
	for _, item := range items {
		if item.file == nil {
			continue
		}
		item.file.close()
		if !item.isListed {
			item.file.remove()
		}
	}
	s.mutex.Lock()
	for _, item := range items {
		s.releaseReservationLocked(item)
		if s.fills[item.id] == item.fill {
			delete(s.fills, item.id)
		}
	}
	s.mutex.Unlock()
	for _, item := range items {
		if item.fill != nil {
			item.fill.addReferences(-1)
		}
	}
}

func classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", depoterr.ErrNoSpace, err)
	}
	return err
}
