package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeUpload is the state of one session of a Put.
type treeUpload struct {
	*operation
	tree    *localsource.Tree
	resumed map[string]resumedFile // by relative path

	// removalErrs are the first reasons why saved files could not be removed. They leave the upload complete.
	removalErrs []error
	// removed counts the files that a watch has saved and removed before its last pass.
	removed Result
	// deferred is shared by the sessions of a watch.
	deferred *deferredRemovals
	// keptContents has, by remote path, the content of each file whose source this upload has left to its writer.
	keptContents *sync.Map
	// hasRunEnded means that the file that ends a watch exists, so that no writer is left on any host.
	hasRunEnded bool

	// visited has the relative path of each entry that a walk has handled.
	visited      pathSet
	hasLostEntry atomic.Bool // during the current walk
	// hasDeferredFile says that the session's File for some entry is started in the background, after its walk.
	hasDeferredFile bool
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
	ctx = context.WithValue(ctx, flowKey{}, e.cluster.Network.Send)
	if len(localPaths) == 0 {
		return Result{}, newInvalidArgumentError("there is no local path to save")
	}
	if options.RemoveSource && !options.DryRun {
		if err := localsource.RestoreInterruptedRemovals(localPaths); err != nil {
			return Result{}, err
		}
	}
	var earlier Result // what the sessions that failed have removed and sent
	deferred, keptContents := &deferredRemovals{}, &sync.Map{}
	for isWaiting := false; ; {
		u := &treeUpload{removed: earlier, deferred: deferred, keptContents: keptContents, visited: pathSet{}}
		result, err := e.putOnce(ctx, u, localPaths, destination, options)
		err = errors.Join(append([]error{err}, u.removalErrs...)...)
		result.TransferredBytes += earlier.TransferredBytes
		result.RepeatedBytes += earlier.RepeatedBytes
		if !errors.Is(err, session.ErrExpired) && (options.Watch == nil || !isOutage(err)) {
			return result, err
		}
		earlier = u.removed
		earlier.TransferredBytes, earlier.RepeatedBytes = result.TransferredBytes, result.RepeatedBytes
		if hadSession := u.operation != nil && u.session != nil; hadSession || !isWaiting {
			(&reporter{options: options}).reportWait(err)
		}
		isWaiting = true
		if wait.Sleep(ctx, reopenDelay) != nil {
			return result, context.Cause(ctx)
		}
	}
}

// putOnce runs u, in one session.
func (e *Engine) putOnce(ctx context.Context, u *treeUpload, localPaths []string, destination Destination, options Options) (Result, error) {
	tree, err := localsource.OpenTree(localPaths, options.Include, options.Exclude)
	if err != nil {
		return Result{}, err
	}
	var name string
	if len(localPaths) == 1 {
		name = localsource.GetOwnName(localPaths[0])
	}
	u.tree = tree
	upload := session.Options{Source: identifySources(localPaths, options.Include), Kind: getUploadKind(tree.IsDirectory()), IsSelection: len(options.Include) > 0}
	lookup := e.startRootLookup(ctx, destination, name, tree.IsDirectory(), options)
	defer lookup.cancel()
	if !options.DryRun && options.Watch == nil && options.IfVersion == nil && options.validate() == nil {
		if result, isFinal, err := e.putToNewRoot(ctx, u, destination.getRoot(name), upload, options, lookup); isFinal {
			return result, err
		}
	}
	root, err := lookup.getResult()
	if err != nil {
		return Result{}, err
	}
	exists := root.exists
	u.operation = e.newOperation(ctx, root.path, options)
	defer u.cancel(nil)
	if options.DryRun {
		return u.planTree(exists)
	}
	if options.Watch != nil {
		cluster := e.cluster
		cluster.Timeout = watchTimeout
		return u.run(cluster, upload, func() error { return u.watchTree(exists) })
	}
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
func identifySources(localPaths, includes []string) []byte {
	hostname, _ := os.Hostname()
	names := []string{hostname}
	for _, localPath := range localPaths {
		absolutePath, _ := filepath.Abs(localPath)
		names = append(names, absolutePath)
	}
	sum := sha256.Sum256([]byte(strings.Join(append(names, includes...), "\x00")))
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
		u.destination.addAncestors(size.unfinished, remotePath)
		if isFile {
			unsentBytes := u.getUnsentBytes(entry)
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

// prepareUpload finds what the cluster already has.
func (u *treeUpload) prepareUpload(destinationExists bool) error {
	if err := u.resumePendingFiles(); err != nil || !destinationExists {
		return err
	}
	includes := u.selectRemoteEntries()
	var walk sync.WaitGroup
	defer walk.Wait()
	if u.options.Watch == nil { // a watch has its own scans
		walk.Go(func() { u.tree.CacheEntries(u.ctx) })
	}
	return u.compareDestination(includes, u.prepareComparison)
}

// saveTree takes the size of the tree if the destination does not exist.
func (u *treeUpload) saveTree(destinationExists bool, size treeSize) error {
	err := u.prepareUpload(destinationExists)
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
	defer u.removeEmptiedFiles()
	return u.saveEntries(nil)
}
