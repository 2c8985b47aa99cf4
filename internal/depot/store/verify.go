package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// Verify reads an allocation from disk, and returns depoterr.ErrCorrupt if its
// bytes or its block hashes do not match its digest. An I/O error is returned as it
// is. Verify calls onRead after each read, and stops if that returns an error.
func (r *Reader) Verify(id exnode.AllocationID, onRead func(byteCount int) error) error {
	content, err := r.openCurrent(id)
	if err != nil {
		return err
	}
	return content.verify(r.Requester, onRead)
}

// verify reads the allocation, and records the result in the index.
func (c Content) verify(requester diskqueue.Requester, onRead func(byteCount int) error) error {
	store := c.data.store
	err := c.verifyBytes(requester, onRead)
	if err == nil {
		store.recordVerification(&c.data.entry)
	} else if errors.Is(err, depoterr.ErrCorrupt) {
		store.recordReadError(&c.data.entry, err)
	}
	return err
}

func (c Content) verifyBytes(requester diskqueue.Requester, onRead func(byteCount int) error) error {
	storedSize := c.data.getStoredSize()
	c.data.file.DropCache(int64(c.data.offset), storedSize)
	stored := diskqueue.Range{Path: c.data.store.directory.getDataPath(&c.data.entry), Offset: int64(c.data.offset), Length: storedSize}
	if err := c.data.store.prefetchRanges(requester, stored); err != nil {
		return err
	}
	input := chunk.NewReader(io.NewSectionReader(c.data, 0, storedSize))
	defer input.Release()
	var hashes exnode.BlockHashes
	for remaining := c.Length; remaining > 0; {
		data, err := input.ReadBlocks(remaining)
		if err != nil {
			return err
		}
		hashes, remaining = hashes.AppendBlocks(data), remaining-int64(len(data))
		if err := onRead(len(data)); err != nil {
			return err
		}
	}
	if actual := hashes.Digest(); actual != c.Digest {
		return fmt.Errorf("%w: digest is %s, expected %s", depoterr.ErrCorrupt, actual, c.Digest)
	}
	storedHashes, err := input.Peek(len(hashes))
	if err == nil && !bytes.Equal(storedHashes, hashes) {
		return fmt.Errorf("%w: the stored block hashes are damaged", depoterr.ErrCorrupt)
	}
	return err
}
