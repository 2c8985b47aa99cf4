package upload

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// A file whose times do not show a change is read a second time before its commit. Every byte has
// then been read twice with the same result, so the file held them all between the two reads.
// The kernel can give that proof for a file in memory.

// hashedRange is all that the second read needs of an extent.
type hashedRange struct {
	byteRange
	digest exnode.Digest
}

// sentExtents has the digests of the extents that a file has sent. It is safe for concurrent use.
type sentExtents struct {
	mutex      sync.Mutex
	registered []hashedRange
	// unregistered has the batches whose digests the scheduler may still be computing.
	unregistered map[*[]*replicate.Extent]struct{}
}

// addBatch returns the function to call once the batch is registered, which lets its replicas be collected.
func (s *sentExtents) addBatch(batch []*replicate.Extent) (onRegistered func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unregistered == nil {
		s.unregistered = map[*[]*replicate.Extent]struct{}{}
	}
	s.unregistered[&batch] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.unregistered, &batch)
		for _, extent := range batch {
			s.registered = append(s.registered, hashedRange{byteRange{extent.Offset, extent.Offset + extent.Length}, extent.Digest})
		}
	}
}

// listExtents requires every batch to be stored, and none to be on its way to the catalog.
func (s *sentExtents) listExtents(yield func(exnode.Extent, error) bool) {
	for _, hashed := range s.registered {
		if !yield(exnode.Extent{Offset: hashed.start, Length: hashed.end - hashed.start, Digest: hashed.digest}, nil) {
			return
		}
	}
	for batch := range s.unregistered {
		for extent, err := range listDigests(*batch) {
			if !yield(extent, err) {
				return
			}
		}
	}
}

// proveUnchanged is rereadFile for all extents of source: those that were sent, those of its prefix, and those
// of resumedContent unless that is zero. It leaves source only an MD5 of the same bytes.
func (p *pipeline) proveUnchanged(source *sourceFile, entry *localsource.Entry, resumedContent exnode.ContentID) (err error) {
	lists := []iter.Seq2[exnode.Extent, error]{source.sent.listExtents}
	if source.prefix != nil {
		lists = append(lists, p.reader.Extents(p.ctx, source.prefix.remote))
	}
	if resumedContent != 0 {
		lists = append(lists, p.listPendingExtents(resumedContent))
	}
	switch {
	case len(lists) == 1 && source.reader == nil:
		source.checksums, err = rereadSmallFile(p.ctx, entry, entry.Size(), lists[0])
		return explainMismatch(entry.Path, err)
	case len(lists) == 1 && source.reader != nil && source.reader.file.IsProvenUnchanged():
		return nil
	}
	file := entry.NewReader() // a network filesystem revalidates its cache at an open
	defer file.Close()
	if source.reader == nil || !source.reader.hasReadOnce() {
		if source.checksums, err = computeSmallMD5(file, entry.Size()); err != nil { // between two reads that must agree
			return err
		}
	}
	return p.rereadFile(entry.Path, file, lists...)
}

// rereadSmallFile returns the MD5 of a small file whose reads do not detect a change, or errMismatch
// unless one more read finds the digests of sent. Those extents must cover the file.
func rereadSmallFile(ctx context.Context, data io.ReaderAt, size int64, sent iter.Seq2[exnode.Extent, error]) (*pb.Checksums, error) {
	if getHashSlots().Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer getHashSlots().Release(1)
	buffer, _ := hashBuffers.Get().(*hashBuffer)
	defer hashBuffers.Put(buffer)
	content := buffer[:size]
	if byteCount, err := data.ReadAt(content, 0); byteCount < len(content) {
		return nil, err
	}
	for extent, err := range sent {
		if err != nil {
			return nil, err
		} else if exnode.BlockHashes(nil).AppendBlocks(content[extent.Offset:][:extent.Length]).Digest() != extent.Digest {
			return nil, errMismatch
		}
	}
	sum := md5.Sum(content)
	return &pb.Checksums{Md5: sum[:]}, nil
}

// rereadFile returns ErrChanged unless data still has the bytes of all extents in lists.
func (p *pipeline) rereadFile(localPath string, data io.ReaderAt, lists ...iter.Seq2[exnode.Extent, error]) error {
	for _, extents := range lists {
		if err := checkDigests(p.ctx, data, extents); err != nil {
			return explainMismatch(localPath, err)
		}
	}
	return nil
}

// explainMismatch converts an errMismatch of a second read to ErrChanged.
func explainMismatch(localPath string, err error) error {
	if errors.Is(err, errMismatch) {
		return fmt.Errorf("%s: %w", localPath, localsource.ErrChanged)
	}
	return err
}
