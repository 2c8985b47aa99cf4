// Package upload saves local trees, streams and existing exNodes as files in a cluster.
//
// It decides what to send and cuts it into extents; [pipeline] lists the stages. Package session takes those through the
// catalog's upload protocol, and package replicate gets them onto depots. Remote paths are
// canonical, and errors that callers can act on carry a Connect code.
package upload

import (
	"context"
	"fmt"
	"path"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Options apply to every file of an upload. The caller acts on OnSpeedReport.
type Options transferapi.PutOptions

// Result counts the regular files that are saved, whether or not they had to be sent.
type Result transferapi.PutResult

// Destination is where an upload goes.
type Destination struct {
	Path string
	// IsDirectory puts the source into Path under its own name, even if no directory exists there yet.
	IsDirectory bool
}

// getRoot returns the remote path of a source with the given name, before any symlink or existing directory is considered.
func (d Destination) getRoot(name string) string {
	if d.IsDirectory {
		return path.Join(d.Path, name)
	}
	return d.Path
}

// Engine runs the uploads of one client. It is safe for concurrent use.
type Engine struct {
	cluster session.Cluster
	reader  listing.Reader
	cancel  context.CancelFunc
	shared  *sessionPool
	md5s    *md5Budget
}

// NewEngine returns an engine, which the caller must close.
func NewEngine(cluster session.Cluster) *Engine {
	ctx, cancel := context.WithCancel(context.Background())
	return &Engine{
		cluster: cluster, reader: listing.Reader{Files: cluster.Files, OmitReplicas: true}, cancel: cancel,
		shared: &sessionPool{ctx: ctx, cluster: cluster}, md5s: newMD5Budget(),
	}
}

// Close ends the shared uploads. No other method may be running.
func (e *Engine) Close() {
	e.shared.close()
	e.cancel()
}

func (o Options) validate() error {
	switch {
	case o.Watch != nil && (o.DryRun || o.IfVersion != nil || o.Watch.MinAge < 0):
		return newInvalidArgumentError("a watch takes no dry run, version condition or negative minimum age")
	case o.Watch != nil && o.Watch.KeepLast != nil && *o.Watch.KeepLast < 0:
		return newInvalidArgumentError("the number of outputs to keep is %d, expected at least 0", *o.Watch.KeepLast)
	case o.Atomic && (o.Watch != nil || o.Partial || len(o.Outputs) > 0 || o.PartCount > 0):
		return newInvalidArgumentError("an atomic upload is one complete output, and takes no watch, outputs, parts or partial run")
	case o.SkipExisting && (o.Checksum || o.RemoveSource):
		return newInvalidArgumentError("skipping existing files leaves them unchecked, so it excludes a checksum comparison and the removal of sources")
	case o.PartCount < 0 || o.PartCount > maxPartCount || o.Part < 0 || o.Part >= max(o.PartCount, 1):
		return newInvalidArgumentError("part %d/%d is out of range, expected I/N with I from 0 to N-1 and N up to %d", o.Part, o.PartCount,
			maxPartCount)
	case o.PartCount > 0 && o.Attempt == "":
		return newInvalidArgumentError("a part needs an attempt ID, which all parts of one job share and no other job has")
	case o.Attempt != "" && o.PartCount == 0 && o.Watch == nil || len(o.Attempt) > maxAttemptIDLength:
		return newInvalidArgumentError("an attempt ID needs a watch or a part, and has at most %d bytes", maxAttemptIDLength)
	case o.Replicas < 0 || max(o.Replicas, len(o.Sites)) > wire.MaxSourceCount:
		return newInvalidArgumentError("replica count %d with %d sites is out of range, expected 1 to %d", o.Replicas, len(o.Sites), wire.MaxSourceCount)
	case o.ExtentSize != 0 && (o.ExtentSize < exnode.MinExtentSize || o.ExtentSize > exnode.MaxExtentSize):
		return newInvalidArgumentError("extent size is %d bytes, expected %d to %d", o.ExtentSize, exnode.MinExtentSize, exnode.MaxExtentSize)
	}
	return o.validateShard()
}

func (o Options) hasPatterns() bool { return len(o.Include)+len(o.Exclude) > 0 }

func (o Options) getPolicy() exnode.Policy {
	return exnode.Policy{MinReplicas: o.Replicas, PinnedSites: o.Sites, Retention: o.Retention}
}

func (o Options) newCommit(attributes exnode.Attributes, size int64) *pb.FileCommit {
	return &pb.FileCommit{
		Attributes: pbconv.EncodeAttributes(attributes), Size: size,
		IfVersion: (*uint64)(o.IfVersion), RequiredDirectory: []byte(o.RequiredDirectory), KeepsMode: o.KeepMode,
	}
}

func newInvalidArgumentError(format string, values ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, values...))
}

// resolveRoot returns the entry at the remote path of a source's root. It has only that Path if there is none. name is the one that the
// source has inside a directory; it is empty for the contents of a tree. resolveRoot rejects what the commit
// certainly would, before any bytes are sent.
func (e *Engine) resolveRoot(ctx context.Context, destination Destination, name string, isTree bool, options Options) (_ exnode.File, err error) {
	if err := options.validate(); err != nil {
		return exnode.File{}, err
	}
	if isTree && options.IfVersion != nil {
		return exnode.File{}, newInvalidArgumentError("a version condition requires a single file, but the source of %q is a tree", destination.Path)
	}
	root := destination.getRoot(name)
	// Most paths have no symbolic link, so the two requests are made at once.
	var existing listing.Entry
	var stat sync.WaitGroup
	stat.Go(func() { existing, err = e.reader.Stat(ctx, root, false) })
	resolved, resolveErr := e.reader.ResolveDestination(ctx, destination.Path, isTree || destination.IsDirectory)
	stat.Wait()
	if resolveErr == nil && existing.Type == exnode.TypeSymlink && !isTree && !destination.IsDirectory {
		resolved, resolveErr = e.followLinkToDirectory(ctx, root)
	}
	switch isDirectory := existing.Type == exnode.TypeDirectory; {
	case resolveErr != nil:
		return exnode.File{}, resolveErr
	case resolved != destination.Path:
		return e.resolveRoot(ctx, Destination{Path: resolved, IsDirectory: destination.IsDirectory}, name, isTree, options)
	case connect.CodeOf(err) == connect.CodeNotFound:
		return exnode.File{Path: root}, nil
	case err != nil || isTree == isDirectory:
		return existing.File, err
	case isDirectory && !destination.IsDirectory:
		return e.resolveRoot(ctx, Destination{Path: root, IsDirectory: true}, name, isTree, options)
	case isTree:
		return exnode.File{}, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cannot replace the %s %q with a directory", existing.Type, root))
	default:
		return exnode.File{}, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cannot replace the directory %q with a file", root))
	}
}

// followLinkToDirectory returns the directory to which the symbolic link at linkPath leads, or linkPath if it leads to none.
func (e *Engine) followLinkToDirectory(ctx context.Context, linkPath string) (string, error) {
	var target listing.Entry
	resolved, err := e.reader.ResolveDestination(ctx, linkPath, true)
	if err == nil {
		target, err = e.reader.Stat(ctx, resolved, false)
	}
	if target.Type == exnode.TypeDirectory {
		return resolved, nil
	} else if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeFailedPrecondition { // a dangling link, or a loop
		return linkPath, nil
	}
	return linkPath, err
}
