package upload

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// errSourceKept reports that a saved file was rightly not removed.
var errSourceKept = errors.New("kept")

// isRemovable reports whether the options ask for the removal of entry. The file that ends a
// watch stays, since a watch that is killed at its end would otherwise wait for ever when it is run again.
func (u *treeUpload) isRemovable(entry *localsource.Entry) bool {
	if !u.options.RemoveSource || !entry.Mode().IsRegular() && entry.Mode().Type() != os.ModeSymlink {
		return false
	}
	if u.options.Watch != nil && !u.hasRunEnded && u.deferred.tryDefer(entry) {
		return false
	}
	if u.options.Watch == nil || filepath.Base(u.options.Watch.UntilFile) != entry.Name() {
		return true
	}
	info, err := os.Lstat(u.options.Watch.UntilFile)
	return err != nil || !os.SameFile(info, entry.FileInfo)
}

// removeSource removes the local entry of a version that is saved. The error wraps errSourceKept if that would be wrong.
func (u *treeUpload) removeSource(version savedVersion) error {
	entry, attributes := version.entry, version.source.attributes
	err := localsource.ErrChanged
	if attributes.Type == exnode.TypeSymlink || fingerprint.IsMarkedForRemoval(attributes.SourceFingerprint) {
		err = entry.Remove(func(data io.ReaderAt) error {
			saved := exnode.File{Attributes: attributes, Content: version.Content, Size: version.source.size}
			return checkDigests(u.ctx, data, u.reader.Extents(u.ctx, listing.Entry{File: saved}))
		}, !u.hasRunEnded && entry.MayHaveUnseenWriter())
	} else if attributes.SourceFingerprint != nil {
		err = localsource.ErrHasWriter
	}
	switch {
	case err == nil:
		u.keptContents.Delete(version.source.path)
		u.reportAction(newAction(ActionRemove, entry, version.source.path))
		return nil
	case errors.Is(err, localsource.ErrFollowedLink):
		return fmt.Errorf("%w %s: %w", errSourceKept, entry.Path, err)
	case errors.Is(err, localsource.ErrHasWriter), errors.Is(err, localsource.ErrLeased):
		u.keptContents.Store(version.source.path, version.Content)
		return fmt.Errorf("%w %s: it is still open for writing", errSourceKept, entry.Path)
	case errors.Is(err, localsource.ErrChanged), errors.Is(err, errMismatch), localsource.IsAbsent(err), connect.CodeOf(err) == connect.CodeNotFound:
		return fmt.Errorf("%w %s: it is not the version that was saved", errSourceKept, entry.Path)
	default:
		return fmt.Errorf("%s is saved, but cannot be removed: %w", entry.Path, err)
	}
}

// recordRemovalError takes the result of removeSource.
func (u *treeUpload) recordRemovalError(err error) {
	if errors.Is(err, errSourceKept) {
		u.sendNotice(err.Error())
	} else if err != nil {
		u.resultMutex.Lock()
		defer u.resultMutex.Unlock()
		u.removalErrs = append(u.removalErrs, err)[:min(len(u.removalErrs)+1, maxReportedErrors)]
	}
}

// removeEmptiedFiles ends an upload whose last walk is done.
func (u *treeUpload) removeEmptiedFiles() {
	if !u.options.RemoveSource {
		return
	}
	keptCount, err := u.tree.RemoveEmptiedFiles(u.hasRunEnded)
	if keptCount > 0 {
		u.sendNotice(fmt.Sprintf("%d removed files stay as empty ones in %s directories, in case another host still writes to them; delete those once the run has ended",
			keptCount, localsource.EmptiedDirectoryName))
	}
	if !errors.Is(err, localsource.ErrWrittenAfterRemoval) || u.getOutcome() == session.Completed { // else the walk has reported it
		u.recordRemovalError(err)
	}
}

// isOnlyCopy reports whether the source of a remote file was to be removed. A version condition says that the caller means to replace it.
func (o Options) isOnlyCopy(remote exnode.File) bool {
	return remote.Size > 0 && fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) && o.IfVersion == nil
}

// isOnlyCopy also knows which removals have not happened. A locked file would otherwise leave a numbered copy each time that it grows.
func (u *treeUpload) isOnlyCopy(remote exnode.File) bool {
	keptContent, _ := u.keptContents.Load(remote.Path)
	return u.options.isOnlyCopy(remote) && keptContent != remote.Content
}

// isOnlyCopyOfOtherFile reports whether remote must be preserved even if entry begins with its bytes, as a
// new log does that repeats the first line. A removal that was undone changes the ctime, so that is not compared.
func (u *treeUpload) isOnlyCopyOfOtherFile(remote exnode.File, entry *localsource.Entry) bool {
	return u.options.RemoveSource && u.isOnlyCopy(remote) && !remote.ModTime.Equal(entry.ModTime())
}

// checkSuccessor fails if remote is an only copy, and entry may differ from it only because it is the source that another
// host has just removed. A cached status still shows that source, or the emptied file, so the path must be opened.
func (u *treeUpload) checkSuccessor(remote exnode.File, entry *localsource.Entry) error {
	if !u.isOnlyCopy(remote) {
		return nil
	}
	file, err := entry.Open(u.ctx, u.reportWait)
	if err != nil {
		return err
	}
	file.Close()
	if remote.ModTime.Equal(entry.ModTime()) {
		return entry.CheckUnchanged()
	}
	return nil
}

// preserveOnlyCopy renames a remote file that source is about to replace, if its source was removed. A
// log that its writer reopens for each line starts anew after its removal, and would replace its own beginning.
func (u *treeUpload) preserveOnlyCopy(source *sourceFile, remote exnode.File) error {
	if !u.isOnlyCopy(remote) {
		return nil
	}
	source.replacedVersion = 0
	newPath := localsource.FormatNumberedName(remote.Path, uint64(remote.Version))
	// Another host may have renamed this version to newPath already, and saved its own file. Moving that file would replace the version.
	_, err := u.reader.Files.Move(u.ctx, &pb.MoveRequest{
		RequestId: managerclient.NewRequestID(), Source: []byte(remote.Path), Destination: []byte(newPath), IfSourceVersion: uint64(remote.Version),
	})
	if err == nil {
		u.sendNotice(fmt.Sprintf("renamed %s to %s: its source was removed, and a new file has the same name", remote.Path, newPath))
	} else if connect.CodeOf(err) == connect.CodeNotFound {
		return nil // another host has renamed it
	}
	return err
}

// preserveOnlyCopyAt is preserveOnlyCopy for whatever is now at source.path.
func (u *treeUpload) preserveOnlyCopyAt(source *sourceFile) error {
	remote, err := u.reader.Stat(u.ctx, source.path, false)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	} else if err != nil {
		return err
	}
	return u.preserveOnlyCopy(source, remote.File)
}

// checksReplacedVersion reports whether a new content may replace only the file that the upload has examined.
// Any other may be the only copy of a source that another host has removed.
func (o Options) checksReplacedVersion() bool { return o.RemoveSource && o.IfVersion == nil }

// isReplacementRejected reports whether err means that another writer has saved the path since it was examined.
func (u *treeUpload) isReplacementRejected(source *sourceFile, err error) bool {
	isConditional := u.options.checksReplacedVersion() || u.options.IfVersion == nil && source.saved == nil
	return isConditional && source.attributes.Type == exnode.TypeFile && connect.CodeOf(err) == connect.CodeAborted && u.session.Err() == nil
}
