package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// put is the state of one Put that outlasts its sessions.
type put struct {
	tree   *localsource.Tree
	upload session.Options
	// ownName is the name that the source has inside a directory. It is empty for a directory's contents.
	ownName  string
	watch    *watch // nil without Options.Watch
	removals removalLog
	notices  sync.Map // the subjects of sendNoticeOnce

	// marked has the directories that have a mark and are not known to be closed.
	marked map[string]bool
	// vanished has the relative paths of the declared entries that a pass did not find again.
	vanished []string
	// isCatalogRebuilt means that a restore or recovery has ended a session, and that declareLostFiles has not run since.
	isCatalogRebuilt, hasLostFiles bool
	hasHadSession                  bool

	outputs   *outputTable
	isPartial bool
	keepCount int
	// timeout is that of the cluster, which a watch replaces for all waits but that for other parts.
	timeout time.Duration
	// clockOffset is by how much the clock of the source's file system is ahead of this host's.
	clockOffset time.Duration
	// remainders has the relative paths of the directories that a killed Put was deleting.
	remainders []string

	// These are for a source that is one of several parts. The keys of the first two are the names of outputs.
	sealedPaths, failedOutputs map[string]string
	// awaitedNames has the outputs that another part has sealed, and this one has not.
	awaitedNames map[string]bool
	history      partHistory
}

// pipeline is one session of a Put. Every entry passes the same stages, whether it is new, resumed, appended to or watched:
//
//	scan     a walk (pass.go) or a watch (watch.go) finds a version of a local entry
//	compare  the catalog and the depots say what they have of it (compare.go)
//	declare  the catalog learns that it is missing, and marks its directory (declare.go)
//	send     the bytes that are missing are stored, and the file is committed (send.go)
//	publish  an output whose signal is given, and whose files are all staged, gets its name (signals.go, publish.go)
//	remove   the source goes, after another comparison and on a receipt (remove.go)
type pipeline struct {
	*put
	*operation
	resumed map[string]resumedFile // by remote path; only the goroutine that sends uses it
	remover stage[removal]
	// firstWalk, if set, has all entries of the tree, from before the session was opened.
	firstWalk []*localsource.Entry
	passCount int // in the last call of runPasses
	// hasFinishedRun means that the catalog has been told of the success.
	hasFinishedRun bool

	// share is Options.Shard, until the passes in which the last shard compares the whole source.
	share       shard.Shard
	shardStatus *pb.ShardStatus // nil until the share is saved
	sentPieces  sync.Map        // of sentPiece, by remote path
	skipsShare  bool            // see listSavedShares
}

// Put saves local files and trees. It sends only what the destination lacks, and continues an
// interrupted Put of the same sources. The Result is meaningful with an error too.
func (e *Engine) Put(ctx context.Context, localPaths []string, destination Destination, options Options) (Result, error) {
	if len(localPaths) == 0 {
		return Result{}, newInvalidArgumentError("there is no local path to save")
	} else if err := options.validate(); err != nil {
		return Result{}, err
	}
	wereRemainders := e.removeArgumentRemainders(ctx, localPaths, destination, options)
	state, err := newPut(localPaths, destination, options)
	if localsource.IsAbsent(err) && (wereRemainders || e.isShardRemoved(ctx, localPaths, destination, options)) {
		(&reporter{options: options}).sendNotice(strings.Join(localPaths, ", ") + " has been saved and removed already")
		return Result{}, nil
	} else if err != nil {
		return Result{}, err
	}
	state.timeout = e.cluster.Timeout
	if state.watch != nil && state.outputs.hasParts {
		listingCtx, stopListing := context.WithCancel(ctx)
		defer stopListing()
		go state.history.listDuringStalls(listingCtx, state.tree, state.outputs.outputRules)
	}
	var earlier Result // of the sessions that have failed
	for isWaiting := false; ; isWaiting = true {
		p := &pipeline{put: state, operation: e.newOperation(ctx, options), share: options.Shard}
		result, err := p.runSession(e, destination)
		if p.session != nil { // a symbolic link in the destination may change before the next session
			destination, state.hasHadSession = Destination{Path: p.root}, true
		}
		if err == nil && !p.skipsShare {
			err = state.tree.CheckMatches()
		}
		result.TransferredBytes += earlier.TransferredBytes
		result.RepeatedBytes += earlier.RepeatedBytes
		if !p.needsNextSession(ctx, err) {
			return result, errors.Join(err, state.removals.getError())
		}
		p.prepareNextSession(err)
		if earlier = result; p.session != nil || !isWaiting {
			p.reportWait(err)
		} else if errorkind.AwaitsModeConfirmation(err) {
			p.sendNoticeOnce(errorkind.UnconfirmedModesMessage, "waiting: "+errorkind.Classify(err).Error())
		}
		if wait.Sleep(ctx, reopenDelay) != nil {
			return result, context.Cause(ctx)
		}
	}
}

// needsNextSession takes the error that has ended this one. Any of its requests may be the first to learn of a restore or recovery.
func (p *pipeline) needsNextSession(ctx context.Context, err error) bool {
	if errors.Is(err, session.ErrExpired) || errorkind.IsCatalogRebuilt(err) {
		return true
	} else if p.watch == nil || transport.IsPermanentRefusal(err) {
		return false
	}
	return isOutage(err) || p.hasHadSession && errorkind.AwaitsModeConfirmation(err) || p.hasEndedBelowRoot(ctx, err)
}

// prepareNextSession takes the error that has ended this one.
func (p *pipeline) prepareNextSession(err error) {
	p.isCatalogRebuilt = p.isCatalogRebuilt || errorkind.IsCatalogRebuilt(err)
	if run := p.upload.Run; run != nil && errorkind.IsCatalogRebuilt(err) {
		run.AttemptRevision = 0
		p.history.recordGap() // the catalog may have lost the seals of removed sources
	} else if run != nil && p.session != nil {
		run.AttemptRevision = p.session.GetRunStatus().GetAttemptRevision()
	}
}

// hasEndedBelowRoot reports whether err is the end of the upload by a removal, move or abort that has left its root, with its mark.
func (p *pipeline) hasEndedBelowRoot(ctx context.Context, err error) bool {
	if p.session == nil || connect.CodeOf(err) != connect.CodeAborted || errors.Is(err, errStillUnfinished) ||
		errors.Is(err, session.ErrContested) {
		return false
	} else if errors.Is(err, errDisplaced) {
		return true
	}
	root, err := p.reader.Stat(ctx, p.root, false)
	return err == nil && slices.ContainsFunc(root.Tree.GetDirectMarks(), func(mark exnode.UnfinishedMark) bool {
		return mark.Upload == p.session.GetUploadID() && mark.State == exnode.UploadEnded
	})
}

func newPut(localPaths []string, destination Destination, options Options) (_ *put, err error) {
	if options.RemoveSource && !options.DryRun {
		if err := localsource.RestoreInterruptedRemovals(localPaths); err != nil {
			return nil, err
		}
	}
	state := &put{
		marked: map[string]bool{}, isPartial: options.Partial, keepCount: defaultKeepLast,
		sealedPaths: map[string]string{}, failedOutputs: map[string]string{}, awaitedNames: map[string]bool{},
		history: partHistory{unsealed: map[string]groupKey{}, directories: map[string]bool{}},
	}
	startTime, needsDirectory := time.Now(), options.Partial || options.PartCount > 0
	openTree := localsource.OpenTree
	if (needsDirectory || len(options.Outputs) > 0) && destination.IsDirectory && !options.Atomic { // a lone file goes below the root
		openTree = localsource.OpenContents
	}
	if state.tree, err = openTree(localPaths, options.Include, options.Exclude); err != nil {
		return nil, err
	} else if needsDirectory && !state.tree.IsDirectory() {
		return nil, newInvalidArgumentError("a part or a partial upload needs a directory, but %s is a file and %q does not end in a slash",
			localPaths[0], destination.Path)
	} else if options.Atomic && len(localPaths) > 1 {
		return nil, newInvalidArgumentError("an atomic upload has %d sources, expected 1", len(localPaths))
	} else if err := state.declareOutputs(options); err != nil {
		return nil, err
	} else if len(localPaths) == 1 && state.tree.HasRootEntry() {
		state.ownName = localsource.GetOwnName(localPaths[0])
	}
	if options.RemoveSource {
		state.remainders = state.tree.PrepareRemovals()
	}
	state.upload = session.Options{Source: identifySources(localPaths, options), Kind: getUploadKind(state.tree.IsDirectory())}
	if options.hasPatterns() || len(localPaths) > 1 || !state.tree.HasRootEntry() {
		selection := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", options.Include, options.Exclude, state.tree.ListSourceNames()))
		state.upload.Selection = selection[:]
	}
	if options.Shard.IsDivided() { // any host may repeat a shard, wherever it mounts the source
		source := sha256.Sum256(fmt.Appendf(nil, "shard %v %x %t", options.Shard, state.upload.Selection, options.Watch != nil))
		state.upload.Source, state.upload.Shard = source[:], &pb.Shard{Index: uint32(options.Shard.Index), Count: uint32(options.Shard.Count)}
		state.upload.Shard.SourceId = identifySourcesOn("", localPaths, options)
	}
	if options.Watch != nil {
		state.watch, state.keepCount = newWatch(state.tree, *options.Watch), *cmp.Or(options.Watch.KeepLast, &state.keepCount)
		startTime = cmp.Or(options.Watch.StartTime, startTime)
	}
	if state.tree.IsDirectory() {
		state.upload.Run = newRunRequest(options, startTime)
	}
	if state.upload.Run != nil && !options.DryRun {
		state.clockOffset = state.tree.MeasureClockOffset()
	}
	return state, nil
}

// declareOutputs sets p.outputs.
func (p *put) declareOutputs(options Options) error {
	rules, err := parseOutputRules(options.Outputs, p.tree.ListRootPaths())
	watch := *cmp.Or(options.Watch, &WatchOptions{MinAge: defaultMinAge})
	rules.byAge, rules.hasNamedSources = watch.ByAge, !p.tree.HasRootEntry()
	if p.outputs = newOutputTable(rules, watch.MinAge); options.Atomic && p.tree.IsDirectory() {
		p.outputs.addOutput("", "", endRule, "")
	}
	p.outputs.hasParts = options.PartCount > 1
	return err
}

// identifySources returns the value by which a repeated Put finds its interrupted upload. It need
// not be exact: every resumed extent is compared with the local data.
func identifySources(localPaths []string, options Options) []byte {
	hostname, _ := os.Hostname()
	return identifySourcesOn(hostname, localPaths, options)
}

func identifySourcesOn(hostname string, localPaths []string, options Options) []byte {
	names := []string{hostname}
	for _, localPath := range localPaths {
		absolutePath, _ := filepath.Abs(localPath)
		names = append(names, absolutePath)
	}
	if options.PartCount > 0 {
		names = append(names, fmt.Sprint("part ", options.Part))
	}
	if names = append(names, options.Include...); len(options.Exclude) > 0 {
		names = slices.Concat(names, []string{""}, options.Exclude)
	}
	sum := sha256.Sum256([]byte(strings.Join(names, "\x00")))
	return sum[:]
}

func (p *pipeline) runSession(e *Engine, destination Destination) (Result, error) {
	defer p.cancel(nil)
	if err := p.openRoot(e, destination); err != nil {
		return Result{}, err
	} else if p.options.DryRun {
		return p.reportPlan()
	}
	defer p.startDuplicateCheck()()
	p.leavesRootOpen = p.options.Partial
	return p.run(func() error {
		p.updateAttempt()
		for _, runStep := range []func() error{p.resumePendingFiles, p.resendRestoredOutputs, p.declareLostFiles, p.removeRemainders} {
			if err := runStep(); err != nil {
				return err
			}
		}
		if p.watch != nil {
			if err := p.watch.followRun(p); err != nil {
				return err
			}
		}
		if p.isSharded() {
			return p.saveShare()
		} else if err := p.resendSealedOutputs(); err != nil {
			return err
		}
		return p.saveTree()
	})
}

// openRoot sets the root, and opens the session unless this is a dry run. Most roots are new and have no symbolic
// link in their path. The catalog checks that when it opens the upload, so the lookup is waited for only otherwise.
func (p *pipeline) openRoot(e *Engine, destination Destination) error {
	var isKnownToBeUsed atomic.Bool
	getRoot := sync.OnceValues(func() (exnode.File, error) {
		root, err := e.resolveRoot(p.ctx, destination, p.ownName, p.tree.IsDirectory(), p.options)
		isKnownToBeUsed.Store(err != nil || root.Type != "")
		return root, err
	})
	go getRoot() //nolint:errcheck // the call below gets the same result
	p.modes = &p.tree.DirectoryModes
	mayBeNew := func() bool {
		return p.watch == nil && p.upload.Run == nil && len(p.removals.files) == 0 && !p.options.DryRun && p.options.IfVersion == nil &&
			!isKnownToBeUsed.Load() && p.ctx.Err() == nil
	}
	if p.root = destination.getRoot(p.ownName); p.watch != nil {
		p.cluster.Timeout = watchTimeout
	} else if byteCount := p.measureTree(mayBeNew); mayBeNew() {
		optimistic := p.upload
		optimistic.RequiresNewRoot, optimistic.ExpectedBytes = true, byteCount
		p.setRoot(exnode.File{Path: p.root})
		if err := p.openSession(optimistic); err == nil || connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
	}
	root, err := getRoot()
	if p.setRoot(root); err != nil || p.options.DryRun {
		return err
	} else if err := p.checkEarlierSessions(); err != nil {
		return err
	}
	savedShares, err := p.listSavedShares()
	if p.upload.Run != nil {
		p.upload.Run.SendTimeUnixNanos = time.Now().UnixNano()
	}
	if err != nil {
		return err
	} else if err := p.openSession(p.upload); err != nil {
		return err
	}
	if p.skipsShare = slices.Contains(savedShares, p.session.GetUploadID()); p.skipsShare {
		p.remainders = nil
	}
	if !p.hasHadSession {
		p.reportTakeover(root)
	}
	return nil
}

// measureTree sets p.firstWalk and returns the bytes of the share, unless the walk meets an error or isNeeded becomes false.
func (p *pipeline) measureTree(isNeeded func() bool) (byteCount int64) {
	var entries []*localsource.Entry
	for entry, err := range p.tree.Entries() {
		if err != nil || !isNeeded() {
			return 0
		}
		piece, _ := p.findPiece(task{Entry: entry})
		entries, byteCount = append(entries, entry), byteCount+piece.GetLength()
	}
	p.firstWalk = entries
	return byteCount
}

func (p *pipeline) sendNoticeOnce(subject, message string) {
	if _, isSent := p.notices.LoadOrStore(subject, nil); !isSent {
		p.sendNotice(message)
	}
}
