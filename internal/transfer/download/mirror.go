package download

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// prefetchTimeout releases what a stalled upload has made a follower open.
const prefetchTimeout = 30 * time.Minute

// mirror is the part of [changefeed.Consumer] that a follower and a subscription share.
type mirror struct {
	*treeDownload
	feed     *changefeed.Feed
	consumer changefeed.Consumer // embeds the mirror
	// writerSites are uploading, so their uplinks are busy.
	writerSites []exnode.Site
	// prefetched has the directory units that are unfinished or unpublished, by remote path.
	prefetched      map[string]*stagedUnit
	completionBytes *semaphore.Weighted
	// isMatch selects deliveryResult.matches.
	isMatch     func(unit string, file exnode.File) bool
	retired     map[string]*retiredCopy // by local name
	reportError func(error)
	// ownsRoot means that the delivery log has the names that an earlier version of the root has brought.
	ownsRoot bool
	// onRetired reports whether a retired copy may be pruned.
	onRetired func(name, formerName string) bool
}

// newMirror must precede t.openDestination. deliveryLogPath is as for [destination.OpenDeliveryLog].
func newMirror(consumer changefeed.Consumer, t *treeDownload, feed *changefeed.Feed, deliveryLogPath string, reportError func(error)) mirror {
	t.deliveryLog = destination.OpenDeliveryLog(deliveryLogPath)
	return mirror{
		treeDownload: t, feed: feed, consumer: consumer, retired: map[string]*retiredCopy{}, reportError: reportError, onRetired: func(_, _ string) bool { return true },
		prefetched: map[string]*stagedUnit{}, completionBytes: semaphore.NewWeighted(maxCompletionBytes),
		isMatch: func(string, exnode.File) bool { return false }, ownsRoot: deliveryLogPath != "",
	}
}

// pollChanges also frees what the mirror no longer needs, so that its memory does not grow with the tree.
func (m *mirror) pollChanges(ctx context.Context, maxWait time.Duration) (changefeed.Status, error) {
	m.discardPrefetches(func(_ string, usedAt time.Time) bool { return time.Since(usedAt) > prefetchTimeout })
	if m.tree != nil && m.feed.IsIdle() {
		m.results.addError(m.tree.FinishIdle())
	}
	status, err := m.feed.Poll(ctx, m.consumer, maxWait)
	if err == nil && len(m.retired) > 0 && m.feed.IsIdle() {
		m.pruneDueCopies(status.ActiveUploads > 0)
	}
	return status, err
}

// prepareDestination aborts the transfer if it returns false.
func (m *mirror) prepareDestination(file exnode.File) bool {
	if err := m.openDestination(file); err != nil {
		m.abort(err)
		return false
	}
	m.tree.RecheckPath(m.getLocalName(file.Path))
	if m.requiresFile(file) {
		m.tree.RecordName(m.getLocalName(file.Path))
	}
	return true
}

func (m *mirror) SetWriterSites(sites []exnode.Site) { m.writerSites = sites }

func (m *mirror) WaitForDeliveries() { m.jobs.Wait() }

func (m *mirror) Prefetch(ctx context.Context, offer changefeed.Offer) {
	isFileUnit := offer.Unit == offer.Path
	directory := exnode.File{Path: offer.Unit, Attributes: exnode.Attributes{Type: exnode.TypeDirectory, Mode: fs.ModePerm}}
	switch {
	case isFileUnit && m.prepareDestination(offer.File):
		m.prefetchExtents(ctx, offer, m.writerSites)
	case !isFileUnit && m.prepareDestination(directory):
		m.prefetchIntoUnit(ctx, offer)
	}
}

// startUnit calls onResult before m.jobs counts the delivery as finished.
func (m *mirror) startUnit(ctx context.Context, delivery changefeed.Delivery, onResult func(deliveryResult)) {
	if !m.prepareDestination(delivery.File) {
		onResult(deliveryResult{err: context.Cause(ctx)})
	} else if delivery.Type == exnode.TypeDirectory {
		m.startDirectory(ctx, delivery, onResult)
	} else if result := m.compareWithRecord(ctx, delivery); result.isRepeated {
		onResult(result)
	} else {
		m.deliverFile(ctx, delivery.Entry, func(err error) { onResult(deliveryResult{err: err}) })
	}
}

// deliverFile writes a regular file or a symlink, and calls onResult.
func (m *mirror) deliverFile(ctx context.Context, entry listing.Entry, onResult func(error)) {
	if entry.Type != exnode.TypeSymlink {
		m.startFile(ctx, m.catalog.newExNode(ctx, entry), m.writerSites, onResult)
		return
	}
	err := m.preserveUserFile(m.getLocalName(entry.Path), entry.Version)
	if err == nil {
		err = m.tree.MakeSymlink(m.getLocalName(entry.Path), entry.Attributes)
	}
	onResult(err)
}

// discardPrefetches deletes what has been prefetched of the selected units.
func (m *mirror) discardPrefetches(isSelected func(unit string, usedAt time.Time) bool) {
	for unit, pending := range m.pending {
		if isSelected(unit, pending.usedAt) {
			m.closePendingFile(unit, false)
		}
	}
	for unit, staged := range m.prefetched {
		if isSelected(unit, staged.usedAt) {
			m.discardStaging(unit)
		}
	}
}

// discardPrefetchesBelow precedes the rename of a copy. What is prefetched for its own path is beside the copy, and is a successor's.
func (m *mirror) discardPrefetchesBelow(directory string) {
	m.discardPrefetches(func(unit string, _ time.Time) bool { return unit != directory && exnode.IsWithin(unit, directory) })
}

// suspendPrefetches leaves the staging directories for a later download to resume.
func (m *mirror) suspendPrefetches() {
	for _, staged := range m.prefetched {
		staged.finishTree(true)
	}
}

func (m *mirror) DiscardUnit(unit string) { m.discardStaging(unit) }

// MoveCopy retires a copy that it cannot rename. The destination is then downloaded like any new entry.
func (m *mirror) MoveCopy(move changefeed.Move) bool {
	if move.IsDirectory {
		m.discardPrefetchesBelow(move.Source)
	}
	if sourceName, destinationName := m.getLocalName(move.Source), m.getLocalName(move.Destination); m.tree != nil && !move.IsOutdated {
		if move.IsDirectory && m.tree.HasEntry(sourceName) && m.consumer.RetireCopy(move.Destination, move.Revision) != nil {
			return false
		}
		if m.tree.RecordName(destinationName); m.moveEntry(sourceName, destinationName, move.Revision) == nil {
			return true
		}
	}
	_ = m.retireEntry(move.Source, move.Destination, move.Revision) // the copy then stays, like that of a removed entry
	return false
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
