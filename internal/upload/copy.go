package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/managerclient"
	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/upload/replicate"
	"github.com/suvela/depotfs/internal/upload/session"
)

// Copy saves the bytes of source, with source's attributes, as the file at remotePath. Depots copy
// them into new allocations, so the two files share nothing.
func (e *Engine) Copy(ctx context.Context, source exnode.ExNode, remotePath string, options Options) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	return e.runOperation(ctx, session.Options{Root: remotePath, ExpectedBytes: source.Size}, options, func(o *operation) error {
		nodes := func(yield func(exnode.ExNode, error) bool) { yield(source, nil) }
		return o.copyExNodes(nodes, source.Path, Progress{TotalFiles: 1, TotalBytes: source.Size})
	})
}

// Import is Copy for the file or tree in a portable exNode.
func (e *Engine) Import(ctx context.Context, portable *exnode.Portable, destination Destination, options Options) (Result, error) {
	var totals Progress
	isTree := false
	for node, err := range portable.ExNodes() {
		if err != nil {
			return Result{}, err
		}
		if isTree = isTree || node.Type == exnode.TypeDirectory; node.Type == exnode.TypeFile {
			totals.TotalFiles++
			totals.TotalBytes += node.Size
		}
	}
	root, _, err := e.resolveRoot(ctx, destination, path.Base(portable.Root), isTree, options)
	if err != nil {
		return Result{}, err
	}
	// The source makes followers notice an incomplete import. A repeated one starts afresh.
	source := sha256.Sum256([]byte(portable.Root))
	upload := session.Options{Root: root, Source: source[:], ExpectedBytes: totals.TotalBytes}
	return e.runOperation(ctx, upload, options, func(o *operation) error {
		if err := o.session.FilterPendingFiles(o.ctx, func(string, exnode.ContentID) (bool, error) { return false, nil }); err != nil {
			return err
		}
		return o.copyExNodes(portable.ExNodes(), portable.Root, totals)
	})
}

func (o *operation) copyExNodes(nodes iter.Seq2[exnode.ExNode, error], sourceRoot string, totals Progress) error {
	o.addProgress(totals)
	if err := o.session.Reserve(o.ctx, totals.TotalBytes); err != nil {
		return err
	}
	for node, err := range nodes {
		if err := cmp.Or(err, o.session.Err()); err != nil {
			return err
		}
		source := sourceFile{path: path.Join(o.root, strings.TrimPrefix(node.Path, sourceRoot)), attributes: node.Attributes}
		// An edited exNode could pair a fingerprint with other bytes, and make a later Put skip a file.
		source.attributes.SourceFingerprint = nil
		if node.Type == exnode.TypeFile {
			source.size, source.extents = node.Size, listCopiedExtents(node)
		}
		o.saveFile(source)
	}
	return nil
}

func listCopiedExtents(node exnode.ExNode) iter.Seq2[*replicate.Extent, error] {
	return func(yield func(*replicate.Extent, error) bool) {
		for extent, err := range node.CheckedExtents() {
			if !yield(&replicate.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Sources: extent.Replicas}, err) {
				return
			}
		}
	}
}

// Concatenate atomically replaces the saved files parts by one file that has their bytes, in
// order, and the policy of the first without its retention. No data moves. It fails
// if a part's Content has changed.
func (e *Engine) Concatenate(ctx context.Context, parts []exnode.File, remotePath string, attributes exnode.Attributes, ifVersion *exnode.Version) (exnode.Version, error) {
	attributes.Type = exnode.TypeFile
	request := &pb.ConcatenateRequest{Destination: []byte(remotePath), Commit: Options{IfVersion: ifVersion}.newCommit(attributes, 0)}
	for _, part := range parts {
		request.Sources = append(request.Sources, &pb.ConcatenateRequest_Source{Path: []byte(part.Path), ContentId: uint64(part.Content)})
		request.Commit.Size += part.Size
	}
	// The catalog refuses while a part is below k, which repair may correct.
	var response *pb.ConcatenateResponse
	err := e.cluster.RetryWhileRefused(ctx, nil, func() (err error) {
		request.RequestId = managerclient.NewRequestID()
		response, err = e.cluster.Uploads.Concatenate(ctx, request)
		return err
	})
	return exnode.Version(response.GetVersion()), err
}
