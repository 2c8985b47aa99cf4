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

// sentExtents has, for each batch of a file, a function that returns the digests once the batch is stored.
type sentExtents []func() []exnode.Extent

// addBatch returns that function. Its first call lets the replicas of the batch be collected.
func (s *sentExtents) addBatch(batch []*replicate.Extent) (getDigests func() []exnode.Extent) {
	getDigests = sync.OnceValue(func() []exnode.Extent {
		return mapItems(batch, func(e *replicate.Extent) exnode.Extent {
			return exnode.Extent{Offset: e.Offset, Length: e.Length, Digest: e.Digest}
		})
	})
	*s = append(*s, getDigests)
	return getDigests
}

func (s *sentExtents) listExtents(yield func(exnode.Extent, error) bool) {
	for _, getDigests := range *s {
		for _, extent := range getDigests() {
			if !yield(extent, nil) {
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
