package download

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// follower is the consumer of [Options.Follow], whose unit is the file or the published output. It succeeds only if it has
// delivered everything that was saved at its root, so whatever it could not read is an error at the end.
type follower struct {
	mirror
	timeout time.Duration
}

func (e *Engine) followTree(ctx context.Context, t *treeDownload) error {
	f := &follower{timeout: e.timeout}
	f.mirror = newMirror(f, t, changefeed.New(e.catalog.Files, t.remoteRoot, changefeed.Position{}), "", t.results.addError)
	f.feed.DiscardRecordLog()
	defer f.suspendPrefetches()
	defer t.jobs.Wait()
	var previous changefeed.Status
	quietSince, isDrained := time.Now(), false
	for wait := time.Duration(0); ; {
		status, err := f.pollChanges(ctx, wait)
		if err != nil {
			return err
		}
		if status.ActiveUploads+previous.ActiveUploads > 0 || status.InterruptedUploads != previous.InterruptedUploads || status.EntryCount != previous.EntryCount {
			quietSince, isDrained = time.Now(), false
		}
		previous = status
		quietPeriod, outcome := f.predictOutcome(status)
		switch wait = quietPeriod - time.Since(quietSince); {
		case status.ActiveUploads > 0:
			wait = changefeed.MaxPollWait
		case wait > 0:
		case isDrained && f.feed.IsCurrent():
			for _, err := range f.feed.ListBlocked() {
				t.results.addError(err)
			}
			if t.tree != nil {
				t.results.addError(t.tree.CheckRoot())
			}
			if outcome != nil {
				return outcome
			}
			f.discardPrefetches(func(string, time.Time) bool { return true })
			_, err = e.addStagedTrees(ctx, t)
			return err
		default:
			// An upload may open while the last files arrive, so one more poll follows.
			t.jobs.Wait()
			if isDrained = true; !f.feed.IsCurrent() {
				wait = changefeed.MaxPollWait // the feed ends it when a retry is due
			}
		}
	}
}

// predictOutcome returns how the download ends if no upload is active for quietPeriod.
func (f *follower) predictOutcome(status changefeed.Status) (quietPeriod time.Duration, outcome error) {
	switch {
	case status.InterruptedUploads > 0 && !f.options.Partial:
		return f.timeout, fmt.Errorf("an upload to %q was interrupted and has not resumed within the timeout of %v: %v", f.remoteRoot, f.timeout, status.Marks)
	case status.EntryCount == 0:
		quietPeriod = max(f.timeout, f.options.Linger)
		return quietPeriod, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q did not appear within the timeout of %v", f.remoteRoot, quietPeriod))
	default:
		return f.options.Linger, nil
	}
}

func (f *follower) FindUnit(remotePath string, isDirectory bool) string {
	if isDirectory || !f.IsSelected(remotePath, false) {
		return ""
	}
	return remotePath
}

func (*follower) FollowsAttributes() bool { return true }

// WasDeleted is false, because a follower ends with all of the tree.
func (*follower) WasDeleted(_, _ string, _ exnode.Version) bool { return false }

func (f *follower) AddDirectory(ctx context.Context, entry listing.Entry) {
	if f.prepareDestination(entry.File) {
		f.addEntry(ctx, f.catalog.newExNode(ctx, entry))
	}
}

// StartDelivery leaves to the feed only a unit that has changed, or has an unreadable entry.
func (f *follower) StartDelivery(ctx context.Context, delivery changefeed.Delivery) {
	if delivery.Path == f.remoteRoot && delivery.Type == exnode.TypeSymlink { // a later download to localPath would follow its copy
		f.results.addError(connect.NewError(connect.CodeAborted, fmt.Errorf("%q was replaced by a symlink during the download", f.remoteRoot)))
		f.feed.FinishDelivery(delivery, changefeed.ErrAbandoned)
		return
	}
	f.startUnit(ctx, delivery, func(result deliveryResult) {
		err := result.err
		if err != nil && !isObsolete(err) && connect.CodeOf(err) != connect.CodePermissionDenied {
			f.recordError(delivery.Path, err)
			err = changefeed.ErrAbandoned
		}
		f.feed.FinishDelivery(delivery, err)
	})
}

// isObsolete reports whether a delivery has failed because of a change that the feed will bring.
func isObsolete(err error) bool {
	code := connect.CodeOf(err)
	return errors.Is(err, fetch.ErrContentReplaced) || code == connect.CodeAborted && !errors.Is(err, errOtherVersion) || code == connect.CodeNotFound
}

// RetireCopy ends the download if it fails.
func (f *follower) RetireCopy(remotePath string, version exnode.Version) error {
	err := f.mirror.RetireCopy(remotePath, version)
	if err != nil {
		f.abort(fmt.Errorf("%q was replaced, and its copy cannot be moved aside: %w", remotePath, err))
	}
	return err
}

// ReportLoss ignores a manager's doubt about a root that has not appeared yet.
func (f *follower) ReportLoss(remotePath string, isApproximate bool) {
	if !isApproximate || f.tree != nil {
		f.results.addError(connect.NewError(connect.CodeAborted, errors.New(describeLoss(remotePath, isApproximate))))
	}
}

func (f *follower) ReportRestore() {
	f.abort(connect.NewError(connect.CodeAborted, fmt.Errorf("a restore of the catalog has undone changes in %q during the download", f.remoteRoot)))
}
