package download

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// plannerCount is how many files are compared with the destination, or split into pieces, at once.
const plannerCount = 8

// pipeline moves the bytes of one or more trees, with backpressure: planners split files into
// pieces, the batcher fetches and writes them, and publishers sync and rename the complete files.
type pipeline struct {
	catalog *catalog
	batcher *batcher
	options Options
	slots   fileSlots
	syncer  destination.Syncer
	// avoidsExtendedAttributes is as in [destination.Options].
	avoidsExtendedAttributes bool
	// discardsPartial reports whether to delete what a download has written before it failed.
	discardsPartial func(error) bool

	planners, publishers *workerPool
}

// treeDownload writes the entries at and below remoteRoot to localPath. One goroutine adds them.
type treeDownload struct {
	*pipeline
	selection
	shardState
	remoteRoot, localPath string
	results               *resultCollector
	abort                 context.CancelCauseFunc

	// owner and deliveryLog are as in [destination.Options].
	owner       string
	deliveryLog *destination.DeliveryLog
	// directory is the local path of tree. The first entry sets it, since its type decides what localPath means.
	directory string
	// parentDirectory is set if directory is its child with the name of remoteRoot.
	parentDirectory string
	// tree stays nil in a dry run whose destination does not exist.
	tree *destination.Tree
	// archive, if set, gets the entries instead of tree.
	archive *tarArchive
	// rootName is the name of remoteRoot in tree.
	rootName string
	// childPrefix precedes the names of the entries below remoteRoot. If tree is the parent of a file's
	// destination, it confines the entries of a directory that later gets the path of that file.
	childPrefix string
	// unlabelledName is the copy of an output that gets pendingLabel once it exists.
	unlabelledName, pendingLabel string
	// listedRoot is remoteRoot at the start of its listing, under its resolved path.
	listedRoot listing.Entry
	unfinished exnode.UnfinishedError

	jobs    sync.WaitGroup          // counts unfinished files
	pending map[string]*pendingFile // by remote path
	// stagedPaths are the keys of pending that were offered as complete files, oldest first.
	stagedPaths []string
}

// runTransfer calls addEntries, and waits for the files that it adds.
func (e *Engine) runTransfer(ctx context.Context, remoteRoot, localPath string, options Options,
	addEntries func(context.Context, *treeDownload) error,
) (Result, error) {
	selection, err := newSelection(remoteRoot, localPath, options)
	if err != nil {
		return Result{}, err
	}
	e.cache.RefreshDepots() // while the tree is listed
	ctx, abort := context.WithCancelCause(fetch.StartOperation(ctx))
	defer abort(nil)
	t := &treeDownload{
		pipeline:  &pipeline{catalog: e.catalog, syncer: e.syncer, options: options, slots: newFileSlots(), discardsPartial: func(error) bool { return false }},
		selection: selection, remoteRoot: remoteRoot, localPath: localPath, results: newResultCollector(options.OnProgress, options.OnNotice),
		pending: map[string]*pendingFile{}, abort: abort,
	}
	t.avoidsExtendedAttributes = e.avoidsExtendedAttributes
	ctx = fetch.WithWaitHandler(ctx, func(reason error) { t.results.reportNotice(FormatWaitNotice(reason)) })
	t.batcher = startBatcher(ctx, e)
	t.planners, t.publishers = newWorkerPool(min(plannerCount, destination.GetSyncLimit())), newWorkerPool(destination.GetSyncLimit())
	defer t.planners.stop()
	defer t.publishers.stop()

	err = addEntries(ctx, t)
	t.finishTree(err != nil && !t.discardsPartial(err))
	t.batcher.stop()
	if t.deliveryLog != nil {
		t.deliveryLog.Close()
	}
	if ctx.Err() != nil {
		return t.results.result, context.Cause(ctx)
	}
	if err == nil {
		err = t.filter.CheckMatches()
	}
	return t.results.result, errors.Join(err, t.results.toError())
}

// finishTree waits for the jobs and closes the destination. keepsPending leaves the unsaved files for a later download to resume.
func (t *treeDownload) finishTree(keepsPending bool) {
	t.jobs.Wait()
	for remotePath := range t.pending {
		t.closePendingFile(remotePath, keepsPending)
	}
	if t.tree != nil {
		t.results.addError(t.tree.Finish())
	}
}

// addEntry starts the download of one entry, if the filter selects it.
func (t *treeDownload) addEntry(ctx context.Context, node exnode.ExNode) {
	t.writeEntry(ctx, node, t.isSelected(node.File), func(err error) { t.recordError(node.Path, err) })
}

func (t *treeDownload) writeEntry(ctx context.Context, node exnode.ExNode, isSelected bool, onFileResult func(error)) {
	if t.archive != nil {
		t.archive.queueEntry(ctx, node, isSelected)
		return
	} else if t.options.OnDryRun != nil {
		if isSelected && node.Type != exnode.TypeDirectory {
			t.previewEntry(ctx, node)
		}
		return
	}
	name := t.getLocalName(node.Path)
	if node.Type == exnode.TypeDirectory {
		// A directory that is not selected may still be the parent of a file that is.
		t.recordError(node.Path, t.tree.DeclareDirectory(name, node.Attributes))
	}
	switch {
	case !isSelected, t.writeShare(ctx, node, onFileResult):
	case node.Type == exnode.TypeDirectory:
		t.recordError(node.Path, t.tree.MakeDirectory(name))
	case node.Type == exnode.TypeSymlink:
		t.recordError(node.Path, t.tree.MakeSymlink(name, node.Attributes))
	default:
		t.startFile(ctx, node, nil, onFileResult)
	}
	if isSelected && t.unlabelledName != "" && exnode.IsWithin(name, t.unlabelledName) {
		t.labelCopy(t.unlabelledName, t.pendingLabel)
	}
}

// startFile blocks while every planner is busy. It calls onResult once the file has its name, or has failed.
func (t *treeDownload) startFile(ctx context.Context, node exnode.ExNode, avoidedSites []exnode.Site, onResult func(error)) {
	job := t.newFileJob(node, avoidedSites, func(job *fileJob) { job.publishOrRestart(ctx, onResult) })
	if pending := t.pending[node.Path]; pending != nil {
		delete(t.pending, node.Path)
		pending.startCompletion(ctx, job)
		return
	}
	isUnused, _ := t.tree.ClaimName(job.localName) // the planner meets the error again
	// Such a file is planned without I/O. A large one, or a follower's, is worth a look at what another download may have written since.
	if isUnused && node.Size <= fetch.MaxRequestBytes && node.ExtentCount <= 1 && t.deliveryLog == nil {
		job.releaseReference(job.planFile(ctx, true))
	} else {
		job.startPlanner(func() error { return job.planFile(ctx, false) })
	}
}

// openDestination does nothing after its first call.
func (t *treeDownload) openDestination(first exnode.File) (err error) {
	if t.archive != nil {
		t.directory = t.localPath
	}
	if t.directory != "" {
		return nil
	}
	directory, openTree, isChild := t.localPath, destination.OpenTree, false
	t.rootName = destination.RootName
	options := destination.Options{
		Syncer: t.syncer, RootMode: fs.ModePerm, InPlace: t.options.InPlace,
		Owner: t.owner, DeliveryLog: t.deliveryLog, OnWarning: t.results.reportNotice, AvoidExtendedAttributes: t.avoidsExtendedAttributes,
	}
	if first.Path == t.remoteRoot && first.Type != exnode.TypeDirectory {
		if directory, t.rootName, err = resolveFileDestination(t.localPath, first); err != nil {
			return err
		}
		t.childPrefix = t.rootName + "/"
	}
	if err := destination.CheckLocalLinks(directory, t.remoteRoot); err != nil && !t.options.FollowLocalLinks {
		return err
	}
	if t.childPrefix == "" && strings.HasSuffix(directory, "/") && t.remoteRoot != "/" {
		t.parentDirectory = directory
		directory, openTree, isChild = directory+path.Base(t.remoteRoot), destination.OpenChildTree, true
	}
	if first.Path == t.remoteRoot && first.Type == exnode.TypeDirectory {
		options.RootMode = first.Mode
	}
	if t.options.SkipSync || t.options.OnDryRun != nil {
		options.Syncer = destination.DeferredSyncer{}
	}
	if _, statErr := os.Stat(directory); t.options.OnDryRun == nil || statErr == nil && (!isChild || !destination.IsSymlink(directory)) {
		if t.tree, err = openTree(directory, options); err != nil {
			return err
		}
	}
	t.directory = directory
	t.openShardLog()
	return nil
}

// resolveFileDestination puts a file at localPath, or inside it if it is a directory or ends in a separator.
func resolveFileDestination(localPath string, file exnode.File) (directory, name string, err error) {
	stat := os.Stat
	if file.Type == exnode.TypeSymlink {
		stat = os.Lstat // an earlier release made localPath itself that symlink
	}
	switch info, err := stat(localPath); {
	case strings.HasSuffix(localPath, "/") || strings.HasSuffix(localPath, "/.") || err == nil && info.IsDir():
		return localPath, path.Base(file.Path), nil
	case file.Type == exnode.TypeSymlink: // the next download to localPath would follow it
		return "", "", fmt.Errorf("%q is a symlink, which cannot become the destination %s itself; download it into a directory", file.Path, localPath)
	case err == nil && info.Mode().Type()&^os.ModeSymlink != 0, localPath == "/dev/stdout", strings.HasPrefix(localPath, "/dev/fd/"):
		return "", "", fmt.Errorf("destination %s is a device, pipe or socket; use cat to stream a file", localPath)
	default:
		// Split, unlike Dir, leaves a ".." after a symlink for the kernel to resolve.
		directory, name = filepath.Split(localPath)
		return directory + ".", name, nil
	}
}

func (t *treeDownload) getLocalName(remotePath string) string {
	if remotePath == t.remoteRoot {
		return t.rootName
	}
	return t.childPrefix + strings.TrimPrefix(remotePath, exnode.DirectoryPrefix(t.remoteRoot))
}

// countTotals leaves the totals unknown if nodes fails.
func (t *treeDownload) countTotals(nodes iter.Seq2[exnode.ExNode, error]) {
	if t.results.onProgress == nil {
		return
	}
	var fileCount, byteCount int64
	for node, err := range nodes {
		if err != nil {
			return
		}
		piece, hasShare := t.options.Shard.FindPiece(node.Path, node.Size)
		if hasShare && node.Type == exnode.TypeFile && t.isSelected(node.File) {
			fileCount++
			byteCount += piece.GetLength()
		}
	}
	t.results.setTotals(fileCount, byteCount)
}

func affectsEveryFile(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS)
}

func (t *treeDownload) recordError(remotePath string, err error) {
	switch {
	case errors.Is(err, fetch.ErrContentReplaced):
		t.results.addReplaced(remotePath)
	case affectsEveryFile(err), errors.Is(err, fetch.ErrCutOff):
		t.abort(err)
	default:
		t.results.addError(err)
	}
}
