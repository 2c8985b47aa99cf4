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
	// saved, if set, has the entry's content already, and at most needs new attributes.
	saved *savedEntry
	// replacedPolicy, if set, is that of the file at path, and isSameContent says whether that has the same bytes.
	replacedPolicy *exnode.Policy
	isSameContent  bool
	// replacedVersion is that of the entry at path, if one was found there. See [Options.checksReplacedVersion].
	replacedVersion exnode.Version
	// preservesOnlyCopy means that the caller renames a remote file whose source was removed, so none may be replaced unexamined.
	preservesOnlyCopy bool
	// prefix, if set, is the file at path, which has the first bytes of this one.
	prefix *savedPrefix
	// extents, if set, yields what the catalog does not list yet. It lists the other skippedBytes.
	extents      iter.Seq2[*replicate.Extent, error]
	skippedBytes int64
	data         io.ReaderAt
	// checkSource is called when the extents are stored, and may set checksums.
	checkSource func() error
	checksums   *pb.Checksums
	// hasTrailingMD5 has the MD5 computed beside the upload. A read of data must then fail once the file has changed.
	hasTrailingMD5 bool

	queuedBytes  int64
	countedBytes atomic.Int64 // in the progress
}

func (s *sourceFile) addExtents(file *session.File, onProgress func(byteCount int64)) error {
	batch, byteCount := session.Batch{OnProgress: onProgress}, int64(0)
	for extent, err := range s.extents {
		if err != nil {
			return err
		}
		count := len(batch.Extents)
		if count == replicate.MaxBatchExtents || count > 0 && (byteCount+extent.Length > replicate.MaxBatchBytes || extent.Offset < batch.Extents[count-1].Offset) {
			if err := file.Add(batch); err != nil {
				return err
			}
			s.queuedBytes += byteCount
			batch.Extents, byteCount = nil, 0
		}
		batch.Extents, byteCount = append(batch.Extents, extent), byteCount+extent.Length
	}
	s.queuedBytes += byteCount
	return file.AddLast(batch)
}

// getUnqueuedBytes returns the part of the file's reservation that no batch has taken.
func (s *sourceFile) getUnqueuedBytes() int64 { return s.size - s.skippedBytes - s.queuedBytes }

// isPermanent reports whether the destination has this content without a retention, which no upload then adds.
func (s *sourceFile) isPermanent() bool {
	return s.saved != nil && s.saved.isPermanent || s.isSameContent && s.replacedPolicy.Retention == 0
}
