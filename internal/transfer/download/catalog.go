package download

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// Reports are best effort: sweeps and audits find the same replicas later.
const (
	maxQueuedReports = 1000
	reportTimeout    = 2 * time.Second
)

// catalog is a download's access to the managers. It implements [fetch.Catalog].
type catalog struct {
	listing.Reader
	maintenance pbconnect.MaintenanceServiceClient

	reporter    sync.WaitGroup
	mutex       sync.Mutex
	reports     []*pb.SuspectReplica
	isReporting bool
}

func newCatalog(files pbconnect.FileServiceClient, maintenance pbconnect.MaintenanceServiceClient) *catalog {
	return &catalog{Reader: listing.Reader{Files: files, SkipLeaseWait: true}, maintenance: maintenance}
}

// listTree yields root and the entries below it that the patterns of options may select.
func (c *catalog) listTree(ctx context.Context, root string, options listing.Options, includeExtents bool) iter.Seq2[exnode.ExNode, error] {
	options.Recursive, options.IncludeRoot, options.Prefetch, options.FailOnMove, options.ResolveSymlinks = true, true, true, true, true
	options.IncludeExtents, options.Brief, options.RequiresTarget = includeExtents, !includeExtents, true
	entries := c.List(ctx, root, options)
	return func(yield func(exnode.ExNode, error) bool) {
		entries(func(entry listing.Entry, err error) bool { return yield(c.newExNode(ctx, entry), err) })
	}
}

// newExNode gives a directory the Version at which it got its name. Neither a chmod nor a rename above it changes that.
func (c *catalog) newExNode(ctx context.Context, entry listing.Entry) exnode.ExNode {
	if entry.Mode = getLocalMode(entry.Mode); entry.Type == exnode.TypeDirectory {
		entry.Version = cmp.Or(entry.RelativeLinkRevision, entry.LinkRevision)
	}
	return exnode.ExNode{File: entry.File, Extents: func(yield func(exnode.Extent, error) bool) {
		c.Extents(ctx, entry)(func(extent exnode.Extent, err error) bool { return yield(extent, convertContentError(err)) })
	}}
}

func (c *catalog) ReadExtents(ctx context.Context, content exnode.ContentID, offset int64, limit int) ([]exnode.Extent, error) {
	page, err := c.ReadExtentPage(ctx, content, offset, limit)
	return page.Extents, convertContentError(err)
}

func convertContentError(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return fetch.ErrContentReplaced
	}
	return err
}

func (c *catalog) ReportReplica(content exnode.ContentID, extentOffset int64, allocation exnode.AllocationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.reports) < maxQueuedReports {
		c.reports = append(c.reports, &pb.SuspectReplica{ContentId: uint64(content), Offset: extentOffset, AllocationId: allocation[:]})
	}
	if !c.isReporting {
		c.isReporting = true
		c.reporter.Go(c.sendReports)
	}
}

func (c *catalog) sendReports() {
	for reports := c.takeReports(); len(reports) > 0; reports = c.takeReports() {
		ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
		_, _ = c.maintenance.ReportReplicas(ctx, &pb.ReportReplicasRequest{Replicas: reports})
		cancel()
	}
}

func (c *catalog) takeReports() (reports []*pb.SuspectReplica) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reports, c.reports = c.reports, nil
	c.isReporting = len(reports) > 0
	return reports
}

// getLocalMode keeps a shared, sticky directory, such as an implicitly created parent, from being writable by every user of the reader's machine.
func getLocalMode(mode fs.FileMode) fs.FileMode {
	if mode&fs.ModeSticky != 0 {
		return mode.Perm() &^ 0o022
	}
	return mode
}
