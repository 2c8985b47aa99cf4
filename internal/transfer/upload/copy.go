package upload

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Copy saves the bytes of source, with source's attributes, as the file at remotePath. Depots copy
// them into new allocations, so the two files share nothing.
func (e *Engine) Copy(ctx context.Context, source exnode.ExNode, remotePath string, options Options) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	o := e.newOperation(ctx, options)
	return o.runOnce(exnode.File{Path: remotePath}, session.Options{ExpectedBytes: source.Size}, func() error {
		o.addProgress(Progress{TotalFiles: 1, TotalBytes: source.Size})
		if err := o.session.Reserve(o.ctx, source.Size); err != nil {
			return err
		}
		copied := newCopiedFile(source, remotePath)
		o.startFile(copied, func(saved session.Saved, err error) { o.recordFile(copied, saved, err) })
		o.expectCompletion()
		return nil
	})
}

// newCopiedFile returns the copy of node at remotePath.
func newCopiedFile(node exnode.ExNode, remotePath string) *sourceFile {
	source := &sourceFile{path: remotePath, attributes: node.Attributes}
	// An edited exNode could pair a fingerprint with other bytes, and make a later Put skip a file.
	source.attributes.SourceFingerprint = fingerprint.RecordCopy(node.SourceFingerprint, uint64(node.Content))
	if node.Type != exnode.TypeFile {
		return source
	}
	source.size, source.checksums = node.Size, pbconv.EncodeChecksums(node.Checksums)
	source.extents = func(yield func(*replicate.Extent, error) bool) {
		for extent, err := range node.CheckedExtents() {
			if !yield(&replicate.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Sources: extent.Replicas}, err) {
				return
			}
		}
	}
	return source
}
