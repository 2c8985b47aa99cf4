package download

import (
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// prefetchTimeout releases what a stalled upload has made a follower open.
const prefetchTimeout = 30 * time.Minute

// mirror is the part of [changefeed.Consumer] that a follower and a subscription share.
type mirror struct {
	*treeDownload
	feed *changefeed.Feed
	// writerSites are uploading, so their uplinks are busy.
	writerSites []exnode.Site
}

// pollChanges also frees what the mirror no longer needs, so that its memory does not grow with the tree.
func (m *mirror) pollChanges(ctx context.Context, consumer changefeed.Consumer, maxWait time.Duration) (changefeed.Status, error) {
	for remotePath, pending := range m.pending {
		if time.Since(pending.usedAt) > prefetchTimeout {
			m.closePendingFile(remotePath, false)
		}
	}
	if m.tree != nil && m.feed.IsIdle() {
		m.results.addError(m.tree.FinishIdle())
	}
	return m.feed.Poll(ctx, consumer, maxWait)
}

// prepareDestination aborts the transfer if it returns false.
func (m *mirror) prepareDestination(file exnode.File) bool {
	if err := m.openDestination(file); err != nil {
		m.abort(err)
		return false
	}
	m.tree.RecheckPath(m.getLocalName(file.Path))
	return true
}

func (m *mirror) SetWriterSites(sites []exnode.Site) { m.writerSites = sites }

func (m *mirror) WaitForDeliveries() { m.jobs.Wait() }

func (m *mirror) Prefetch(ctx context.Context, entry listing.Entry, _ bool) {
	if m.prepareDestination(entry.File) {
		m.prefetchExtents(ctx, entry, m.writerSites)
	}
}

// deliverFile writes a regular file or a symlink, and calls onResult.
func (m *mirror) deliverFile(ctx context.Context, entry listing.Entry, onResult func(error)) {
	switch {
	case !m.prepareDestination(entry.File):
		onResult(context.Cause(ctx))
	case entry.Type == exnode.TypeSymlink:
		onResult(m.tree.MakeSymlink(m.getLocalName(entry.Path), entry.Attributes))
	default:
		m.startFile(ctx, m.catalog.newExNode(ctx, entry), m.writerSites, onResult)
	}
}

// MoveCopy needs no error: after a failure, the destination is downloaded like any new entry.
func (m *mirror) MoveCopy(source, destination string, _ bool) bool {
	for remotePath := range m.pending {
		if exnode.IsWithin(remotePath, source) {
			m.closePendingFile(remotePath, false)
		}
	}
	return m.tree != nil && m.tree.MoveEntry(m.getLocalName(source), m.getLocalName(destination)) == nil
}

func (m *mirror) ReportUnreadable(err error) {
	m.results.reportNotice(fmt.Sprint("Waiting for access: ", errorkind.Classify(err)))
}

// describeLoss describes the arguments of [changefeed.Consumer.ReportLoss].
func describeLoss(remotePath string, isApproximate bool) string {
	if isApproximate {
		return fmt.Sprintf("something in %q may have been moved, removed or expired before it was downloaded", remotePath)
	}
	return fmt.Sprintf("%q was moved, removed or expired before all of it was downloaded", remotePath)
}
