package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// maxWalkCount bounds the walks of a tree in which entries keep vanishing.
const maxWalkCount = 3

// treeUpload is the state of one session of a Put.
type treeUpload struct {
	*operation
	tree    *localsource.Tree
	resumed map[string]resumedFile // by relative path

	// visited has a hash of the relative path of each entry that a walk has handled.
	visited      map[uint64]struct{}
	seed         maphash.Seed
	hasLostEntry atomic.Bool // during the current walk
}

// treeSize is what a walk finds before anything is sent.
type treeSize struct {
	totals        Progress
	reservedBytes int64
	// unfinished has the existing remote directories in or below which something must be saved.
	unfinished map[string]bool
}

// Put saves local files and trees. It sends only what the destination lacks, and continues an
// interrupted Put of the same sources. The Result is meaningful with an error too.
func (e *Engine) Put(ctx context.Context, localPaths []string, destination Destination, options Options) (Result, error) {
	if len(localPaths) == 0 {
		return Result{}, newInvalidArgumentError("there is no local path to save")
	}
	for {
		result, err := e.putOnce(ctx, localPaths, destination, options)
		if !errors.Is(err, session.ErrExpired) {
			return result, err
		}
	}
}

func (e *Engine) putOnce(ctx context.Context, localPaths []string, destination Destination, options Options) (Result, error) {
	tree, err := localsource.OpenTree(localPaths, options.Include, options.Exclude)
	if err != nil {
		return Result{}, err
	}
	var name string
	if len(localPaths) == 1 {
		name = localsource.GetOwnName(localPaths[0])
	}
	root, exists, err := e.resolveRoot(ctx, destination, name, tree.IsDirectory(), options)
	if err != nil {
		return Result{}, err
	}
	u := &treeUpload{operation: e.newOperation(ctx, root, options), tree: tree, visited: map[uint64]struct{}{}, seed: maphash.MakeSeed()}
	defer u.cancel(nil)
	if options.DryRun {
		return u.planTree(exists)
	}
	upload := session.Options{Source: identifySources(localPaths), Kind: getUploadKind(tree.IsDirectory())}
	var size treeSize
	if !exists || len(options.Include) > 0 {
		if size, err = u.measureTree(); err != nil {
			return Result{}, err
		}
	}
	if !exists {
		upload.ExpectedBytes = size.reservedBytes
	}
	return u.run(e.cluster, upload, func() error { return u.saveTree(exists, size) })
}

func getUploadKind(isTree bool) pb.UploadKind {
	if isTree {
		return pb.UploadKind_UPLOAD_KIND_TREE
	}
	return pb.UploadKind_UPLOAD_KIND_FILE
}

// identifySources returns the value by which a repeated Put finds its interrupted upload. It need
// not be exact: every resumed extent is compared with the local data.
func identifySources(localPaths []string) []byte {
	hostname, _ := os.Hostname()
	names := []string{hostname}
	for _, localPath := range localPaths {
		absolutePath, _ := filepath.Abs(localPath)
		names = append(names, absolutePath)
	}
	sum := sha256.Sum256([]byte(strings.Join(names, "\x00")))
	return sum[:]
}

// measureTree walks the tree. It fails if an include pattern matches nothing.
func (u *treeUpload) measureTree() (treeSize, error) {
	size := treeSize{unfinished: map[string]bool{}}
	for entry, err := range u.tree.Entries() {
		if u.ctx.Err() != nil {
			return size, context.Cause(u.ctx)
		} else if err != nil {
			continue // the walk that saves the tree reports it
		}
		isFile := entry.Mode().IsRegular()
		if isFile {
			size.totals.TotalFiles++
			size.totals.TotalBytes += entry.Size()
		}
		if u.isSaved(entry) {
			if isFile {
				size.totals.Bytes += entry.Size()
			}
			continue
		}
		remotePath := u.getRemotePath(entry)
		if u.destination.addAncestors(size.unfinished, remotePath); isFile {
			unsentBytes := entry.Size()
			if file, isResumed := u.resumed[entry.RelativePath]; isResumed {
				unsentBytes = file.getUnsentBytes()
			}
			size.totals.Bytes += entry.Size() - unsentBytes
			size.reservedBytes += u.scaleReservation(remotePath, unsentBytes)
		}
	}
	return size, u.tree.CheckMatches()
}

func (u *treeUpload) isSaved(entry *localsource.Entry) bool {
	if len(u.destination.saved) == 0 {
		return false
	}
	_, isSaved := u.destination.saved[newEntryKey(entry)]
	return isSaved
}

// saveTree takes the size of the tree if the destination does not exist.
func (u *treeUpload) saveTree(destinationExists bool, size treeSize) error {
	err := u.resumePendingFiles()
	if err == nil && destinationExists {
		err = u.compareDestination(u.prepareComparison)
	}
	if err == nil && (destinationExists || len(u.resumed) > 0) {
		size, err = u.measureTree()
	}
	if err != nil {
		return err
	}
	u.addProgress(size.totals)
	u.warnOfTinyExtents(size.totals.TotalBytes - size.totals.Bytes)
	if err := u.session.Reserve(u.ctx, size.reservedBytes); err != nil {
		return err
	}
	u.createRoot(destinationExists)
	u.markUnfinished(size.unfinished)
	// An entry that has vanished may have been renamed, as a checkpoint is once it is complete.
	for walkCount := 1; ; walkCount++ {
		if err := u.saveUnvisitedEntries(walkCount > 1); err != nil {
			return err
		}
		if _ = u.commits.Wait(); !u.hasLostEntry.Swap(false) {
			return nil
		} else if err := u.tree.CheckSources(); err != nil || walkCount == maxWalkCount {
			return err
		}
		u.tree.ForgetEntries()
	}
}

// createRoot queues the commit of a new directory for several sources, which no local directory stands for.
func (u *treeUpload) createRoot(destinationExists bool) {
	if !destinationExists && !u.tree.HasRootEntry() {
		root := &sourceFile{path: u.root, attributes: exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o755, ModTime: time.Now()}}
		u.startFile(root, func(saved session.Saved, err error) { u.recordFile(root, saved, err) })
	}
}

func (u *treeUpload) saveUnvisitedEntries(isRepeated bool) error {
	for entry, err := range u.tree.Entries() {
		if err := u.session.Err(); err != nil {
			return err
		}
		if err != nil {
			if u.directories.recordWalkError(); !isRepeated || u.getOutcome() == session.Completed {
				u.recordSourceError(err)
			}
			continue
		}
		remotePath, pathHash := u.getRemotePath(entry), maphash.String(u.seed, entry.RelativePath)
		if u.directories.advanceWalk(remotePath, entry.IsDir()); u.tree.HasMergedDirectories() {
			u.directories.recordWalkError() // the walk may enter the directory again
		}
		if _, isVisited := u.visited[pathHash]; isVisited && isRepeated {
			continue
		}
		if u.visited[pathHash] = struct{}{}; isRepeated && entry.Mode().IsRegular() {
			u.addProgress(Progress{TotalFiles: 1, TotalBytes: entry.Size()})
			if err := u.session.Reserve(u.ctx, entry.Size()); err != nil {
				return err
			}
		}
		finish := u.directories.beginEntry(remotePath, entry.IsDir())
		u.saveEntry(entry, func(version savedVersion, err error) { finish(u.recordEntry(version, err)) })
	}
	u.directories.advanceWalk("", false)
	return nil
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
	return u.recordFile(version.source, version.Saved, err)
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

// planTree reports what saveTree would send, and changes nothing.
func (u *treeUpload) planTree(destinationExists bool) (Result, error) {
	if destinationExists {
		if err := u.compareDestination(u.prepareComparison); err != nil {
			return Result{}, err
		}
	}
	var result Result
	var errs []error
	for entry, err := range u.tree.Entries() {
		switch {
		case u.ctx.Err() != nil:
			return result, context.Cause(u.ctx)
		case err != nil:
			errs = append(errs, err)
		case entry.Mode().IsRegular() && !u.isSaved(entry):
			result.Files, result.Bytes = result.Files+1, result.Bytes+entry.Size()
			u.reportAction(Action{Kind: ActionSave, LocalPath: entry.Path, RemotePath: u.getRemotePath(entry), Size: entry.Size()})
		}
	}
	return result, errors.Join(append(errs, u.tree.CheckMatches())...)
}
