package upload

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxWalkCount bounds the walks of a tree in which entries keep vanishing.
const maxWalkCount = 3

// requestFunc returns the request for an entry whose bytes have not been reserved, or that it needs none.
type requestFunc func(*localsource.Entry) (request saveRequest, isNeeded bool, err error)

// prepareNewRequest is the requestFunc for an entry that the measuring walk has not seen.
func (u *treeUpload) prepareNewRequest(entry *localsource.Entry) (saveRequest, bool, error) {
	request := saveRequest{entry: entry}
	return request, true, u.reserveEntry(request)
}

// reserveEntry does for one entry what measureTree and its caller do for a tree.
func (u *treeUpload) reserveEntry(request saveRequest) error {
	entry := request.entry
	if !entry.Mode().IsRegular() {
		return nil
	}
	unsentBytes := u.getUnsentBytes(entry)
	if request.isRepeated {
		unsentBytes = entry.Size()
	}
	u.addProgress(Progress{TotalFiles: 1, TotalBytes: entry.Size(), Bytes: entry.Size() - unsentBytes})
	return u.session.Reserve(u.ctx, u.scaleReservation(u.getRemotePath(entry), unsentBytes))
}

func (u *treeUpload) getUnsentBytes(entry *localsource.Entry) int64 {
	if file, isResumed := u.resumed[entry.RelativePath]; u.isSaved(entry) {
		return 0
	} else if isResumed {
		return file.getUnsentBytes()
	}
	return entry.Size()
}

// saveEntries saves the tree, and waits for it. prepare is nil if the tree has been measured and reserved.
func (u *treeUpload) saveEntries(prepare requestFunc) error {
	// An entry that has vanished may have been renamed, as a checkpoint is once it is complete.
	for walkCount := 1; ; walkCount++ {
		if err := u.saveUnvisitedEntries(walkCount > 1, prepare); err != nil {
			return err
		}
		if !u.hasLostEntry.Load() && !u.hasDeferredFile && u.options.Watch == nil {
			u.expectCompletion()
		}
		_ = u.commits.Wait()
		if !u.hasLostEntry.Swap(false) {
			return nil
		} else if err := u.tree.CheckSources(); err != nil || walkCount == maxWalkCount {
			return err
		}
		u.tree.ForgetEntries()
		if prepare == nil {
			prepare = u.prepareNewRequest
		}
	}
}

// createRoot queues the commit of a new directory for several sources, which no local directory stands for.
func (u *treeUpload) createRoot(destinationExists bool) {
	if !destinationExists && !u.tree.HasRootEntry() {
		root := &sourceFile{path: u.root, attributes: exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o755, ModTime: time.Now()}}
		u.startFile(root, func(saved session.Saved, err error) { u.recordFile(root, saved, err) })
	}
}

func (u *treeUpload) saveUnvisitedEntries(isRepeated bool, prepare requestFunc) error {
	for entry, err := range u.tree.Entries() {
		if err := u.session.Err(); err != nil {
			return err
		}
		if err != nil {
			u.directories.recordWalkError()
			if !isRepeated || u.getOutcome() == session.Completed {
				u.recordSourceError(err)
			}
			continue
		}
		remotePath := u.getRemotePath(entry)
		u.directories.advanceWalk(remotePath, entry.IsDir())
		if u.tree.HasMergedDirectories() {
			u.directories.recordWalkError() // the walk may enter the directory again
		}
		if isRepeated && u.visited.contains(entry.RelativePath) {
			continue
		}
		u.visited.add(entry.RelativePath)
		request, isNeeded := saveRequest{entry: entry}, true
		if prepare != nil {
			if request, isNeeded, err = prepare(entry); err != nil {
				return err
			}
		}
		if isNeeded {
			u.saveAndRemoveEntry(request)
		}
	}
	u.directories.advanceWalk("", false)
	return nil
}

func (u *treeUpload) saveAndRemoveEntry(request saveRequest) {
	finish := u.directories.beginEntry(u.getRemotePath(request.entry), request.entry.IsDir())
	u.saveEntry(request, func(version savedVersion, err error) {
		finish(u.recordEntry(version, err))
		if err == nil && u.isRemovable(version.entry) {
			u.recordRemovalError(u.removeSource(version))
		}
	})
}

// recordEntry records how the saving of an entry ended.
func (u *treeUpload) recordEntry(version savedVersion, err error) outcome {
	if localsource.IsAbsent(err) {
		u.addProgress(Progress{TotalFiles: -1, TotalBytes: -version.source.size, Bytes: -version.source.countedBytes.Load()})
		u.recordSourceError(err)
		return outcomeIncomplete
	}
	if err == nil && version.source.attributes.Type == exnode.TypeFile && (version.source.saved == nil || version.entry.MayHaveWriter()) && version.entry.HasWriter() {
		u.sendNotice(fmt.Sprintf("%s is still open for writing, so the saved version may be incomplete", version.entry.Path))
	}
	if err == nil {
		u.reportSaved(version)
	}
	return u.recordFile(version.source, version.Saved, err)
}

// reportSaved reports a regular file that has got new content.
func (u *treeUpload) reportSaved(version savedVersion) {
	if source := version.source; source.attributes.Type == exnode.TypeFile && source.saved == nil {
		u.reportAction(Action{Kind: ActionSave, LocalPath: version.entry.Path, RemotePath: source.path, Size: source.size})
	}
}

// recordSourceError records that a local entry could not be read. One that no longer exists is no failure.
func (u *treeUpload) recordSourceError(err error) {
	if pathErr, hasPath := errors.AsType[*os.PathError](err); hasPath && localsource.IsAbsent(err) {
		u.sendNotice(fmt.Sprintf("skipped %s: it was removed or renamed during the upload", pathErr.Path))
		u.hasLostEntry.Store(true)
	} else {
		u.recordError(err)
	}
}
