package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/download"
)

// GetOptions selects what [Client.Get] fetches.
type GetOptions struct {
	// Include and Exclude are glob patterns, in which "**" spans directories. A pattern with a "/" matches the path
	// relative to the downloaded root, or the whole remote path; any other matches a name at any depth. One that ends
	// in "/" matches only directories. A match on a directory covers its contents. Exclude wins, and an empty Include
	// selects everything. An Include that matches nothing is an [ErrNotFound].
	Include, Exclude []string
	// Follow downloads files while they are being uploaded, and returns once
	// everything is delivered and no upload has been open for Linger.
	Follow bool
	Linger time.Duration
	// Partial accepts a tree that an upload has not finished, and also downloads its unpublished outputs. Otherwise
	// Get delivers what is saved or published, and then fails with [ErrConflict] and an [UnfinishedError].
	Partial bool
	// SkipSync returns without waiting for the disk, which mostly speeds up small files
	// (journal/download-writes.md). It is off because a power cut can then leave wrong
	// bytes under a final name. Set it for a scratch copy that would not outlive a crash.
	SkipSync bool
	// InPlace overwrites a file that may be written but not replaced, as in a sticky or read-only directory.
	// It is off because a kill or a power cut during that copy leaves neither version.
	InPlace bool
	// FollowLocalLinks accepts a local path through a symlink that has the name of a component of the remote path.
	// It is off because an earlier download may have created that symlink, with a target that its uploader chose.
	FollowLocalLinks bool
	// Shard makes Get fetch only its share into a destination that several hosts write; see docs/shards.md.
	// The result then counts that share. It cannot be combined with Follow or OnDryRun.
	Shard Shard
	// OnProgress, if set, is called often, never concurrently. It must not block.
	OnProgress func(GetProgress)
	// OnNotice, if set, is told what the download waits for, and what the destination
	// did not allow, such as setting permissions. It is never called concurrently, and must not block.
	OnNotice func(message string)
	// OnSpeedReport, if set, is told every second, and once at the end, what limits the rate. It must not block.
	OnSpeedReport func(SpeedReport)
	// OnDryRun, if set, makes the call a dry run, which writes nothing and reads no depot. It is called for each file
	// and symlink that would be written, and the result is what a download would return. It cannot be combined with Follow.
	OnDryRun func(remotePath string, size int64)
}

func (o GetOptions) toInternal() download.Options {
	options := download.Options{
		Include: o.Include, Exclude: o.Exclude, Follow: o.Follow, Linger: o.Linger, Partial: o.Partial, SkipSync: o.SkipSync,
		InPlace: o.InPlace, FollowLocalLinks: o.FollowLocalLinks, OnNotice: o.OnNotice, OnDryRun: o.OnDryRun, Shard: o.Shard,
	}
	if o.OnProgress != nil {
		options.OnProgress = func(progress download.Progress) { o.OnProgress(GetProgress(progress)) }
	}
	return options
}

// GetProgress is the state of a download. A total is zero while it is unknown.
type GetProgress struct {
	Files, TotalFiles int64
	Bytes, TotalBytes int64
}

// GetResult counts the regular files that a download delivered.
type GetResult struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// TransferredBytes leaves out what the destination already had.
	TransferredBytes int64 `json:"transferred_bytes"`
	// AwaitsShards means that a shard has its share, and that others have yet to deliver theirs.
	AwaitsShards bool `json:"awaits_shards,omitempty"`
}

// Get downloads a file or tree. A directory goes into a localPath that ends in "/" under its own
// name, unless remotePath ends in "/" or "/." too; otherwise its contents go into localPath. A
// file goes to localPath, or into it if that is a directory or ends in "/".
//
// Each file gets its final name only once all of it is verified and synced. Repeating a
// Get skips the files that are identical and resumes the incomplete ones. A
// file that fails does not stop the others; if extents are missing, the error
// includes a [MissingExtentsError] that names every one.
func (c *Client) Get(ctx context.Context, remotePath, localPath string, options GetOptions) (GetResult, error) {
	if _, name := path.Split(remotePath); (name == "" || name == "." || name == "..") && strings.HasSuffix(localPath, "/") {
		localPath += "."
	}
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	if options.OnDryRun == nil {
		c.hints.PrepareDownload()
	}
	defer c.startSpeedReports(c.depots.network.Receive, options.OnSpeedReport)()
	result, err := c.downloads.Get(ctx, remotePath, localPath, options.toInternal())
	c.hints.RecordDownload(result.TransferredBytes)
	return GetResult(result), classifyError(err)
}

// Export writes the portable exNode of a file or tree. It contains read keys:
// whoever holds it can download the data with [GetExNode], for as long as the
// replicas that it lists exist. If the error is an [UnfinishedError], the output is
// valid, and holds what an upload has saved so far.
func (c *Client) Export(ctx context.Context, remotePath string, output io.Writer) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return GetResult{}, err
	}
	ctx = transport.WithPurpose(ctx, transport.PurposeExport)
	result, err := c.downloads.Export(ctx, output, exnode.PortableHeader{Root: remotePath, Authority: c.dialer.Credentials.Authority.Raw})
	return GetResult(result), classifyError(err)
}

// GetExNode is [Client.Get] for the contents of a portable exNode. It needs no
// manager and no credentials: of config it uses only Site, SourceAddress,
// MaxStreams, MaxRate and Timeout, which may all be zero.
func GetExNode(ctx context.Context, config Config, portable *exnode.Portable, localPath string, options GetOptions) (GetResult, error) {
	authority, err := x509.ParseCertificate(portable.Authority)
	if err != nil {
		return GetResult{}, fmt.Errorf(`invalid exNode file: "authority": %w`, err)
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	depots := config.newDepotLinks(identity.NewAnonymousCredentials(authority), transport.NewRouter(transport.Routes{}))
	defer depots.Close()
	engine := download.NewEngine(download.Config{
		Depots: depots, Site: config.Site, Timeout: config.Timeout, Network: depots.network,
	})
	defer engine.Close()
	defer speedMonitor{flow: depots.network.Receive}.start(options.OnSpeedReport)()
	result, err := engine.GetPortable(ctx, portable, localPath, options.toInternal())
	return GetResult(result), classifyError(err)
}
