package upload

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"path"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	// A page ends at either limit, so that a few large files are checked in parallel too.
	maxPageEntries = 1024
	maxPageBytes   = 64 << 30
	// A check of tiny files only waits for round trips, so many run at once. One of large files also reads, so it has more weight.
	maxCheckWeight    = 48
	largePageWeight   = 6
	minLargePageBytes = 64 << 20
	// defaultRereadBytes is the initial [Engine.RereadBytes].
	defaultRereadBytes = 8 << 30
)

// entryKey names one version of one source entry, so what was found out about a file no longer
// applies once it changes. A hash keeps the memory per entry small.
type entryKey [16]byte

// pathSet keeps a 64-bit hash of each path, so it needs little memory for millions of them.
type pathSet map[uint64]struct{}

var pathSeed = maphash.MakeSeed()

func (s pathSet) add(path string) { s[maphash.String(pathSeed, path)] = struct{}{} }

func (s pathSet) contains(path string) bool {
	_, isFound := s[maphash.String(pathSeed, path)]
	return isFound
}

// savedEntry is a remote entry with the same content as its source.
type savedEntry struct {
	session.Saved
	needsCommit bool // to update its attributes or retention, or to check the version condition
	isPermanent bool
}

// replacedFile is a remote file whose source must be sent.
type replacedFile struct {
	policy exnode.Policy
	size   int64
	// sameContentKey is set if the source has the file's content, but its replicas are too few or in the wrong places.
	sameContentKey entryKey
}

// destinationState is what the destination of an operation already has.
type destinationState struct {
	saved    map[entryKey]savedEntry
	replaced map[string]replacedFile // by remote path
	// files has the path of every regular file, but only for a watch or a removal: their sources may appear after the
	// comparison. For any other upload, it has the files whose sources were removed.
	files pathSet
	// hasMark has every remote directory that was listed, and says whether an earlier upload has left it unfinished.
	hasMark map[string]bool
}

func newDestinationState() destinationState {
	return destinationState{saved: map[entryKey]savedEntry{}, replaced: map[string]replacedFile{}, files: pathSet{}, hasMark: map[string]bool{}}
}

// addAncestors adds the existing directories above remotePath to directories.
func (d destinationState) addAncestors(directories map[string]bool, remotePath string) {
	for len(d.hasMark) > 0 && remotePath != "/" {
		if remotePath = path.Dir(remotePath); directories[remotePath] {
			return
		} else if _, exists := d.hasMark[remotePath]; exists {
			directories[remotePath] = true
		}
	}
}

// match is the result of comparing a remote entry with a source that has the same content.
type match struct {
	key               entryKey
	hasSameAttributes bool
}

var (
	errMismatch = errors.New("the source does not have the saved content")
	errNoSource = errors.New("the remote entry has no source")
)

// compareFunc compares remote with the source entry at its path. It returns errNoSource or errMismatch unless their content is equal.
type compareFunc func(ctx context.Context, remote listing.Entry) (match, error)

// preparePageFunc returns the compareFunc for the entries of page. Pages are compared concurrently.
type preparePageFunc func(page []listing.Entry) compareFunc

// compareDestination sets o.destination. An entry counts as saved if it matches its source, and its depots confirm that.
// If includes is set, it covers only the remote entries that those patterns select, and their directories.
func (o *operation) compareDestination(includes []string, preparePage preparePageFunc) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(o.ctx)
	running := semaphore.NewWeighted(maxCheckWeight)
	startComparison := func(page []listing.Entry, pageBytes int64) {
		weight := int64(1)
		if pageBytes >= minLargePageBytes || budget.Get().Buffers.IsScarce() {
			weight = largePageWeight
		}
		_ = running.Acquire(context.WithoutCancel(ctx), weight) // the running checks end with ctx
		group.Go(func() error {
			defer running.Release(weight)
			found, err := o.comparePage(ctx, page, preparePage(page))
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(o.destination.saved, found.saved)
			maps.Copy(o.destination.replaced, found.replaced)
			maps.Copy(o.destination.files, found.files)
			maps.Copy(o.destination.hasMark, found.hasMark)
			return err
		})
	}
	var page []listing.Entry
	var pageBytes int64
	options := listing.Options{Recursive: true, IncludeRoot: true, IncludeExtents: true, OmitReplicas: true, SkipLeaseWait: true, Prefetch: true, Include: includes}
	for remote, err := range o.reader.List(ctx, o.root, options) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			err = group.Wait()
			o.destination = newDestinationState() // the destination has just been removed
			return err
		} else if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		page, pageBytes = append(page, remote), pageBytes+remote.Size
		if len(page) == maxPageEntries || pageBytes >= maxPageBytes {
			startComparison(page, pageBytes)
			page, pageBytes = nil, 0
		}
	}
	startComparison(page, pageBytes)
	return group.Wait()
}

func (o *operation) comparePage(ctx context.Context, page []listing.Entry, compare compareFunc) (destinationState, error) {
	found := newDestinationState()
	var files []exnode.File // the regular ones that match
	var keys []entryKey     // of each of files
	for _, remote := range page {
		if remote.Type == exnode.TypeDirectory {
			found.hasMark[remote.Path] = slices.ContainsFunc(remote.Tree.Unfinished, func(mark exnode.UnfinishedMark) bool { return mark.IsDirect })
		} else if remote.Type == exnode.TypeFile && (o.options.Watch != nil || o.options.RemoveSource || o.options.isOnlyCopy(remote.File)) {
			found.files.add(remote.Path)
		}
		matched, err := compare(ctx, remote)
		switch isFile := remote.Type == exnode.TypeFile; {
		case errors.Is(err, errMismatch) && isFile:
			found.replaced[remote.Path] = replacedFile{policy: remote.Policy, size: remote.Size}
		case errors.Is(err, errMismatch), errors.Is(err, errNoSource), connect.CodeOf(err) == connect.CodeNotFound:
		case err != nil:
			return found, err
		default:
			found.saved[matched.key] = o.options.newSavedEntry(remote.File, matched.hasSameAttributes)
			if isFile {
				files, keys = append(files, remote.File), append(keys, matched.key)
			}
		}
	}
	unsaved, err := o.findUnsavedFiles(ctx, files)
	for index, file := range files {
		if unsaved[file.Content] {
			delete(found.saved, keys[index])
			found.replaced[file.Path] = replacedFile{policy: file.Policy, size: file.Size, sameContentKey: keys[index]}
		}
	}
	return found, err
}

func (o Options) newSavedEntry(remote exnode.File, hasSameAttributes bool) savedEntry {
	isPermanent := remote.Policy.Retention == 0
	return savedEntry{
		Saved:       session.Saved{Version: remote.Version, Content: remote.Content},
		needsCommit: !hasSameAttributes || !isPermanent || remote.Type == exnode.TypeFile && o.IfVersion != nil,
		isPermanent: isPermanent,
	}
}

// findUnsavedFiles returns the contents of the files that lack the requested policy, or that their depots do not confirm.
func (o *operation) findUnsavedFiles(ctx context.Context, files []exnode.File) (map[exnode.ContentID]bool, error) {
	unsaved := map[exnode.ContentID]bool{}
	var contents []exnode.ContentID
	var byteCount int64
	for _, file := range files {
		if o.options.isSatisfiedBy(file.Policy) {
			contents, byteCount = append(contents, file.Content), byteCount+file.Size
		} else {
			unsaved[file.Content] = true
		}
	}
	if o.options.DryRun {
		return unsaved, nil
	}
	damaged, err := o.session.FindDamaged(ctx, contents, o.takeRereadBytes(byteCount))
	maps.Copy(unsaved, damaged)
	return unsaved, err
}

// takeRereadBytes returns how many of byteCount bytes, which are about to be skipped, their depots must re-read.
func (o *operation) takeRereadBytes(byteCount int64) int64 {
	if o.options.VerifyAll || o.options.RemoveSource {
		return byteCount
	}
	return min(max(o.rereadBytes.Add(-byteCount)+byteCount, 0), byteCount)
}

// isSatisfiedBy reports whether a saved file has every part of the policy that the options state.
func (o Options) isSatisfiedBy(actual exnode.Policy) bool {
	isMissing := func(site exnode.Site) bool { return !slices.Contains(actual.PinnedSites, site) }
	return (o.Replicas == 0 || actual.MinReplicas == o.Replicas) && !slices.ContainsFunc(o.Sites, isMissing)
}

// applyDestination adapts source, whose key is given, to what the destination has.
func (o *operation) applyDestination(source *sourceFile, key entryKey) {
	if saved, isSaved := o.destination.saved[key]; isSaved {
		source.saved, source.extents = &saved, nil
	} else if replaced, isReplaced := o.destination.replaced[source.path]; isReplaced {
		source.replacedPolicy, source.isSameContent = &replaced.policy, replaced.sameContentKey == key
	}
}

// scaleReservation returns the bytes to reserve, at the upload's replica count, for byteCount bytes of the file at remotePath.
func (o *operation) scaleReservation(remotePath string, byteCount int64) int64 {
	replaced, isReplaced := o.destination.replaced[remotePath]
	if !isReplaced || o.options.DryRun {
		return byteCount
	}
	return byteCount * int64(o.session.GetInheritedPolicy(replaced.policy).TargetReplicas) / int64(o.session.Policy.TargetReplicas)
}
