package upload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	// watchTimeout replaces the timeout of the waits for depots, sites and space.
	watchTimeout = 100 * 365 * 24 * time.Hour
	// reopenDelay is the wait before a watch opens its upload again after an outage.
	reopenDelay = time.Second
	// failedEntryDelay is the wait before an unchanged entry that could not be saved is tried again.
	failedEntryDelay = 30 * time.Second
	// maxQueuedEntries bounds the entries that wait for their turn. The scan goes on meanwhile.
	maxQueuedEntries = 1 << 15
)

// WatchOptions make Put follow its sources.
type WatchOptions struct {
	// MinAge is how long an entry must stay unchanged before it is saved.
	MinAge time.Duration
	// UntilFile, if set, is a local path. Once it exists, Put saves the rest and returns.
	UntilFile string
}

// isOutage reports whether a watch should open its upload again after err.
func isOutage(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}

// watcher is the state of a Put that follows its sources, during one session.
type watcher struct {
	*treeUpload
	scanner *localsource.Scanner
	// attempted has the relative path of each entry that the sender has handled.
	attempted pathSet
	// reported has the failures that the user has been told of.
	reported sync.Map

	mutex     sync.Mutex
	queue     []localsource.Ready
	finished  []finishedEntry
	hasQueued chan struct{}
}

type finishedEntry struct {
	localsource.Ready
	isSaved    bool
	retryDelay time.Duration
}

// watchTree saves entries as they become quiet, until the watch's file exists. It then saves the rest.
func (u *treeUpload) watchTree(destinationExists bool) error {
	if err := u.prepareUpload(destinationExists); err != nil {
		return err
	}
	// An upload that has been admitted stays when it is interrupted, so that followers do not take the run for complete.
	if err := u.session.Reserve(u.ctx, 0); err != nil {
		return err
	}
	u.createRoot(destinationExists)
	if destinationExists && u.tree.IsDirectory() {
		u.markUnfinished(map[string]bool{u.root: true})
	}
	w := &watcher{treeUpload: u, attempted: pathSet{}, hasQueued: make(chan struct{}, 1)}
	w.scanner = u.tree.NewScanner(localsource.ScanOptions{MinAge: u.options.Watch.MinAge, OnPending: w.beginEntry, OnError: w.reportOnce})
	u.directories.beginEntry(u.root, true) // the root stays open, since the run may have more
	if err := w.followTree(); err != nil {
		return err
	}

	// What is left is an ordinary put, which counts every file and reports every failure.
	u.directories.reset()
	u.resultMutex.Lock()
	u.result = u.removed
	u.resultMutex.Unlock()
	u.tree.ForgetEntries()
	u.hasRunEnded = true
	defer u.removeEmptiedFiles()
	if err := u.saveEntries(w.prepareLastRequest); err != nil {
		return err
	}
	return u.tree.CheckMatches()
}

func (w *watcher) beginEntry(relativePath string, isDirectory bool) (onSettled func()) {
	finish := w.directories.beginEntry(path.Join(w.root, relativePath), isDirectory)
	return func() { finish(outcomeSaved) }
}

func (w *watcher) reportOnce(err error) {
	if _, isReported := w.reported.LoadOrStore(err.Error(), nil); !isReported {
		w.sendNotice(fmt.Sprintf("%v; trying again later", err))
	}
}

// followTree returns once the watch's file exists and no entry is in progress.
func (w *watcher) followTree() error {
	senderCtx, stopSender := context.WithCancel(w.ctx)
	var sender sync.WaitGroup
	sender.Go(func() { w.sendQueuedEntries(senderCtx) })
	defer func() {
		stopSender()
		sender.Wait()
		_ = w.commits.Wait() // the commits record their own results
		w.applyFinished()
	}()
	ticker := time.NewTicker(localsource.ScanInterval)
	defer ticker.Stop()
	for {
		if _, err := os.Lstat(w.options.Watch.UntilFile); err == nil {
			return nil
		}
		queuedCount := w.applyFinished()
		w.enqueue(w.scanner.Scan(maxQueuedEntries - queuedCount))
		select {
		case <-ticker.C:
		case <-w.session.Done():
			return w.session.Err()
		}
	}
}

func (w *watcher) enqueue(ready []localsource.Ready) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, ready...)
	wait.Notify(w.hasQueued)
}

func (w *watcher) applyFinished() (queuedCount int) {
	w.mutex.Lock()
	finished, queuedCount := w.finished, len(w.queue)
	w.finished = nil
	w.mutex.Unlock()
	for _, entry := range finished {
		w.scanner.Finish(entry.Ready, entry.isSaved, entry.retryDelay)
	}
	return queuedCount
}

func (w *watcher) dequeue() (ready localsource.Ready, isFound bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		w.queue = nil
		return ready, false
	}
	ready, w.queue = w.queue[0], w.queue[1:]
	return ready, true
}

// sendQueuedEntries runs beside the scans, because queueing a large file takes as long as sending it.
func (w *watcher) sendQueuedEntries(ctx context.Context) {
	for ctx.Err() == nil {
		ready, isFound := w.dequeue()
		if !isFound {
			select {
			case <-w.hasQueued:
			case <-ctx.Done():
			}
			continue
		}
		request, err := w.prepareRequest(ready.Entry)
		if err != nil {
			w.cancel(err)
			return
		}
		request.requiresStableSource = true
		w.saveEntry(request, func(version savedVersion, err error) {
			finished := w.finishEntry(version, err)
			finished.Ready = ready
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.finished = append(w.finished, finished)
		})
	}
}

func (w *watcher) prepareRequest(entry *localsource.Entry) (saveRequest, error) {
	request := saveRequest{entry: entry, isRepeated: w.attempted.contains(entry.RelativePath)}
	w.attempted.add(entry.RelativePath)
	return request, w.reserveEntry(request)
}

// prepareLastRequest is the requestFunc of the pass that ends a watch.
func (w *watcher) prepareLastRequest(entry *localsource.Entry) (saveRequest, bool, error) {
	isFile := entry.Mode().IsRegular()
	if w.isRemovable(entry) && w.deferred.contains(entry) {
		w.attempted.add(entry.RelativePath) // the first comparison did not expect its removal
	}
	if !w.scanner.IsSaved(entry) || w.isRemovable(entry) || isFile && (entry.RelativePath == "" || !entry.HasReliableTimes() || !entry.IsCurrent()) {
		request, err := w.prepareRequest(entry)
		return request, true, err
	}
	if isFile {
		saved := w.destination.saved[newEntryKey(entry)]
		w.countFile(&sourceFile{size: entry.Size(), saved: &saved}, session.Saved{})
	}
	return saveRequest{}, false, nil
}

// finishEntry handles the result of saving an entry before the end of the watch. Only that end can fail it.
func (w *watcher) finishEntry(version savedVersion, err error) finishedEntry {
	source := version.source
	if err == nil {
		if source.attributes.Type == exnode.TypeFile {
			w.recordFile(source, version.Saved, nil)
			w.reportSaved(version)
		}
		if !w.isRemovable(version.entry) {
			return finishedEntry{isSaved: true}
		}
		if err = w.removeSource(version); err == nil {
			w.recordRemoval(source)
			return finishedEntry{isSaved: true}
		}
	} else if source.attributes.Type == exnode.TypeFile {
		w.addProgress(Progress{TotalFiles: -1, TotalBytes: -source.size, Bytes: -source.countedBytes.Load()})
		w.session.ReleaseReservation(source.getUnqueuedBytes())
		if isOutage(err) {
			w.cancel(err) // the next session resumes the file
		} else if discardErr := w.session.DiscardPendingFile(w.ctx, source.path); discardErr != nil {
			w.cancel(discardErr)
		}
	}
	if isSourceConflict(err) || localsource.IsAbsent(err) || errors.Is(err, errSourceKept) || w.session.Err() != nil {
		return finishedEntry{retryDelay: w.options.Watch.MinAge}
	}
	w.reportOnce(fmt.Errorf("%s: %w", source.path, err))
	return finishedEntry{retryDelay: failedEntryDelay}
}

// recordRemoval keeps a file in the result, although the pass that ends the watch will not find it.
func (w *watcher) recordRemoval(source *sourceFile) {
	w.resultMutex.Lock()
	defer w.resultMutex.Unlock()
	if source.attributes.Type == exnode.TypeFile {
		w.removed.addFile(source, w.options)
	}
}
