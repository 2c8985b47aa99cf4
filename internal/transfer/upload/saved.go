package upload

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	// A page ends at either limit, so that a few large files are checked in parallel too.
	maxPageEntries    = 1024
	maxPageBytes      = 64 << 30
	maxParallelChecks = 8
	// defaultRereadBytes is the initial [Engine.RereadBytes].
	defaultRereadBytes = 8 << 30
)

// entryKey names one version of one source entry, so what was found out about a file no longer
// applies once it changes. A hash keeps the memory per entry small.
type entryKey [16]byte

// savedEntry is a remote entry with the same content as its source.
type savedEntry struct {
	session.Saved
	needsCommit bool // to update its attributes or retention, or to check the version condition
}

// compareFunc returns the key of the source entry with the path and content of remote, or
// errMismatch.
type compareFunc func(ctx context.Context, remote listing.Entry) (key entryKey, hasSameAttributes bool, err error)

// preparePageFunc returns the compareFunc for the entries of page. Pages are compared concurrently.
type preparePageFunc func(page []listing.Entry) compareFunc

// comparison finds the entries of an operation's destination that need not be sent again.
type comparison struct {
	*operation
	preparePage  preparePageFunc
	rereadBudget *semaphore.Weighted
}

// findSavedEntries returns the entries that match the source, and whose depots confirm that they are still saved.
func (o *operation) findSavedEntries(preparePage preparePageFunc) (map[entryKey]savedEntry, error) {
	c := comparison{operation: o, preparePage: preparePage, rereadBudget: semaphore.NewWeighted(o.rereadBytes)}
	saved, mutex := map[entryKey]savedEntry{}, sync.Mutex{}
	group, ctx := errgroup.WithContext(o.ctx)
	group.SetLimit(maxParallelChecks)
	startComparison := func(page []listing.Entry) {
		group.Go(func() error {
			matches, err := c.comparePage(ctx, page)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(saved, matches)
			return err
		})
	}
	var page []listing.Entry
	var pageBytes int64
	for remote, err := range o.reader.List(ctx, o.root, listing.Options{Recursive: true, IncludeRoot: true, IncludeExtents: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil, group.Wait() // the destination has just been removed
		} else if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		if page, pageBytes = append(page, remote), pageBytes+remote.Size; len(page) == maxPageEntries || pageBytes >= maxPageBytes {
			startComparison(page)
			page, pageBytes = nil, 0
		}
	}
	startComparison(page)
	return saved, group.Wait()
}

func (c comparison) comparePage(ctx context.Context, page []listing.Entry) (map[entryKey]savedEntry, error) {
	matches, compare := map[entryKey]savedEntry{}, c.preparePage(page)
	var withinBudget, beyondBudget []exnode.ContentID
	for _, remote := range page {
		key, match, err := c.matchEntry(ctx, remote, compare)
		if errors.Is(err, errMismatch) || connect.CodeOf(err) == connect.CodeNotFound {
			continue
		} else if err != nil {
			return nil, err
		}
		switch matches[key] = match; {
		case match.Content == 0:
		case c.options.VerifyAll || c.rereadBudget.TryAcquire(remote.Size):
			withinBudget = append(withinBudget, match.Content)
		default:
			beyondBudget = append(beyondBudget, match.Content)
		}
	}
	unsaved, err := c.session.FindUnsaved(ctx, slices.Concat(withinBudget, beyondBudget))
	if err != nil {
		return nil, err
	}
	damaged, err := c.session.FindDamaged(ctx, withinBudget)
	if err != nil {
		return nil, err
	}
	damagedBeyondBudget, err := c.session.FindDamagedIfDue(ctx, beyondBudget)
	maps.DeleteFunc(matches, func(_ entryKey, match savedEntry) bool {
		return unsaved[match.Content] || damaged[match.Content] || damagedBeyondBudget[match.Content]
	})
	return matches, err
}

// matchEntry returns errMismatch if the source of remote must be sent.
func (c comparison) matchEntry(ctx context.Context, remote listing.Entry, compare compareFunc) (entryKey, savedEntry, error) {
	isFile := remote.Type == exnode.TypeFile
	if isFile && !satisfiesPolicy(remote.Policy, c.session.Policy) {
		return entryKey{}, savedEntry{}, errMismatch
	}
	key, hasSameAttributes, err := compare(ctx, remote)
	return key, savedEntry{
		Saved:       session.Saved{Version: remote.Version, Content: remote.Content},
		needsCommit: !hasSameAttributes || isFile && (c.options.IfVersion != nil || c.options.Retention > 0 || remote.Policy.Retention > 0),
	}, err
}

// satisfiesPolicy accepts a file that has been augmented since it was saved with the requested policy.
func satisfiesPolicy(actual, requested exnode.Policy) bool {
	isMissing := func(site exnode.Site) bool { return !slices.Contains(actual.PinnedSites, site) }
	return actual.MinReplicas == requested.MinReplicas && !slices.ContainsFunc(requested.PinnedSites, isMissing)
}

// keepSavedEntry is saveFile for a source whose content the destination already has.
func (o *operation) keepSavedEntry(source sourceFile, saved savedEntry) {
	if saved.needsCommit {
		source.keptContent, source.extents = saved.Content, nil
		o.saveFile(source)
	} else {
		o.recordSaved(source, saved.Saved)
	}
}

// listPendingExtents yields the extents that an interrupted upload has registered for content.
func (o *operation) listPendingExtents(content exnode.ContentID) iter.Seq2[exnode.Extent, error] {
	// A pending file has no size yet, so its extents are read until the catalog has no more.
	pending := exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeFile}, Content: content, Size: math.MaxInt64}
	return o.reader.Extents(o.ctx, listing.Entry{File: pending})
}
