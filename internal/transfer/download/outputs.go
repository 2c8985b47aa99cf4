package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// maxOpenOutputs bounds the directory outputs that are being completed, and again those that are being prefetched.
	maxOpenOutputs = 32
	// maxCompletionBytes lets only two large outputs share the link, so that they arrive in order.
	maxCompletionBytes = 1 << 30
)

// outputFollower is the consumer of a subscription, whose unit is the output. It assembles a
// directory output under a hidden name, starting while the output is still being uploaded.
type outputFollower struct {
	mirror
	spaceState
	receiver OutputReceiver
	// prefetched has the staging directories of unfinished outputs, by remote path. They are only a cache, which deliverDirectory verifies.
	prefetched      map[string]*stagedOutput
	completionBytes *semaphore.Weighted
	dirty           *dirtyDirectories
	lastMove        *lastMoveFile
	getDiskSpace    diskSpaceFunc
	// isRetirementReported has the remote paths whose copies could not be retired at the last attempt.
	isRetirementReported map[string]bool
	isMarkReported       map[string]bool // by remote path
	// isRootModeFinal means that restrictRootMode has nothing left to do.
	isRootModeFinal bool
}

// OutputReceiver is told where the outputs of [Engine.FollowOutputs] are.
type OutputReceiver interface {
	// AcceptOutput is called concurrently, and must finish the delivery.
	AcceptOutput(delivery changefeed.Delivery, localName string)
	// RenameOutputs says that the outputs in one local directory are now in another. It returns the number of those that are still needed whole.
	// isAnnounced reports whether AcceptOutput will be called for a new name.
	RenameOutputs(directoryName, newName string, isAnnounced func(localName string) bool) int
	// LockOutputs keeps the receiver from starting to use an output at or below localName until unlock. isInUse means that it uses one already.
	LockOutputs(localName string) (isInUse bool, unlock func())
}

type stagedOutput struct {
	*treeDownload
	usedAt time.Time
}

// FollowOutputs delivers the outputs of a feed of remoteRoot into localDirectory, until ctx ends. Of options it uses the patterns and OnNotice.
func (e *Engine) FollowOutputs(ctx context.Context, feed *changefeed.Feed, remoteRoot, localDirectory string, options Options, receiver OutputReceiver) error {
	dirty, err := openDirtyDirectories(localDirectory)
	if err != nil {
		return err
	}
	lastMove, err := openLastMoveFile(path.Join(localDirectory, StateDirectoryName, "last-move"))
	if err != nil {
		return err
	}
	defer lastMove.file.Close()
	_, err = e.runTransfer(ctx, remoteRoot, localDirectory+"/.", options, func(ctx context.Context, t *treeDownload) error {
		reportError := func(err error) {
			if err != nil {
				t.results.reportNotice(fmt.Sprint("Entries of a replaced directory stay in place: ", err))
			}
		}
		f := &outputFollower{
			receiver: receiver, dirty: dirty, lastMove: lastMove, getDiskSpace: e.getDiskSpace, isRetirementReported: map[string]bool{},
			prefetched: map[string]*stagedOutput{}, spaceState: spaceState{oversized: map[string]bool{}, shortages: map[string]shortage{}},
			completionBytes: semaphore.NewWeighted(maxCompletionBytes), isMarkReported: map[string]bool{},
		}
		f.mirror = newMirror(f, t, feed, path.Join(localDirectory, StateDirectoryName, "delivered"), reportError)
		f.onRetired = func(name, formerName string) bool {
			reportError(dirty.addMoved(name, formerName))
			return receiver.RenameOutputs(name, formerName, func(string) bool { return false }) == 0
		}
		t.owner = fmt.Sprintf("%q %q %q", remoteRoot, slices.Sorted(slices.Values(options.Include)), slices.Sorted(slices.Values(options.Exclude)))
		t.discardsPartial = affectsEveryFile
		defer f.stopPrefetchingWithin(remoteRoot)
		// The tree has the name of a remote root that is a file. A directory is never declared under it.
		if err := t.openDestination(exnode.File{Path: remoteRoot, Attributes: exnode.Attributes{Type: exnode.TypeFile}}); err != nil {
			return err
		}
		t.childPrefix = ""
		t.tree.MigrateRootNames()
		return f.pollUntilCancelled(ctx)
	})
	return err
}

// pollUntilCancelled outlasts any failure of the managers, and reports each new one. A revoked login ends it.
func (f *outputFollower) pollUntilCancelled(ctx context.Context) error {
	for lastCode := connect.Code(0); ctx.Err() == nil; {
		f.stopPrefetching(func(staged *stagedOutput) bool { return time.Since(staged.usedAt) > prefetchTimeout })
		startedAt := time.Now()
		status, err := f.pollChanges(ctx, changefeed.MaxPollWait)
		if err == nil {
			if status.ActiveUploads+status.InterruptedUploads == 0 { // no upload is left that could save the others
				f.discardPrefetches(f.feed.IsInBacklog)
			}
			f.removeAbandoned()
			f.resumeConcurrency(startedAt)
		}
		if err == nil || ctx.Err() != nil {
			lastCode = 0
			continue
		}
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return err
		}
		if connect.CodeOf(err) != lastCode {
			f.results.reportNotice(fmt.Sprintf("Cannot follow %q at present: %v", f.remoteRoot, errorkind.Classify(err)))
		}
		lastCode = connect.CodeOf(err)
		_ = wait.Sleep(ctx, changefeed.MaxPollWait) // the loop's condition sees the cancellation
	}
	return ctx.Err()
}

func (f *outputFollower) discardPrefetches(isKept func(output string) bool) {
	for output := range f.pending {
		if !isKept(output) {
			f.closePendingFile(output, false)
		}
	}
	for output := range f.prefetched {
		if !isKept(output) {
			f.DiscardUnit(output)
		}
	}
}

// removeAbandoned deletes, in the dirty directories that are due, the subscription's incomplete entries of the outputs that are neither
// in the backlog nor being prefetched. It runs between two polls, so no download can start meanwhile.
func (f *outputFollower) removeAbandoned() {
	directories := f.dirty.takeDue()
	if len(directories) == 0 {
		return
	}
	outputs := slices.AppendSeq(slices.Collect(maps.Keys(f.pending)), maps.Keys(f.prefetched))
	for _, item := range f.feed.GetPosition().Backlog {
		outputs = append(outputs, string(item.Path))
	}
	f.removeIncomplete(directories, outputs)
}

// removeIncomplete deletes the subscription's incomplete entries in directories, except those of outputs.
func (f *outputFollower) removeIncomplete(directories, outputs []string) {
	keptNames := map[string][]string{} // by directory
	for _, output := range outputs {
		name := f.getLocalName(output)
		keptNames[path.Dir(name)] = append(keptNames[path.Dir(name)], path.Base(name))
	}
	for _, directory := range directories {
		err := f.tree.RemoveAbandoned(directory, keptNames[directory])
		if err == nil && len(keptNames[directory]) == 0 {
			err = f.dirty.removeDirectory(directory)
		}
		if err != nil {
			f.results.reportNotice(fmt.Sprintf("Incomplete downloads in %q stay on the disk: %v", directory, err))
		}
	}
}

// FindUnit returns the outermost entry that an include matches, or without includes the file itself.
func (f *outputFollower) FindUnit(remotePath string, isDirectory bool) string {
	hasIncludes := len(f.options.Include) > 0
	if isDirectory && (!hasIncludes || remotePath == f.remoteRoot) || !f.isSelectedPath(remotePath, isDirectory) {
		return ""
	}
	for hasIncludes && len(path.Dir(remotePath)) > len(f.remoteRoot) && f.isSelectedPath(path.Dir(remotePath), true) {
		remotePath = path.Dir(remotePath)
	}
	return remotePath
}

// NeedsAgain announces a moved output under its new name, unless the user has deleted it.
func (f *outputFollower) NeedsAgain(output string, wasMoved bool) bool {
	return wasMoved && f.tree.HasEntry(f.getLocalName(output))
}

func (f *outputFollower) AddDirectory(ctx context.Context, entry listing.Entry) {
	if entry.Path != f.remoteRoot && f.prepareDestination(entry.File) {
		// If this fails, so does the delivery of each output in the directory.
		_ = f.tree.DeclareDirectory(f.getLocalName(entry.Path), f.catalog.newExNode(ctx, entry).Attributes)
	}
}

func (f *outputFollower) Prefetch(ctx context.Context, entry listing.Entry, isPending bool) {
	output := f.FindUnit(entry.Path, false)
	if f.isDiskFull.Load() || f.dirty.addDirectory(path.Dir(f.getLocalName(output))) != nil {
		return
	}
	if err := f.declareParents(ctx, output); err != nil && !errors.Is(err, fetch.ErrSuperseded) { // a pending file may have no parent yet
		return
	}
	f.isCleanedUp = false
	if output == entry.Path {
		f.mirror.Prefetch(ctx, entry, isPending)
		return
	}
	if f.prefetched[output] == nil {
		if len(f.prefetched) == maxOpenOutputs {
			return
		}
		staging, err := f.openStaging(output)
		if err != nil {
			return // the delivery reports it
		}
		f.prefetched[output] = &stagedOutput{treeDownload: staging}
	}
	staged := f.prefetched[output]
	if staged.usedAt = time.Now(); isPending {
		staged.prefetchExtents(ctx, entry, f.writerSites)
	} else {
		staged.startFile(ctx, f.catalog.newExNode(ctx, entry), f.writerSites, func(error) {})
	}
}

func (f *outputFollower) stopPrefetching(isSelected func(*stagedOutput) bool) {
	for output, staged := range f.prefetched {
		if isSelected(staged) {
			staged.finishTree(false)
			delete(f.prefetched, output)
		}
	}
}

// openStaging returns a download into the hidden directory of an output. The caller must call finishTree.
func (f *outputFollower) openStaging(output string) (*treeDownload, error) {
	f.tree.RecordName(f.getLocalName(output))
	tree, err := f.tree.OpenStaging(f.getLocalName(output))
	return &treeDownload{
		pipeline: f.pipeline, selection: f.selection, remoteRoot: output, results: newResultCollector(nil, nil),
		tree: tree, rootName: destination.RootName, pending: map[string]*pendingFile{},
	}, err
}

func (f *outputFollower) StartDelivery(ctx context.Context, delivery changefeed.Delivery) {
	switch wasOversized := f.oversized[delivery.Path]; {
	case f.reportIfMarked(delivery), wasOversized && !f.checkSpace(delivery): // no change announces the end of a file's mark
		f.feed.FinishDelivery(delivery, changefeed.ErrPostponed)
	case wasOversized || f.isDiskFull.Load():
		f.deliverAlone(ctx, delivery)
	default:
		f.isCleanedUp = false
		f.startOutput(ctx, delivery, func(err error) {
			if affectsEveryFile(err) {
				if f.finishedAt.Store(new(time.Now())); !f.isDiskFull.Swap(true) {
					f.reportDelay(delivery, err)
				}
				err = changefeed.ErrPostponed
			}
			f.finishDelivery(ctx, delivery, err)
		})
	}
}

// reportIfMarked reports whether an upload has marked a file as half-written. It says so once, unless that upload is still active.
func (f *outputFollower) reportIfMarked(delivery changefeed.Delivery) bool {
	marks := delivery.Tree.Unfinished
	if len(marks) == 0 {
		delete(f.isMarkReported, delivery.Path)
	} else if !f.isMarkReported[delivery.Path] && slices.ContainsFunc(marks, func(mark exnode.UnfinishedMark) bool { return mark.State != exnode.UploadActive }) {
		f.isMarkReported[delivery.Path] = true
		f.reportDelay(delivery, fmt.Errorf("it may be half-written, and is marked as unfinished by %v", marks))
	}
	return len(marks) > 0
}

// startOutput calls onFinish before f.jobs counts the output as finished.
func (f *outputFollower) startOutput(ctx context.Context, delivery changefeed.Delivery, onFinish func(error)) {
	isInUse, unlock := f.receiver.LockOutputs(f.getLocalName(delivery.Path))
	onResult := func(err error) {
		defer unlock()
		onFinish(err)
	}
	if isInUse { // a program that ends by deleting the previous version would delete this one instead
		onResult(changefeed.ErrPostponed)
		return
	}
	if err := cmp.Or(f.dirty.addDirectory(path.Dir(f.getLocalName(delivery.Path))), f.declareParents(ctx, delivery.Path)); err != nil {
		onResult(err)
		return
	}
	if delivery.Type != exnode.TypeDirectory {
		if f.wasOnlyMoved(delivery) {
			onResult(nil)
		} else {
			f.deliverFile(ctx, delivery.Entry, onResult)
		}
		return
	}
	prefetched, writerSites := f.prefetched[delivery.Path], f.writerSites
	delete(f.prefetched, delivery.Path)
	weight := min(max(delivery.Tree.Bytes, maxCompletionBytes/maxOpenOutputs), maxCompletionBytes/2)
	_ = f.completionBytes.Acquire(context.WithoutCancel(ctx), weight) // it fails only if its context ends
	f.jobs.Go(func() {
		defer f.completionBytes.Release(weight)
		if prefetched != nil {
			prefetched.finishTree(true)
		}
		err := f.deliverDirectory(ctx, delivery, writerSites)
		if affectsEveryFile(err) {
			err = errors.Join(err, f.tree.DiscardStaging(f.getLocalName(delivery.Path)))
		}
		onResult(err)
	})
}

func (f *outputFollower) reportDelay(delivery changefeed.Delivery, err error) {
	f.results.reportNotice(fmt.Sprintf("%q is not delivered yet: %v", delivery.Path, errorkind.Classify(err)))
}

func (f *outputFollower) wasOnlyMoved(delivery changefeed.Delivery) bool {
	return delivery.IsRepeated() && f.tree.HasEntry(f.getLocalName(delivery.Path))
}

func (f *outputFollower) finishDelivery(ctx context.Context, delivery changefeed.Delivery, err error) {
	switch code, name := connect.CodeOf(err), f.getLocalName(delivery.Path); {
	case err == nil:
		f.receiver.AcceptOutput(delivery, name)
		return
	case errors.Is(err, changefeed.ErrPostponed):
	case ctx.Err() != nil:
		err = ctx.Err()
	case errors.Is(err, syscall.EISDIR) && f.tree.MoveEntry(name, f.tree.FindNumberedName(name, delivery.Version)) == nil: // an earlier output had the name
	case errors.Is(err, fetch.ErrSuperseded) || code == connect.CodeAborted || code == connect.CodeNotFound: // the feed brings that change
	default:
		f.reportDelay(delivery, err)
	}
	f.feed.FinishDelivery(delivery, err)
}

func (f *outputFollower) deliverDirectory(ctx context.Context, delivery changefeed.Delivery, writerSites []exnode.Site) error {
	if f.wasOnlyMoved(delivery) {
		return nil
	}
	staging, err := f.openStaging(delivery.Path)
	if err != nil {
		return err
	}
	ctx, staging.abort = context.WithCancelCause(ctx)
	defer staging.abort(nil)
	manifest, err := f.stageDirectory(ctx, staging, delivery, writerSites)
	staging.finishTree(false)
	if err := cmp.Or(context.Cause(ctx), errors.Join(err, staging.results.toError())); err != nil {
		return err
	}
	return f.tree.PublishStaging(f.getLocalName(delivery.Path), manifest, delivery.Tree.Version)
}

// stageDirectory starts the download of what the local copy of an output lacks. It fails if the output is no longer that of delivery.
func (f *outputFollower) stageDirectory(ctx context.Context, staging *treeDownload, delivery changefeed.Delivery, writerSites []exnode.Site) (destination.Manifest, error) {
	manifest := destination.Manifest{}
	for node, err := range f.catalog.listTree(ctx, delivery.ResolvedPath, listing.Options{}, true) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		node.Path = listing.ReplaceRoot(node.Path, delivery.ResolvedPath, delivery.Path)
		switch name := staging.getLocalName(node.Path); {
		case !f.isSelected(node.File):
		case node.Unreadable:
			return nil, listing.NewUnreadableError(node.File)
		case node.Type != exnode.TypeFile:
			manifest[name] = true
			staging.addEntry(ctx, node)
		default:
			manifest[name] = true
			staging.tree.LinkFrom(f.tree, f.getLocalName(node.Path), name)
			staging.startFile(ctx, node, writerSites, func(err error) {
				if staging.results.addError(err); affectsEveryFile(err) {
					staging.abort(err)
				}
			})
		}
	}
	current, err := f.catalog.Stat(ctx, delivery.ResolvedPath, false)
	if err == nil && current.Tree.Version != delivery.Tree.Version {
		err = fetch.ErrSuperseded
	}
	return manifest, err
}

// MoveCopy follows only a move that keeps the bounds of outputs, so that a part of one never gets its name.
func (f *outputFollower) MoveCopy(move changefeed.Move) bool {
	sourceUnit, destinationUnit := f.FindUnit(move.Source, move.IsDirectory), f.FindUnit(move.Destination, move.IsDirectory)
	if sourceUnit+destinationUnit != "" && (sourceUnit != move.Source || destinationUnit != move.Destination) {
		return false
	}
	f.stopPrefetchingWithin(move.Source)
	sourceName, destinationName := f.getLocalName(move.Source), f.getLocalName(move.Destination)
	isInUse, unlock := f.receiver.LockOutputs(destinationName)
	defer unlock()
	if move.IsOutdated = move.IsOutdated || isInUse; !move.IsOutdated && sourceUnit == "" {
		f.receiver.RenameOutputs(sourceName, destinationName, f.isOutputName)
	}
	_, unlockSource := f.receiver.LockOutputs(sourceName)
	defer unlockSource()
	move.IsOutdated = !f.lastMove.beginMove(move.Revision) || move.IsOutdated
	return f.dirty.addMoved(sourceName, destinationName) == nil && f.mirror.MoveCopy(move)
}

// isOutputName reports whether an entry that is moved to localName is announced there.
func (f *outputFollower) isOutputName(localName string) bool {
	remotePath := path.Join(f.remoteRoot, localName)
	return f.FindUnit(remotePath, false)+f.FindUnit(remotePath, true) != ""
}

func (f *outputFollower) RetireCopy(remotePath string, version exnode.Version) error {
	f.stopPrefetchingWithin(remotePath)
	_, unlock := f.receiver.LockOutputs(f.getDirectoryName(remotePath))
	defer unlock()
	err := f.mirror.RetireCopy(remotePath, version)
	if err == nil {
		delete(f.isRetirementReported, remotePath)
	} else if !f.isRetirementReported[remotePath] {
		f.isRetirementReported[remotePath] = true
		f.results.reportNotice(fmt.Sprintf("%q is not delivered until the copy of its predecessor can be moved aside: %v", remotePath, err))
	}
	return err
}

func (f *outputFollower) stopPrefetchingWithin(tree string) {
	f.stopPrefetching(func(staged *stagedOutput) bool { return exnode.IsWithin(staged.remoteRoot, tree) })
}

func (f *outputFollower) DiscardUnit(output string) {
	delete(f.oversized, output)
	delete(f.shortages, output)
	delete(f.isMarkReported, output)
	f.stopPrefetchingWithin(output)
	if err := f.tree.DiscardStaging(f.getLocalName(output)); err != nil {
		f.results.reportNotice(fmt.Sprintf("The incomplete copy of %q stays on the disk: %v", output, err))
	}
}

func (f *outputFollower) ReportLoss(remotePath string, isApproximate bool) {
	f.results.reportNotice("Not delivered: " + describeLoss(remotePath, isApproximate))
}

func (f *outputFollower) ReportRestore() {
	f.results.reportNotice(fmt.Sprintf("A restore of the catalog has undone changes in %q, so its outputs are checked and announced again", f.remoteRoot))
}
