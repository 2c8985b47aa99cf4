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
		return c.uploads.Put(ctx, localPaths, destination, upload.Options(options))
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
		return c.uploads.PutStream(ctx, input, destination.Path, upload.StreamOptions{
			Options: upload.Options(options.Options), SizeHint: options.SizeHint,
			FailsFollowers: options.FailsFollowers, SkipMD5: options.SkipMD5, GetAttributes: options.GetAttributes,
		})
	})
}

// Copy saves the content and attributes of source, a file from [Client.Stat] or
// [Client.List], at exactly remotePath. The bytes go from depot to depot.
func (c *Client) Copy(ctx context.Context, source Entry, remotePath string, options PutOptions) (PutResult, error) {
	return c.runUpload(remotePath, options, func(destination upload.Destination) (upload.Result, error) {
		extents := classifyErrors(listing.Reader{Files: c.files, SkipLeaseWait: true}.Extents(ctx, source))
		return c.uploads.Copy(ctx, exnode.ExNode{File: source.File, Extents: extents}, destination.Path, upload.Options(options))
	})
}

// Import is [Client.Put] for the contents of a portable exNode of this cluster.
// The bytes go from depot to depot, into new allocations.
func (c *Client) Import(ctx context.Context, portable *exnode.Portable, remotePath string, options PutOptions) (PutResult, error) {
	return c.runUpload(remotePath, options, func(destination upload.Destination) (upload.Result, error) {
		return c.uploads.Import(ctx, portable, destination, upload.Options(options), nil)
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

// Options is the field name under which [PutStreamOptions] embeds [PutOptions].
type Options = PutOptions

// PutStreamOptions are the options of [Client.PutStream].
type PutStreamOptions struct {
	Options
	// SizeHint, if set, is the expected length. An upload that cannot fit is then refused early.
	SizeHint int64
	// FailsFollowers makes readers that follow the destination fail if this upload does, until the file is saved. It also
	// lets the process be suspended for a week. By default a stream that fails, or is silent for T, leaves no trace.
	FailsFollowers bool
	// SkipMD5 skips computing the MD5 that is stored with a stream, for a caller that keeps its own.
	SkipMD5 bool
	// GetAttributes, if set, is called at the end of the input. It supplies the file's mode,
	// modification time and metadata, or an error that aborts the upload, which may be a [*Diversion].
	GetAttributes func() (exnode.Attributes, error)
}

// Diversion is an error of [PutStreamOptions.GetAttributes]. PutStream then leaves its own path unchanged, saves the input at the
// canonical Path instead, and returns the Diversion, or the error of that save.
type Diversion = upload.Diversion

// BatchEntry is a file or a directory that [Client.RunUploadBatch] is going to save.
type BatchEntry = upload.BatchEntry

// RunUploadBatch keeps directories unfinished while runUploads saves into them with several calls, which must use its context.
// If it fails or the process is killed, they stay so until a batch with the same identity succeeds.
// directories must not be empty. Those below their common ancestor must exist. Each of entries, which must be in one of
// directories, is a placeholder until it is saved.
func (c *Client) RunUploadBatch(
	ctx context.Context, directories []string, identity string, runUploads func(context.Context) error, entries ...BatchEntry,
) error {
	cleaned := make([]string, len(directories))
	for index, directory := range directories {
		var err error
		if cleaned[index], err = cleanPath(directory); err != nil {
			return classifyError(err)
		}
	}
	return classifyError(c.uploads.RunBatch(ctx, cleaned, entries, identity, upload.Options{}, runUploads))
}
