package upload

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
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
)

// WatchOptions make Put follow its sources.
type WatchOptions = transferapi.WatchOptions

// isOutage reports whether a watch should open its upload again after err.
func isOutage(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}

// watch feeds a pipeline with the entries of a run as they become quiet or complete. It outlasts the
// pipeline's session. One goroutine owns all fields above mutex.
type watch struct {
	*pipeline // of the current session
	untilFile untilFile
	scanner   *localsource.Scanner
	scanCount int
	// signaled has the outputs whose marker or temporary name has changed in this scan, which may have missed their own change.
	signaled []string
	hints    *outputHints // nil once there is an output
	names    unsavedNames

	// byState has the outputs for which something remains to be done. A published one leaves it for the remove stage, if any.
	byState                        [outputPublished + 1]map[*output]bool
	hasNewPublication, isContested bool
	partsUpdatedAt                 time.Time
	// isSending has the remote paths of the files in the send stage, and sendCounts their number by the name of their output.
	isSending  map[string]bool
	sendCounts map[string]int
	// isSealing has the names of the outputs in the publish stage, whose staged files must not change.
	isSealing map[string]bool

	mutex     sync.Mutex // guards results
	results   []func()   // of the later stages, for the goroutine that scans
	sender    stage[queuedFile]
	publisher stage[*candidate]
	// refusedSize is that of the last file that the sender was refused space for.
	refusedSize int64
	refusedAt   time.Time
	// isDraining makes the sender drop the files that it has not started.
	isDraining atomic.Bool
}

func newWatch(tree *localsource.Tree, options WatchOptions) *watch {
	w := &watch{untilFile: untilFile{path: options.UntilFile}, isSending: map[string]bool{}, sendCounts: map[string]int{},
		isSealing: map[string]bool{}, names: newUnsavedNames()}
	for state := range w.byState {
		w.byState[state] = map[*output]bool{}
	}
	if !options.ByAge && tree.IsDirectory() {
		w.hints = &outputHints{series: map[string]*hintSeries{}, hasChanged: true}
	}
	w.scanner = tree.NewScanner(localsource.ScanOptions{MinAge: options.MinAge, OnChange: w.recordChange, OnGone: w.recordGone,
		OnError: w.reportOnce})
	w.sender = stage[queuedFile]{processBatch: w.sendQueued, maxBatchSize: maxPageEntries}
	w.publisher = stage[*candidate]{processBatch: w.sealQueued, maxBatchSize: maxConcurrentUpdates}
	return w
}

// followRun saves and publishes until the run ends. A pass must then do the rest.
func (w *watch) followRun(p *pipeline) error {
	w.pipeline = p
	for _, o := range w.outputs.bySource { // the last session may have ended in any stage
		w.reopenOutput(o)
	}
	w.isDraining.Store(false)
	w.startRemover(w.retryKeptOutput)
	err := w.followUntilEnd()
	if err != nil {
		w.cancel(err)
	}
	w.isDraining.Store(true)
	w.sender.waitUntilIdle()
	w.publisher.waitUntilIdle()
	w.waitForStages()
	w.applyResults()
	w.releaseDeletions(0)
	return cmp.Or(err, w.session.Err())
}

func (w *watch) followUntilEnd() error {
	// An upload that has been admitted stays when it is interrupted, so that followers do not take the run for complete.
	if err := w.session.Reserve(w.ctx, 0); err != nil {
		return err
	} else if err := w.openRootDirectory(); err != nil {
		return err
	}
	ticker := time.NewTicker(localsource.ScanInterval)
	defer ticker.Stop()
	steps := []func() error{w.pollParts, w.readSignals, w.saveReadyFiles, w.withdrawDeleted, w.publishOutputs, w.removePublished}
	for deadline := (time.Time{}); ; {
		end, _ := w.readEnd() // the pass reads it again
		w.applyResults()
		w.scanCount++
		scanStart := time.Now()
		w.scanner.Scan()
		w.outputs.hasScanned = true
		w.history.recordScan(scanStart)
		for ; len(w.signaled) > 0; w.signaled = w.signaled[1:] {
			w.scanner.Recheck(w.signaled[0])
		}
		switch {
		case end == runGoesOn:
			deadline = time.Time{}
			w.reportHints()
		case !w.hasAgingOutput(end) || !deadline.IsZero() && time.Now().After(deadline):
			return nil
		case deadline.IsZero(): // a watch that has been paused may have found every output in this scan
			deadline = time.Now().Add(w.outputs.minAge + 2*localsource.ScanInterval)
		}
		for _, runStep := range steps {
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

func (w *watch) reportHints() {
	if w.hints != nil {
		if notice := w.hints.takeNotice(len(w.outputs.flags) > 0); notice != "" {
			w.sendNotice(notice)
		}
	}
}

// recordChange reports whether entry is in an output.
func (w *watch) recordChange(entry *localsource.Entry) bool {
	o, isMarker := w.outputs.findOutput(entry.RelativePath, entry.IsDir())
	w.recordMove(entry, o != nil)
	if w.recordHistory(entry, o); isMarker {
		w.signaled = append(w.signaled, strings.TrimSuffix(entry.RelativePath, markerSuffix))
	} else if o == nil {
		w.recordName(entry)
	}
	if o != nil {
		if entry.WriteTime().After(o.newestWrite) && !entry.IsDir() {
			o.lastScan = w.scanCount
		}
		w.outputs.recordEntry(o, entry, time.Now())
		w.reopenOutput(o)
		w.hints, o.group.changedAt = nil, time.Now()
	} else if w.hints != nil && entry.RelativePath != "" {
		w.hints.recordPath(entry.RelativePath)
	}
	return o != nil
}

func (w *watch) recordGone(relativePath string, isDirectory bool) {
	w.names.recordDeletion(relativePath)
	if o, _ := w.outputs.findOutput(relativePath, isDirectory); o != nil && o.source == relativePath {
		if o.changeCount++; o.source != o.name {
			w.signaled = append(w.signaled, o.name)
		}
		if o.rule.signal == signalNext && w.tree.FindFile(o.source) != nil { // another file has taken its place, which is no rewrite
			delete(w.outputs.successors.seenNames, o.source)
		}
		w.forgetOutput(o)
		w.outputs.removeOutput(o)
	} else if o != nil {
		o.hasLostFile = o.lastScan != w.scanCount // one scan finds the changes of a replaced directory in any order
		w.reopenOutput(o)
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

func (w *watch) reportOnce(err error) { w.reportRetry(err.Error(), err) }

func (w *watch) reportRetry(subject string, err error) {
	if w.session.Err() == nil {
		w.sendNoticeOnce(subject, fmt.Sprintf("%v; trying again later", err))
	}
}
