package upload

import (
	"path"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// finishDelay postpones the request that finishes a directory. A short upload needs none, because its completion finishes them all.
const finishDelay = 250 * time.Millisecond

// outcome is how the work on an entry, or on all entries below a directory, ended. The greatest value wins.
type outcome int

const (
	outcomeUnchanged outcome = iota
	outcomeSaved
	outcomeIncomplete
)

// directoryTracker finds the moment at which everything at and below a directory is saved, so that a
// finished output can be read while the upload goes on. It is safe for concurrent use.
type directoryTracker struct {
	root       string
	onFinished func(remotePath string, result outcome) // must not block

	mutex  sync.Mutex
	open   map[string]*openDirectory
	walked []*openDirectory // those that a walk is in, outermost first
}

type openDirectory struct {
	path           string
	parent         *openDirectory
	referenceCount int
	outcome        outcome
}

// beginEntry keeps the directories at and above an entry open until finish is called.
func (t *directoryTracker) beginEntry(remotePath string, isDirectory bool) (finish func(outcome)) {
	if !isDirectory {
		remotePath = path.Dir(remotePath)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	directory := t.acquire(remotePath)
	return func(result outcome) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.release(directory, result)
	}
}

// advanceWalk keeps a directory open while a depth-first walk is in it. The empty path ends the walk.
func (t *directoryTracker) advanceWalk(remotePath string, isDirectory bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for last := len(t.walked) - 1; last >= 0 && (remotePath == "" || !exnode.IsWithin(remotePath, t.walked[last].path)); last-- {
		t.release(t.walked[last], outcomeUnchanged)
		t.walked = t.walked[:last]
	}
	if isDirectory {
		t.walked = append(t.walked, t.acquire(remotePath))
	}
}

// reset forgets all open directories, without finishing them. No entry may be in progress.
func (t *directoryTracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.open, t.walked = map[string]*openDirectory{}, nil
}

// recordWalkError keeps the directories that the walk is in from being finished.
func (t *directoryTracker) recordWalkError() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, directory := range t.walked {
		directory.outcome = outcomeIncomplete
	}
}

// acquire returns nil for a path outside the root.
func (t *directoryTracker) acquire(remotePath string) *openDirectory {
	if !exnode.IsWithin(remotePath, t.root) {
		return nil
	}
	directory := t.open[remotePath]
	if directory == nil {
		directory = &openDirectory{path: remotePath}
		t.open[remotePath] = directory
		if remotePath != t.root {
			directory.parent = t.acquire(path.Dir(remotePath))
		}
	}
	directory.referenceCount++
	return directory
}

func (t *directoryTracker) release(directory *openDirectory, result outcome) {
	if directory == nil {
		return
	}
	directory.outcome = max(directory.outcome, result)
	directory.referenceCount--
	if directory.referenceCount == 0 {
		delete(t.open, directory.path)
		t.onFinished(directory.path, directory.outcome)
		t.release(directory.parent, directory.outcome)
	}
}

func (t *directoryTracker) isOpen(remotePath string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.open[remotePath] != nil
}

// finishDirectory clears a directory's unfinished mark in the background, unless it is incomplete.
func (o *operation) finishDirectory(remotePath string, result outcome) {
	hasEarlierMark := o.destination.hasMark[remotePath]
	if result == outcomeIncomplete || !hasEarlierMark && (result == outcomeUnchanged || remotePath == o.root) {
		return
	}
	o.marks.Go(func() {
		select {
		case <-time.After(finishDelay):
		case <-o.drained:
			if !hasEarlierMark && o.getOutcome() == session.Completed {
				return
			}
		}
		if !o.directories.isOpen(remotePath) {
			o.setDirectoryProgress(remotePath, pb.DirectoryProgress_DIRECTORY_PROGRESS_FINISHED)
		}
	})
}

// expectCompletion lets the request with the last commit close the upload, unless something has failed, or
// the mark of an earlier upload needs a request of its own. Every entry must have been passed to startFile.
func (o *operation) expectCompletion() {
	for _, hasEarlierMark := range o.destination.hasMark {
		if hasEarlierMark {
			return
		}
	}
	if o.getOutcome() == session.Completed {
		o.session.ExpectCompletion()
	}
}

// markUnfinished marks the existing directories in remotePaths, and returns once readers can see that.
func (o *operation) markUnfinished(remotePaths map[string]bool) {
	for remotePath := range remotePaths {
		o.commits.Go(func() error {
			o.setDirectoryProgress(remotePath, pb.DirectoryProgress_DIRECTORY_PROGRESS_UNFINISHED)
			return nil
		})
	}
	_ = o.commits.Wait() // setDirectoryProgress records its errors
}

func (o *operation) setDirectoryProgress(remotePath string, progress pb.DirectoryProgress) {
	if err := o.session.SetDirectoryProgress(o.ctx, remotePath, progress); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		o.recordFileError(remotePath, err)
	}
}
