package upload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/listing"
	"github.com/suvela/depotfs/internal/upload/localsource"
	"github.com/suvela/depotfs/internal/upload/session"
)

const (
	comparePageSize   = 1024
	maxParallelChecks = 8
	// maxRereadBytes is how much of what a Put skips is re-read on the depots. Without a limit, saving
	// a run output by output would re-read all earlier outputs each time.
	maxRereadBytes = 8 << 30
)

// entryKey names one version of one local entry, so what was found out about a file no longer
// applies once it changes. A hash keeps the memory per entry small.
type entryKey [16]byte

func newEntryKey(entry *localsource.Entry) entryKey {
	sum := sha256.Sum256(append(entry.Fingerprint(), entry.RelativePath...))
	return entryKey(sum[:])
}

// savedEntry is a remote entry with the same content as a local one.
type savedEntry struct {
	session.Saved
	needsCommit bool // to update its attributes or retention, or to check the version condition
}

// resumedFile is a file of which an interrupted upload registered some extents.
type resumedFile struct {
	entry   *localsource.Entry // the version that those extents match
	missing []byteRange
}

// findSavedEntries compares the destination with the local tree.
func (u *treeUpload) findSavedEntries() (map[entryKey]savedEntry, error) {
	saved, mutex := map[entryKey]savedEntry{}, sync.Mutex{}
	group, ctx := errgroup.WithContext(u.ctx)
	group.SetLimit(maxParallelChecks)
	startComparison := func(page []listing.Entry) {
		group.Go(func() error {
			matches, err := u.comparePage(ctx, page)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(saved, matches)
			return err
		})
	}
	var page []listing.Entry
	for remote, err := range u.reader.List(ctx, u.root, listing.Options{Recursive: true, IncludeRoot: true, IncludeExtents: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil, group.Wait() // the destination has just been removed
		} else if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		if page = append(page, remote); len(page) == comparePageSize {
			startComparison(page)
			page = nil
		}
	}
	startComparison(page)
	return saved, group.Wait()
}

// comparePage returns the entries that match the local tree and whose depots confirm that they are still saved.
func (u *treeUpload) comparePage(ctx context.Context, page []listing.Entry) (map[entryKey]savedEntry, error) {
	matches := map[entryKey]savedEntry{}
	var contents, rereadContents []exnode.ContentID
	for _, remote := range page {
		local, err := u.lookupLocal(remote.Path)
		if err != nil {
			continue // the walk reports the error, unless the entry is only remote
		}
		match, err := u.compareEntry(ctx, local, remote)
		if errors.Is(err, errMismatch) || connect.CodeOf(err) == connect.CodeNotFound {
			continue
		} else if err != nil {
			return nil, err
		}
		if matches[newEntryKey(local)] = match; match.Content != 0 {
			contents = append(contents, match.Content)
			if u.options.VerifyAll || u.rereadBudget.TryAcquire(remote.Size) {
				rereadContents = append(rereadContents, match.Content)
			}
		}
	}
	unsaved, err := u.session.FindUnsaved(ctx, contents)
	if err != nil {
		return nil, err
	}
	damaged, err := u.session.FindDamaged(ctx, rereadContents)
	maps.DeleteFunc(matches, func(_ entryKey, match savedEntry) bool { return unsaved[match.Content] || damaged[match.Content] })
	return matches, err
}

// compareEntry returns errMismatch if local must be sent.
func (u *treeUpload) compareEntry(ctx context.Context, local *localsource.Entry, remote listing.Entry) (savedEntry, error) {
	attributes, err := readAttributes(local)
	if err != nil || attributes.Type != remote.Type {
		return savedEntry{}, errMismatch
	}
	match := savedEntry{
		Saved:       session.Saved{Version: remote.Version, Content: remote.Content},
		needsCommit: attributes.Mode != remote.Mode || !attributes.ModTime.Equal(remote.ModTime) || attributes.LinkTarget != remote.LinkTarget,
	}
	if remote.Type != exnode.TypeFile {
		return match, nil
	}
	if local.Size() != remote.Size || !satisfiesPolicy(remote.Policy, u.session.Policy) {
		return savedEntry{}, errMismatch
	}
	if u.options.IfVersion != nil || u.options.Retention > 0 || remote.Policy.Retention > 0 {
		match.needsCommit = true
	}
	if !bytes.Equal(attributes.SourceFingerprint, remote.SourceFingerprint) {
		match.needsCommit = true
		_, err = findMissingRanges(ctx, local, local.Size(), u.reader.Extents(ctx, remote))
	}
	return match, err
}

// satisfiesPolicy accepts a file that has been augmented since it was saved with the requested policy.
func satisfiesPolicy(actual, requested exnode.Policy) bool {
	isMissing := func(site exnode.Site) bool { return !slices.Contains(actual.PinnedSites, site) }
	return actual.MinReplicas == requested.MinReplicas && !slices.ContainsFunc(requested.PinnedSites, isMissing)
}

// resumePendingFiles keeps the files of an interrupted upload whose registered extents all match
// the local data, and returns the ranges that each still lacks. It discards the other files.
func (u *treeUpload) resumePendingFiles() (map[string]resumedFile, error) {
	resumed := map[string]resumedFile{}
	return resumed, u.session.FilterPendingFiles(u.ctx, func(remotePath string, content exnode.ContentID) (bool, error) {
		file, err := u.comparePendingFile(remotePath, content)
		if errors.Is(err, errMismatch) {
			return false, nil
		}
		resumed[file.entry.RelativePath] = file
		return true, err
	})
}

func (u *treeUpload) comparePendingFile(remotePath string, content exnode.ContentID) (resumedFile, error) {
	local, err := u.lookupLocal(remotePath)
	if err != nil || !local.Mode().IsRegular() {
		return resumedFile{}, errMismatch
	}
	// A pending file has no size yet, so its extents are read until the catalog has no more.
	pending := listing.Entry{File: exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeFile}, Content: content, Size: math.MaxInt64}}
	missing, err := findMissingRanges(u.ctx, local, local.Size(), u.reader.Extents(u.ctx, pending))
	return resumedFile{entry: local, missing: missing}, err
}

func (u *treeUpload) lookupLocal(remotePath string) (*localsource.Entry, error) {
	return u.tree.Lookup(strings.TrimPrefix(strings.TrimPrefix(remotePath, u.root), "/"))
}
