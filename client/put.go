package client

import (
	"context"
	"io"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload"
)

// Put saves a local file or tree. If remotePath ends in "/", the source goes into it under
// its own name, unless that is a directory spelled "DIR/" or "DIR/.". Otherwise a directory's
// contents go into remotePath, and a file goes to remotePath, or into it if that is a directory.
//
// Each file appears atomically, once every extent has verified replicas at k
// sites. Repeating a Put sends only what is new, changed or no longer saved,
// and resumes incomplete files. Of a file that changes, one true version is saved.
// A file that cannot be read, or never holds still, fails without stopping the others.
func (c *Client) Put(ctx context.Context, localPath, remotePath string, options PutOptions) (PutResult, error) {
	return c.PutAll(ctx, []string{localPath}, remotePath, options)
}

// PutAll is [Client.Put] for any number of sources. Several go into the directory remotePath, as if
// it ended in "/". It fails with [ErrInvalid] if two files would have the same remote path.
func (c *Client) PutAll(ctx context.Context, localPaths []string, remotePath string, options PutOptions) (PutResult, error) {
	return c.runUpload(remotePath, options, func(destination upload.Destination) (upload.Result, error) {
		return c.uploads.Put(ctx, localPaths, destination, options.toInternal())
	})
}

// PutStream saves the bytes of input, up to [io.EOF], as the file at exactly
// remotePath. Any other error of input aborts the upload. Memory is bounded for
// any length, and concurrent calls with short inputs share their requests.
//
// Once ctx has ended, PutStream starts no further Read of input. It waits for one that is
// in progress, so a caller whose input can block should close that in a [context.AfterFunc].
func (c *Client) PutStream(ctx context.Context, input io.Reader, remotePath string, options PutStreamOptions) (PutResult, error) {
	return c.runUpload(remotePath, options.Options, func(destination upload.Destination) (upload.Result, error) {
		return c.uploads.PutStream(ctx, input, destination.Path, options.toInternal())
	})
}

// Copy saves the content and attributes of source, a file from [Client.Stat] or
// [Client.List], at exactly remotePath. The bytes go from depot to depot.
func (c *Client) Copy(ctx context.Context, source Entry, remotePath string, options PutOptions) (PutResult, error) {
	return c.runUpload(remotePath, options, func(destination upload.Destination) (upload.Result, error) {
		extents := classifyErrors(listing.Reader{Files: c.files, SkipLeaseWait: true}.Extents(ctx, source))
		return c.uploads.Copy(ctx, exnode.ExNode{File: source.File, Extents: extents}, destination.Path, options.toInternal())
	})
}

// Import is [Client.Put] for the contents of a portable exNode of this cluster.
// The bytes go from depot to depot, into new allocations.
func (c *Client) Import(ctx context.Context, portable *exnode.Portable, remotePath string, options PutOptions) (PutResult, error) {
	return c.runUpload(remotePath, options, func(destination upload.Destination) (upload.Result, error) {
		return c.uploads.Import(ctx, portable, destination, options.toInternal())
	})
}

// ConcatenateOptions are the conditions of [Client.Concatenate]; see the package documentation.
type ConcatenateOptions struct {
	IfVersion         *exnode.Version
	RequiredDirectory string
	// KeepMode is as in [PutOptions].
	KeepMode bool
	// KeepMinReplicas causes [ErrConflict] if the first part has a lower k than the file that would be replaced.
	KeepMinReplicas bool
	// ReplaceParts, if set, gets the contents of the parts that are below k. It may save those
	// again, and update their elements of parts. Without it, the call can only wait for repair.
	ReplaceParts func(unsaved map[exnode.ContentID]bool) error
}

// Concatenate atomically replaces saved files by one file at remotePath that has
// their bytes in order, and moves no data. The file has the policy of the first
// part, but no retention. Of each part it uses Path, Content and Size.
func (c *Client) Concatenate(ctx context.Context, parts []exnode.File, remotePath string, attributes exnode.Attributes, options ConcatenateOptions) (exnode.Version, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return 0, err
	}
	conditions := upload.Options{IfVersion: options.IfVersion, RequiredDirectory: options.RequiredDirectory, KeepMode: options.KeepMode}
	version, err := c.uploads.Concatenate(ctx, parts, remotePath, attributes, upload.ConcatenateOptions{
		Options: conditions, KeepMinReplicas: options.KeepMinReplicas, ReplaceParts: options.ReplaceParts,
	})
	return version, classifyError(err)
}

func (c *Client) runUpload(remotePath string, options PutOptions, run func(upload.Destination) (upload.Result, error)) (PutResult, error) {
	cleaned, err := cleanPath(remotePath)
	if err != nil {
		return PutResult{}, err
	}
	defer c.startSpeedReports(c.depots.network.Send, options.OnSpeedReport)()
	result, err := run(upload.Destination{Path: cleaned, IsDirectory: strings.HasSuffix(remotePath, "/")})
	return PutResult(result), classifyError(err)
}
