package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// incompleteOutputPattern matches a name up to a component that the catalog gives to what is left of an output that was never completed.
var incompleteOutputPattern = regexp.MustCompile(`(?s)^(.*?/)?\.[^/]+\.~incomplete(-\d+)?~(/|$)`)

// keptVersionPattern matches the name that the catalog gives to a replaced version which it keeps.
var keptVersionPattern = regexp.MustCompile(`(^|/)\.[^/]*\.~\d+~$`)

// outputFollower is the consumer of a subscription.
type outputFollower struct {
	mirror
	spaceState
	receiver     OutputReceiver
	dirty        *dirtyDirectories
	lastMove     *lastMoveFile
	getDiskSpace diskSpaceFunc
	// isRetirementReported has the remote paths whose copies could not be retired at the last attempt.
	isRetirementReported map[string]bool
	isMarkReported       map[string]bool // by remote path
	// isRootModeFinal means that restrictRootMode has nothing left to do.
	isRootModeFinal bool
	rootResolvedAt  time.Time
	// lastIncompleteName keeps the files of one such output from repeating its notice.
	lastIncompleteName atomic.Value
}

// OutputReceiver is told where the outputs of [Engine.FollowOutputs] are.
type OutputReceiver interface {
	// AcceptOutputs is called concurrently, and must finish the delivery, which has brought localNames.
	AcceptOutputs(delivery changefeed.Delivery, localNames []string)
	// RenameOutputs follows the move of entries at or below name to newName. It returns the number of moved outputs that are still needed whole.
	RenameOutputs(name, newName string) int
	// LockOutputs keeps the receiver from starting to use an output at or below localName until unlock. isInUse means that it uses one already.
	LockOutputs(localName string) (isInUse bool, unlock func())
}

// FollowOutputs delivers the outputs of a feed of remoteRoot into localDirectory, until ctx ends.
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
			spaceState:     spaceState{oversized: map[string]bool{}, shortages: map[string]shortage{}},
			isMarkReported: map[string]bool{},
		}
		f.mirror = newMirror(f, t, feed, path.Join(localDirectory, StateDirectoryName, "delivered"), reportError)
		f.isMatch = f.isAnnounced
		f.onRetired = func(name, formerName string) bool {
			reportError(dirty.addMoved(name, formerName, func(_, newName string) bool { return t.tree.HasEntry(newName) }))
			return receiver.RenameOutputs(name, formerName) == 0
		}
		t.owner = fmt.Sprintf("%q %q %q", remoteRoot, slices.Sorted(slices.Values(options.Include)), slices.Sorted(slices.Values(options.Exclude)))
		t.discardsPartial = affectsEveryFile
		defer f.suspendPrefetches()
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
		startedAt := time.Now()
		status, err := f.pollChanges(ctx, changefeed.MaxPollWait)
		if err == nil {
			if f.followRootLink(ctx); f.options.Shard.IsDivided() {
				f.feed.RestoreSkipRecords()
			}
			if status.ActiveUploads+status.InterruptedUploads == 0 { // no upload is left that could save the others
				f.discardPrefetches(func(unit string, _ time.Time) bool { return !f.feed.IsInBacklog(unit) })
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

// followRootLink leaves a failed lookup to its next call.
func (f *outputFollower) followRootLink(ctx context.Context) {
	if time.Since(f.rootResolvedAt) < changefeed.MaxPollWait {
		return
	}
	f.rootResolvedAt = time.Now()
	if target := f.feed.FollowRootLink(ctx); target != "" {
		f.discardPrefetches(func(string, time.Time) bool { return true })
		f.results.reportNotice(fmt.Sprintf("%q now leads to %q, which is delivered instead", f.remoteRoot, target))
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
		keptNames[path.Dir(name)] = append(keptNames[path.Dir(name)], path.Base(name), path.Base(f.getDirectoryName(output)))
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
	if isDirectory && (!hasIncludes || remotePath == f.remoteRoot) || !f.IsSelected(remotePath, isDirectory) {
		return ""
	}
	for hasIncludes && len(path.Dir(remotePath)) > len(f.remoteRoot) && f.IsSelected(path.Dir(remotePath), true) {
		remotePath = path.Dir(remotePath)
	}
	return remotePath
}

// isAnnounced reports whether an entry of a directory unit is an output: what an include matches, or without includes the unit itself.
// The root is never one, so the files in it are.
func (f *outputFollower) isAnnounced(unit string, file exnode.File) bool {
	if len(f.options.Include) == 0 && unit != f.remoteRoot {
		return file.Path == unit
	}
	return f.FindUnit(file.Path, file.Type == exnode.TypeDirectory) == file.Path
}

func (*outputFollower) FollowsAttributes() bool { return false }

func (f *outputFollower) AddDirectory(ctx context.Context, entry listing.Entry) {
	if name := f.getLocalName(entry.Path); entry.Path != f.remoteRoot && f.prepareDestination(entry.File) {
		// If these fail, so does the delivery of each output in the directory.
		if f.requiresFile(entry.File) && f.tree.HasRegularFile(name) { // the copy of a removed file, or the user's
			if numberedName := f.tree.FindNumberedName(name, entry.LinkRevision); f.tree.MoveEntry(name, numberedName) == nil {
				f.onRetired(name, numberedName)
				f.reportRetiredCopy(numberedName)
			}
		}
		_ = f.tree.DeclareDirectory(name, f.catalog.newExNode(ctx, entry).Attributes)
	}
}

func (f *outputFollower) Prefetch(ctx context.Context, offer changefeed.Offer) {
	if !f.options.Shard.Owns(offer.Unit) || f.isDiskFull.Load() || f.dirty.addDirectory(path.Dir(f.getLocalName(offer.Unit))) != nil {
		return
	}
	// A pending file may have no parent yet.
	if err := f.declareParents(ctx, offer.Unit); err == nil || errors.Is(err, fetch.ErrContentReplaced) {
		f.isCleanedUp = false
		f.mirror.Prefetch(ctx, offer)
	}
}

func (f *outputFollower) StartDelivery(ctx context.Context, delivery changefeed.Delivery) {
	switch wasOversized := f.oversized[delivery.Path]; {
	case !f.options.Shard.Owns(delivery.Path):
		f.feed.SkipDelivery(delivery)
	case f.reportIfMarked(delivery), wasOversized && !f.checkSpace(ctx, delivery): // no change announces the end of a file's mark
		f.feed.FinishDelivery(delivery, changefeed.ErrPostponed)
	case wasOversized || f.isDiskFull.Load():
		f.deliverAlone(ctx, delivery)
	default:
		f.isCleanedUp = false
		f.startOutput(ctx, delivery, func(result deliveryResult) {
			if affectsEveryFile(result.err) {
				if f.finishedAt.Store(new(time.Now())); !f.isDiskFull.Swap(true) {
					f.reportDelay(delivery, result.err)
				}
				result.err = changefeed.ErrPostponed
			}
			f.finishDelivery(ctx, delivery, result)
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
func (f *outputFollower) startOutput(ctx context.Context, delivery changefeed.Delivery, onFinish func(deliveryResult)) {
	name := f.getLocalName(delivery.Path)
	if delivery.Type == exnode.TypeDirectory {
		name = f.getDirectoryName(delivery.Path)
	}
	isInUse, unlock := f.receiver.LockOutputs(name)
	onResult := func(result deliveryResult) {
		defer unlock()
		onFinish(result)
	}
	if isInUse { // a program that ends by deleting the previous version would delete this one instead
		onResult(deliveryResult{err: changefeed.ErrPostponed})
	} else if err := cmp.Or(f.dirty.addDirectory(path.Dir(name)), f.declareParents(ctx, delivery.Path)); err != nil {
		onResult(deliveryResult{err: err})
	} else {
		f.startUnit(ctx, delivery, onResult)
	}
}

func (f *outputFollower) reportDelay(delivery changefeed.Delivery, err error) {
	f.results.reportNotice(fmt.Sprintf("%q is not delivered yet: %v", delivery.Path, errorkind.Classify(err)))
}

// listNewNames returns the local names to announce. Of an output that was delivered before, that is only a copy that has a new name.
func (f *outputFollower) listNewNames(delivery changefeed.Delivery, result deliveryResult) (names []string) {
	if result.isRepeated && delivery.LinkRevision == delivery.Previous.LinkRevision || !result.isRepeated && delivery.IsIncomplete {
		return nil
	} else if delivery.Type != exnode.TypeDirectory {
		result.matches = []string{delivery.Path}
	}
	for _, match := range result.matches {
		name := f.getLocalName(match)
		switch incompleteName := incompleteOutputPattern.FindString(name); {
		case result.isRepeated && !f.tree.HasEntry(name):
		case incompleteName == "":
			names = append(names, name)
		case f.lastIncompleteName.Swap(incompleteName) != incompleteName:
			f.results.reportNotice(fmt.Sprintf("%q was never completed, so it is delivered but not announced", path.Clean(incompleteName)))
		}
	}
	return names
}

func (f *outputFollower) finishDelivery(ctx context.Context, delivery changefeed.Delivery, result deliveryResult) {
	err := result.err
	switch name := f.getLocalName(delivery.Path); {
	case err == nil:
		f.receiver.AcceptOutputs(delivery, f.listNewNames(delivery, result))
		return
	case errors.Is(err, changefeed.ErrPostponed):
	case ctx.Err() != nil:
		err = ctx.Err()
	case errors.Is(err, syscall.EISDIR) && f.tree.MoveEntry(name, f.tree.FindNumberedName(name, delivery.Version)) == nil: // an earlier output had the name
	case isObsolete(err):
	default:
		f.reportDelay(delivery, err)
	}
	f.feed.FinishDelivery(delivery, err)
}

// MoveCopy follows only a move that keeps the bounds of outputs, so that a part of one never gets its name.
// A replaced version that the cluster keeps is no new output, so its copy stays for the successor to replace.
func (f *outputFollower) MoveCopy(move changefeed.Move) bool {
	if move.IsReplacement {
		return true
	}
	sourceUnit, destinationUnit := f.FindUnit(move.Source, move.IsDirectory), f.FindUnit(move.Destination, move.IsDirectory)
	if sourceUnit+destinationUnit != "" && (sourceUnit != move.Source || destinationUnit != move.Destination) {
		return false
	}
	sourceName, destinationName := f.getLocalName(move.Source), f.getLocalName(move.Destination)
	if keptVersionPattern.MatchString(sourceName) && !f.tree.HasEntry(sourceName) { // its record has only kept it from being delivered
		return false
	}
	isInUse, unlock := f.receiver.LockOutputs(destinationName)
	defer unlock()
	_, unlockSource := f.receiver.LockOutputs(sourceName)
	defer unlockSource()
	move.IsOutdated = !f.lastMove.beginMove(move.Revision) || move.IsOutdated || isInUse
	isMoved := f.dirty.addMoved(sourceName, destinationName, func(name, _ string) bool { return f.tree.HasEntry(name) }) == nil && f.mirror.MoveCopy(move)
	if isMoved && !incompleteOutputPattern.MatchString(destinationName) {
		f.receiver.RenameOutputs(sourceName, destinationName)
	}
	return isMoved
}

func (f *outputFollower) RetireCopy(remotePath string, version exnode.Version) error {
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

// WasDeleted is false once an interrupted retirement may have taken the copy.
func (f *outputFollower) WasDeleted(unit, directory string, version exnode.Version) bool {
	return !f.tree.HasEntry(f.getLocalName(unit)) && !f.tree.HasEntry(destination.FormatRetiredName(f.getDirectoryName(directory), version))
}

func (f *outputFollower) DiscardUnit(output string) {
	delete(f.oversized, output)
	delete(f.shortages, output)
	delete(f.isMarkReported, output)
	f.mirror.DiscardUnit(output)
}

func (f *outputFollower) ReportLoss(remotePath string, isApproximate bool) {
	f.results.reportNotice("Not delivered: " + describeLoss(remotePath, isApproximate))
}

func (f *outputFollower) ReportRestore() {
	f.results.reportNotice(fmt.Sprintf("A restore of the catalog has undone changes in %q, so its outputs are checked again", f.remoteRoot))
}
