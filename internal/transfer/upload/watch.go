package upload

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

const (
	// defaultMinAge stands for [WatchOptions.MinAge] in an upload that has no watch.
	defaultMinAge = 30 * time.Second
	// defaultKeepLast leaves the checkpoint from which a job would restart.
	defaultKeepLast = 1

	// watchTimeout replaces the timeout of the waits for depots, sites and space.
	watchTimeout = 100 * 365 * 24 * time.Hour
	// reopenDelay is the wait before a watch opens its upload again after an outage.
	reopenDelay = time.Second
	// maxKeepNotices bounds the notices that name a kept file or series, for a tree in which each file has a pattern of its own.
	maxKeepNotices = 100
)

// WatchOptions make Put follow its sources.
type WatchOptions struct {
	// MinAge is how long an entry must stay unchanged before it is saved.
	MinAge time.Duration
	// UntilFile, if set, is a local path. Once it exists, Put saves the rest and returns. A nonzero integer in it fails the run.
	UntilFile string
	// ByAge takes each file as a finished output once it is saved.
	ByAge bool
	// KeepLast, if set, replaces defaultKeepLast.
	KeepLast *int
}

// isOutage reports whether a watch should open its upload again after err.
func isOutage(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}

// watch feeds a pipeline with the entries of a run as they become quiet. It outlasts the
// pipeline's session. Its paths are relative, and one goroutine owns all fields above mutex.
type watch struct {
	*pipeline // of the current session
	untilFile runStatus
	scanner   *localsource.Scanner
	outputs   *outputs.Tracker

	minAge     time.Duration
	hasScanned bool
	// earlierUploads has the time of the last request of each upload that was at the root before the watch; see getLastRequestTime.
	earlierUploads map[uint64]int64
	stoppedUploads map[uint64]bool // see hasStoppedDuringWatch
	// hasEarlierRenames means that an unfinished remote entry may have been renamed without a scan seeing it.
	hasEarlierRenames bool
	// hasChanged means that an output may have become finished or removable since the last check.
	hasChanged bool
	// finished has the marked outputs that were finished at that check.
	finished map[string]bool
	// formerFiles has every path in a subdirectory that a file has left.
	formerFiles map[string]bool
	rewrites    map[string]rewriteState // by output
	rotations   *outputs.Rotations
	// overwrittenOutputs has the outputs in which this watch replaces an only copy, until redeclareRemovedFiles.
	overwrittenOutputs map[string]bool
	// goneEmptiedOutputs has those of emptiedOutputs that have left their path, until that is used again.
	goneEmptiedOutputs map[string]localsource.DirectoryIdentity
	// goneIdentities has the identities of all that have left their path.
	goneIdentities map[localsource.DirectoryIdentity]bool
	// emptiedOutputs has the directory outputs whose files this watch has passed to the remove stage.
	emptiedOutputs   map[string]localsource.DirectoryIdentity
	emptyParts       emptyParts
	directorySources map[string]directorySource
	// heldOutputs has the IDs of the uploads for which each finished output is still open; see otherhosts.go.
	heldOutputs   map[string][]uint64
	heldCheckedAt time.Time
	// reopenedOutputs has the files that each output had when this watch found it whole and wrote to it; see reopened.go.
	reopenedOutputs map[string]map[string]exnode.ContentID
	participantIDs  map[string][]uint64 // by output, the other uploads that finish it with this one
	// openFiles has the file outputs that the catalog may have as unfinished; see fileoutputs.go.
	openFiles map[string]bool
	// removing has the outputs whose files have been passed to the remove stage, and are unchanged since.
	removing map[string]bool
	// These are the changes that the catalog has not been told of.
	undeclared      map[string]bool
	renames         []localsource.Rename
	keepNoticeCount int

	mutex    sync.Mutex // guards results
	results  []func()   // of the send and remove stages, for the goroutine that scans
	reported sync.Map   // the failures that the user has been told of
	sender   stage[queuedFile]
	// refusedSize is that of the last file that the sender was refused space for.
	refusedSize int64
	refusedAt   time.Time
	// isDraining makes the sender drop the files that it has not started.
	isDraining atomic.Bool
}

func newWatch(tree *localsource.Tree, options Options) *watch {
	w := &watch{untilFile: runStatus{untilFile: untilFile(options.Watch.UntilFile)}, formerFiles: map[string]bool{}, rewrites: map[string]rewriteState{}, undeclared: map[string]bool{}}
	w.heldOutputs, w.reopenedOutputs, w.openFiles = map[string][]uint64{}, map[string]map[string]exnode.ContentID{}, map[string]bool{}
	w.rotations, w.emptiedOutputs, w.emptyParts = outputs.NewRotations(options.Watch.MinAge), map[string]localsource.DirectoryIdentity{}, newEmptyParts()
	w.goneEmptiedOutputs, w.participantIDs = map[string]localsource.DirectoryIdentity{}, map[string][]uint64{}
	w.directorySources, w.stoppedUploads, w.overwrittenOutputs = map[string]directorySource{}, map[uint64]bool{}, map[string]bool{}
	w.minAge, w.goneIdentities = options.Watch.MinAge, map[localsource.DirectoryIdentity]bool{}
	w.scanner = tree.NewScanner(localsource.ScanOptions{MinAge: options.Watch.MinAge, OnChange: w.recordChange, OnGone: w.recordGone, OnError: w.reportOnce})
	rule := outputs.Options{MinAge: options.Watch.MinAge, ByAge: options.Watch.ByAge, KeepCount: *cmp.Or(options.Watch.KeepLast, new(defaultKeepLast))}
	if options.RemoveSource {
		rule.OnKeep = w.reportKept
	}
	w.outputs = outputs.NewTracker(rule)
	w.sender = stage[queuedFile]{processBatch: w.sendQueued, maxBatchSize: 1}
	return w
}

// followRun saves entries as they become quiet, until the run ends. A pass must then save the rest.
func (w *watch) followRun(p *pipeline) error {
	w.pipeline, w.removing, w.hasChanged, w.hasEarlierRenames = p, map[string]bool{}, true, p.wasUnfinished
	w.isDraining.Store(false)
	w.startRemover(w.retryKeptSource)
	err := w.followUntilEnd()
	if err != nil {
		w.cancel(err)
	}
	w.isDraining.Store(true)
	w.sender.waitUntilIdle()
	w.waitForStages()
	if w.applyResults(); err != nil {
		return err
	}
	// "echo $? > FILE" creates the file before it writes the status.
	if err := cmp.Or(wait.Sleep(w.ctx, localsource.ScanInterval), w.scanTree()); err != nil {
		return err
	}
	return w.repeatMovesOfEmptiedOutputs()
}

func (w *watch) followUntilEnd() error {
	if err := w.recordEarlierUploads(); err != nil {
		return err
	}
	// An upload that has been admitted stays when it is interrupted, so that followers do not take the run for complete.
	if err := w.session.Reserve(w.ctx, 0); err != nil {
		return err
	} else if err := w.openRootDirectory(); err != nil {
		return err
	}
	ticker := time.NewTicker(localsource.ScanInterval)
	defer ticker.Stop()
	for {
		if hasEnded, _ := w.untilFile.readStatus(); hasEnded { // finishRun reads the status again
			return nil
		}
		for _, runStep := range []func() error{w.scanTree, w.saveReadyFiles, w.finishOutputs, w.releaseHeldOutputs, w.declareEmptyParts, w.closeEmptyParts} {
			if err := runStep(); err != nil {
				return err
			}
		}
		select {
		case <-ticker.C:
		case <-w.session.Done():
			return w.session.Err()
		}
	}
}

// recheckDeclared finds the declared files that have vanished since the scans last checked them.
func (w *watch) recheckDeclared() {
	for _, relativePath := range w.scanner.ListAllWaiting() {
		w.scanner.Recheck(relativePath)
	}
	for directory := range w.marked {
		if directory != "" && outputs.FindDirectoryOutput(directory) == directory {
			w.scanner.Recheck(directory)
		}
	}
}

// setLastExpectations leaves the outputs open that only the success of the run can finish. After a failure, that must be a run that has their sources.
func (w *watch) setLastExpectations(d *declarations, hasRunFailed, hasOtherHosts bool) {
	d.openDirectories()
	for _, directory := range d.ordered {
		output := outputs.FindDirectoryOutput(directory.relativePath)
		if isFinished := w.outputs.IsFinished(output); isFinished && !hasOtherHosts {
			directory.Expectation = pb.Expectation_EXPECTATION_CLOSED
		} else if !isFinished && hasRunFailed && (directory.hasWork || d.marked[directory.relativePath]) {
			directory.expectMore(w.options.Watch.ByAge)
			// The output may have no file yet.
			directory.HasUnknownNames = directory.HasUnknownNames || output != "" && output == directory.relativePath && !w.options.Watch.ByAge
		}
	}
}

// collectChanges makes no request, so it may run while the watch waits for the catalog.
func (w *watch) collectChanges() {
	w.applyResults()
	for _, rename := range w.scanner.Scan() {
		if rename.ObsoleteInode == 0 && !strings.HasPrefix(rename.NewPath, rename.OldPath+".") { // "plt1.old" may be half written
			w.outputs.RecordFinished(rename.NewPath)
		}
		maps.DeleteFunc(w.goneEmptiedOutputs, func(output string, _ localsource.DirectoryIdentity) bool {
			return exnode.IsWithin(output, rename.OldPath)
		})
		delete(w.openOutputs, rename.OldPath)
		delete(w.openOutputs, rename.NewPath)
		w.renames = append(w.renames, rename)
	}
	w.rotations.FinishScan()
	w.hasScanned = true
}

func (w *watch) repeatRenames() error {
	for ; len(w.renames) > 0; w.renames = w.renames[1:] {
		if err := w.repeatRename(w.renames[0], false); err != nil {
			return err
		}
	}
	return nil
}

// scanTree looks for changes, and tells the catalog of what is gone or renamed.
func (w *watch) scanTree() error {
	w.collectChanges()
	w.onIdle = w.collectChanges // a temporary name that no scan sees is a missed rename
	defer func() { w.onIdle = nil }()
	for _, runStep := range []func() error{w.repeatRenames, w.resolveLeftovers, w.repeatRenames} {
		if err := runStep(); err != nil {
			return err
		}
	}
	for _, relativePath := range slices.Backward(w.vanishedDirectories) {
		if output := outputs.FindDirectoryOutput(relativePath); output == "" || output == relativePath || !w.marked[output] { // otherwise it is closed with its output
			delete(w.marked, relativePath)
		}
	}
	return w.withdrawVanished(time.Now().Add(-withdrawalDelay))
}

func (w *watch) recordChange(entry *localsource.Entry, isNew bool) {
	w.hasChanged = true
	directoryOutput := outputs.FindDirectoryOutput(localsource.GetParent(entry.RelativePath))
	delete(w.goneEmptiedOutputs, directoryOutput)
	if directoryOutput != "" && w.marked[directoryOutput] {
		w.undeclared[entry.RelativePath] = true
		w.recordOutputWrite(directoryOutput)
	}
	if isNew && directoryOutput != "" {
		directoryPath, name := path.Split(entry.RelativePath)
		w.rotations.RecordCreation(directoryPath+getFinalName(name), entry.ModTime())
	}
	if directoryOutput == "" && !w.options.RemoveSource && !outputs.IsFileOutput(entry.RelativePath) {
		return // nothing depends on whether the file is finished
	}
	change := outputs.Change{RelativePath: entry.RelativePath, Time: entry.ChangeTime(), IsNew: isNew, IsInherited: !w.hasScanned}
	if change.IsInherited { // a copy or a chmod has kept the order of the modification times
		change.Time = entry.ModTime()
	}
	if w.outputs.RecordChange(change) == "" && isNew && w.options.RemoveSource && !w.options.Watch.ByAge {
		w.reportKept(entry.RelativePath, "it until the run ends, because it is not a numbered output")
	}
	if isNew {
		w.recordOwnFile(entry.RelativePath)
	}
}

func (w *watch) recordGone(relativePath string, identity fingerprint.Identity, isDirectory bool) {
	w.hasChanged = true
	delete(w.removing, relativePath)
	delete(w.openFiles, relativePath)
	if isDirectory {
		output := outputs.FindDirectoryOutput(relativePath)
		if identity, isEmptied := w.emptiedOutputs[output]; isEmptied {
			w.goneEmptiedOutputs[output], w.goneIdentities[identity] = identity, identity.IsUnique()
		}
		delete(w.emptiedOutputs, output)
		if w.marked[relativePath] && relativePath != "" {
			w.vanishedDirectories = append(w.vanishedDirectories, relativePath)
		}
		return
	}
	w.outputs.RecordRemoval(relativePath)
	parentPath := localsource.GetParent(relativePath)
	if parentPath != "" {
		w.formerFiles[relativePath] = true
	}
	if output := outputs.FindDirectoryOutput(parentPath); output != "" && !temporarySuffixPattern.MatchString(path.Base(relativePath)) {
		w.rewrites[output] = rewriteState{wasFinished: w.rewrites[output].wasFinished, hasDeletion: true}
		w.rotations.RecordRemoval(relativePath, time.Unix(0, identity.ModificationTime))
	}
	if directory := cmp.Or(outputs.FindDirectoryOutput(parentPath), parentPath); w.marked[directory] {
		w.vanished[relativePath] = vanishedFile{identity: identity, wasFinished: w.finished[directory], noticedAt: time.Now()}
		w.getOpenOutput(directory).lastDeletionAt = time.Now()
	}
}

// addResult has the goroutine that scans call apply.
func (w *watch) addResult(apply func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.results = append(w.results, apply)
}

func (w *watch) applyResults() {
	w.mutex.Lock()
	results := w.results
	w.results = nil
	w.mutex.Unlock()
	for _, apply := range results {
		apply()
	}
}

func (w *watch) reportKept(relativePattern, reason string) {
	message := fmt.Sprintf("%s: keeping %s", cmp.Or(relativePattern, w.ownName), reason)
	if _, isReported := w.reported.Load(message); !isReported && w.keepNoticeCount < maxKeepNotices {
		w.reported.Store(message, nil)
		w.keepNoticeCount++
		w.sendNotice(message)
	}
}

// markReported reports whether subject is new.
func (w *watch) markReported(subject string) bool {
	_, isReported := w.reported.LoadOrStore(subject, nil)
	return !isReported
}

func (w *watch) reportOnce(err error) {
	if w.markReported(err.Error()) && w.session.Err() == nil {
		w.sendNotice(fmt.Sprintf("%v; trying again later", err))
	}
}
