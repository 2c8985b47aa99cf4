package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// anyBlock is the block index that a reader of the hashes waits for, since they arrive with the first block.
const anyBlock = -1

// fillBuffers recycles the memory of small fills, by the binary logarithm of its capacity. Collecting it took a sixth of a depot's CPU time.
var fillBuffers [32]sync.Pool

// Fill is an item of a batch whose blocks arrive in any order. Its state is in memory: only
// the batch's Commit seals it, and only if it is complete. It is safe for concurrent use.
type Fill struct {
	batch   *Batch
	entry   entry
	file    *fileWriter // nil for a small allocation
	onBlock func(byteCount int)

	// writeMutex is held shared by each write, so that Commit can wait for those in progress. It is taken before mutex.
	writeMutex sync.RWMutex

	// mutex guards the fields below.
	mutex          sync.Mutex
	memory         []byte             // the bytes of a small allocation, which Commit appends to a segment
	referenceCount int                // of the batch and the readers; memory is recycled at zero
	hashes         exnode.BlockHashes // nil until they are known
	isPresent      []bool             // by block
	err            error              // why no further block is accepted
	// arrivals has a channel for each block that a reader waits for, so that a write wakes no other reader.
	arrivals map[int]chan struct{}
	early    earlyWriteback
}

// AddFill adds an allocation of 1 to exnode.MaxExtentSize bytes, and reserves its space. hashes may be nil, and
// must otherwise match digest. onBlock is called once for each block that arrives. An error is also Commit's result for the item.
func (b *Batch) AddFill(id exnode.AllocationID, length int64, digest exnode.Digest, hashes exnode.BlockHashes, onBlock func(byteCount int)) (*Fill, error) {
	item := &batchItem{entry: entry{id: id, length: uint32(length), digest: digest, tag: b.tag}}
	b.items = append(b.items, item)
	if item.err = b.store.reserveSpace(item); item.err != nil {
		return nil, item.err
	}
	fill := &Fill{
		batch: b, entry: item.entry, onBlock: onBlock, hashes: hashes, isPresent: make([]bool, exnode.CountBlocks(length)),
		arrivals: map[int]chan struct{}{}, referenceCount: 1,
	}
	if item.kind == inOwnFile {
		b.openDestination(item)
		if fill.file, item.err = item.file, item.file.err; item.err != nil {
			return nil, item.err
		}
	}
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	item.fill, b.store.fills[id] = fill, fill
	return fill, nil
}

// FindFill returns the fill of an allocation, or nil if there is none.
func (s *Store) FindFill(id exnode.AllocationID) *Fill {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fills[id]
}

// Write verifies and stores whole blocks that start at offset. It needs the hashes from AddFill.
func (f *Fill) Write(offset int64, data []byte) error {
	f.mutex.Lock()
	hashes := f.hashes
	f.mutex.Unlock()
	end, length := offset+int64(len(data)), int64(f.entry.length)
	if hashes == nil || offset < 0 || end > length || offset%exnode.BlockSize != 0 || end%exnode.BlockSize != 0 && end != length {
		return fmt.Errorf("%w: it accepts no write of %d bytes at offset %d", depoterr.ErrConflict, len(data), offset)
	}
	blockIndex := int(offset / exnode.BlockSize)
	for block := range slices.Chunk(data, exnode.BlockSize) {
		if exnode.HashBlock(block) != hashes.At(blockIndex) {
			return fmt.Errorf("%w: block %d does not match its hash", depoterr.ErrCorrupt, blockIndex)
		}
		blockIndex++
	}
	return f.WriteVerified(offset, data, hashes)
}

// WriteVerified stores whole blocks that the caller has checked against hashes, and hashes against the digest.
func (f *Fill) WriteVerified(offset int64, data []byte, hashes exnode.BlockHashes) error {
	f.writeMutex.RLock()
	defer f.writeMutex.RUnlock()
	f.mutex.Lock()
	err := f.err
	f.mutex.Unlock()
	if err == nil && f.file != nil {
		err = classifyWriteError(f.file.writeAt(data, offset))
	}
	addedBytes, completesUnit := f.recordWrite(offset, data, hashes, err)
	if completesUnit && f.file != nil {
		f.file.startWriteback(offset - offset%writebackSize)
	}
	if addedBytes > 0 {
		f.onBlock(addedBytes)
	}
	return err
}

// recordWrite returns how many of the bytes are new, and whether they complete the unit of writeback at offset.
func (f *Fill) recordWrite(offset int64, data []byte, hashes exnode.BlockHashes, err error) (addedBytes int, completesUnit bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer f.wakeReadersLocked()
	if f.err = cmp.Or(f.err, err); f.err != nil {
		return 0, false
	}
	f.hashes = hashes
	if f.file == nil && f.memory == nil {
		sizeClass := bits.Len32(f.entry.length - 1)
		if recycled, isFound := fillBuffers[sizeClass].Get().(*[]byte); isFound {
			f.memory = (*recycled)[:f.entry.length]
		} else {
			f.memory = make([]byte, f.entry.length, 1<<sizeClass)
		}
	}
	blockOffset := offset
	for block := range slices.Chunk(data, exnode.BlockSize) {
		if isPresent := &f.isPresent[blockOffset/exnode.BlockSize]; !*isPresent {
			*isPresent, addedBytes = true, addedBytes+len(block)
			if f.memory != nil {
				copy(f.memory[blockOffset:], block)
			}
		}
		blockOffset += exnode.BlockSize
	}
	f.startEarlyWritebackLocked()
	unitStart := offset - offset%writebackSize
	return addedBytes, unitStart+writebackSize <= int64(f.entry.length) && f.hasBytesLocked(unitStart, unitStart+writebackSize)
}

// addReferences reports false if the fill has been released.
func (f *Fill) addReferences(change int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.referenceCount == 0 {
		return false
	} else if f.referenceCount += change; f.referenceCount == 0 && f.memory != nil {
		fillBuffers[bits.Len32(f.entry.length-1)].Put(new(f.memory))
		f.memory = nil
	}
	return true
}

// hasBytesLocked takes a range of the data, or of the hashes that follow it.
func (f *Fill) hasBytesLocked(start, end int64) bool {
	if start >= int64(f.entry.length) {
		return f.hashes != nil
	}
	return !slices.Contains(f.isPresent[start/exnode.BlockSize:exnode.CountBlocks(end)], false)
}

func (f *Fill) wakeReadersLocked() {
	for blockIndex, arrival := range f.arrivals {
		if f.err != nil || blockIndex == anyBlock || f.isPresent[blockIndex] {
			close(arrival)
			delete(f.arrivals, blockIndex)
		}
	}
}

// endWrites refuses further blocks, and returns nil if the fill is complete.
func (f *Fill) endWrites() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer f.wakeReadersLocked()
	err := f.err
	if err == nil && slices.Contains(f.isPresent, false) {
		err = depoterr.ErrIncomplete
	}
	f.err = cmp.Or(f.err, depoterr.ErrAbsent)
	return err
}

// sealFills gives each complete fill the layout of a stored allocation, and fails the others.
func (b *Batch) sealFills() {
	for _, item := range b.items {
		if item.fill == nil {
			continue
		}
		item.err = item.fill.endWrites()
		switch item.fill.early.running.Wait(); {
		case item.err != nil:
		case item.file != nil:
			item.err = item.file.writeAt(item.fill.hashes, int64(item.length))
		default:
			destination := b.openDestination(item) // its errors surface when it is synced
			_, _ = destination.Write(item.fill.memory)
			_, _ = destination.Write(item.fill.hashes)
		}
	}
}

func (r *Reader) openFill(fill *Fill) (Content, error) {
	if r.Close(); !fill.addReferences(1) {
		return Content{}, errMoved
	} else if r.fill = fill; fill.file != nil {
		file, err := r.store.directory.OpenFile(fill.file.path, os.O_RDONLY)
		if errors.Is(err, fs.ErrNotExist) {
			return Content{}, depoterr.ErrAbsent // the fill has just failed
		} else if err != nil {
			return Content{}, err
		}
		r.file = file
	}
	r.data = dataFile{entry: fill.entry, store: r.store, file: r.file, fill: fill, wait: r.Wait}
	return Content{Length: int64(fill.entry.length), Digest: fill.entry.digest, data: &r.data}, nil
}

// CountPresentBytes returns how many of the bytes in [start, end) can be read, from start on, without waiting.
func (c Content) CountPresentBytes(start, end int64) int64 {
	if fill := c.data.fill; fill != nil {
		fill.mutex.Lock()
		defer fill.mutex.Unlock()
		firstBlock := start / exnode.BlockSize
		if index := slices.Index(fill.isPresent[firstBlock:exnode.CountBlocks(end)], false); index >= 0 {
			end = max(start, (firstBlock+int64(index))*exnode.BlockSize)
		}
	}
	return end - start
}

// readFill waits for the requested bytes, so a hole in the file is never read.
func (f *dataFile) readFill(buffer []byte, offset int64) (int, error) {
	hashes, err := f.fill.waitForBytes(offset, offset+int64(len(buffer)), f.wait)
	switch length := int64(f.length); {
	case err != nil:
		return 0, err
	case offset >= length:
		return copy(buffer, hashes[offset-length:]), nil
	case f.file == nil:
		return copy(buffer, f.fill.memory[offset:]), nil
	default:
		return f.file.ReadAt(buffer, offset)
	}
}

func (f *Fill) waitForBytes(start, end int64, wait func(<-chan struct{}) error) (exnode.BlockHashes, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for !f.hasBytesLocked(start, end) {
		if f.err != nil {
			return nil, depoterr.ErrIncomplete
		}
		blockIndex := anyBlock
		if firstBlock := int(start / exnode.BlockSize); start < int64(f.entry.length) {
			blockIndex = firstBlock + slices.Index(f.isPresent[firstBlock:], false)
		}
		if f.arrivals[blockIndex] == nil {
			f.arrivals[blockIndex] = make(chan struct{})
		}
		arrival := f.arrivals[blockIndex]
		f.mutex.Unlock()
		err := wait(arrival)
		f.mutex.Lock()
		if err != nil {
			return nil, err
		}
	}
	return f.hashes, nil
}
