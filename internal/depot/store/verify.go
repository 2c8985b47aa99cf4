package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// Verify reads an allocation from disk, and returns depoterr.ErrCorrupt unless
// its bytes and its block hashes match its digest. It calls onRead after each
// read, and stops if that returns an error.
//
// It reads nothing if this process wrote or verified the allocation less than
// maxAge ago, and its file has not been deleted, truncated or modified since.
func (r *Reader) Verify(id exnode.AllocationID, maxAge time.Duration, onRead func(byteCount int) error) error {
	content, err := r.Open(id)
	if err != nil {
		return err
	}
	now := r.store.clock.getTime()
	if age := time.Duration(now - content.verifiedAt); content.verifiedAt != 0 && age < maxAge && content.isUnchangedFor(age) {
		return nil
	}
	if err = content.verifyBytes(onRead); err == nil {
		r.store.setVerifiedAt(id, now)
	} else if errors.Is(err, depoterr.ErrCorrupt) {
		r.store.setVerifiedAt(id, 0)
	}
	return err
}

func (s *Store) setVerifiedAt(id exnode.AllocationID, verifiedAt leaseTime) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.index.find(id); found != nil {
		found.verifiedAt = verifiedAt
	}
}

// isUnchangedFor reports whether the file covers the allocation, and was last modified at least age ago.
func (c Content) isUnchangedFor(age time.Duration) bool {
	info, err := c.file.Stat()
	return err == nil && info.Size() >= c.offset+c.Length+c.GetHashes().Size() && clock.Wall().Sub(info.ModTime()) >= age
}

func (c Content) verifyBytes(onRead func(byteCount int) error) error {
	storedSize := c.Length + c.GetHashes().Size()
	platform.DropCache(c.file, c.offset, storedSize)
	input := chunk.NewReader(io.NewSectionReader(dataFile{c.file}, c.offset, storedSize))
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
