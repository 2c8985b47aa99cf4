package upload

import (
	"io"
	"iter"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// sourceFile is one entry to save.
type sourceFile struct {
	path       string
	attributes exnode.Attributes
	size       int64
	comparison
	// declaration, if set, is the last one of the tree, for which the commit waits.
	declaration *session.Declaration
	// preservesOnlyCopy lets a directory displace a remote file whose source was removed, to a numbered name.
	preservesOnlyCopy bool
	// joinPiece, if set, replaces the commit, because the extents are one shard's share of the file.
	joinPiece func(*session.File) (session.Saved, error)
	// sent, if set, collects the digests of extents.
	sent *sentExtents
	// extents, if set, yields what the catalog does not list yet. It lists the other skippedBytes.
	extents      iter.Seq2[*replicate.Extent, error]
	skippedBytes int64
	isResumed    bool // a pending file has the skippedBytes
	data         io.ReaderAt
	// checkSource is called when the extents are stored, and may set checksums.
	checkSource func() error
	checksums   *pb.Checksums
	// reader, if set, is data. It is closed after the commit.
	reader *sourceReader

	queuedBytes  int64
	countedBytes atomic.Int64 // in the progress
}

func (s *sourceFile) addExtents(file *session.File, onProgress func(byteCount int64)) error {
	var extents []*replicate.Extent
	var byteCount int64
	for extent, err := range s.extents {
		if err != nil {
			return err
		}
		count := len(extents)
		if count == replicate.MaxBatchExtents || count > 0 && (byteCount+extent.Length > replicate.MaxBatchBytes || extent.Offset < extents[count-1].Offset) {
			if err := file.Add(s.newBatch(extents, onProgress)); err != nil {
				return err
			}
			s.queuedBytes += byteCount
			extents, byteCount = nil, 0
		}
		extents, byteCount = append(extents, extent), byteCount+extent.Length
	}
	s.queuedBytes += byteCount
	return file.AddLast(s.newBatch(extents, onProgress))
}

func (s *sourceFile) newBatch(extents []*replicate.Extent, onProgress func(byteCount int64)) session.Batch {
	batch := session.Batch{Extents: extents, OnProgress: onProgress}
	if s.sent == nil || len(extents) == 0 {
		return batch
	}
	getDigests := s.sent.addBatch(extents)
	batch.OnRegistered = func() {
		if sent := getDigests(); s.reader != nil {
			s.reader.releaseRange(byteRange{sent[0].Offset, sent[len(sent)-1].End()})
		}
	}
	return batch
}

// getUnqueuedBytes returns the part of the file's reservation that no batch has taken.
func (s *sourceFile) getUnqueuedBytes() int64 { return s.size - s.skippedBytes - s.queuedBytes }
