package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// maxRestarts is how many times Get restarts a file that is replaced while it is read.
	maxRestarts = 8
	// countDelay postpones the listing that counts a download's totals, so a short download never makes it.
	countDelay = time.Second
)

type (
	// Options selects what a download fetches. The caller acts on OnSpeedReport. In FollowOutputs, Shard selects a share of the outputs.
	Options = transferapi.GetOptions
	// Progress is the state of a download.
	Progress = transferapi.Progress
	// Result counts the regular files that a download delivered.
	Result = transferapi.GetResult
)

// FormatWaitNotice describes the argument of a handler of [fetch.WithWaitHandler].
func FormatWaitNotice(reason error) string { return "Waiting for depots: " + reason.Error() }

// Get downloads the file or tree at the canonical remotePath. A directory goes into a localPath
// that ends in "/" under its own name; otherwise its contents go into localPath. A file that fails
// does not stop the others, so the Result is meaningful with an error too.
func (e *Engine) Get(ctx context.Context, remotePath, localPath string, options Options) (Result, error) {
	if options.Follow && options.OnDryRun != nil {
		return Result{}, connect.NewError(connect.CodeInvalidArgument, errors.New("a dry run cannot follow an upload"))
	}
	return e.runShare(ctx, remotePath, localPath, options, func(ctx context.Context, t *treeDownload) error {
		if options.Follow {
			return e.followTree(ctx, t)
		}
		return e.addRemoteTree(ctx, t)
	})
}

// addRemoteTree adds what is saved at the remote root, and with Options.Partial what is staged for it.
func (e *Engine) addRemoteTree(ctx context.Context, t *treeDownload) error {
	// The listing below advances at the speed of the download, so totals need their own.
	var counter sync.WaitGroup
	defer counter.Wait()
	countCtx, stopCounting := context.WithCancel(ctx)
	defer stopCounting()
	counter.Go(func() {
		if wait.Sleep(countCtx, countDelay) == nil {
			t.countTotals(e.catalog.listTree(countCtx, t.remoteRoot, t.GetPatterns(), false))
		}
	})

	stagedOutputs, err := t.listStagedOutputs(ctx)
	if err != nil {
		return err
	}
	listOptions := t.GetPatterns()
	listOptions.OnRoot, listOptions.OnUnfinished = func(root listing.Entry) { t.listedRoot = root }, t.recordMarks
	err = e.addTree(ctx, t, func(yield func(exnode.ExNode, error) bool) {
		e.catalog.listTree(ctx, t.remoteRoot, listOptions, true)(func(node exnode.ExNode, err error) bool {
			delete(stagedOutputs, node.Path)
			return yield(node, err)
		})
	})
	isAbsent := connect.CodeOf(err) == connect.CodeNotFound && t.directory == ""
	if err != nil && !isAbsent {
		return err
	} else if isStaged, stagedErr := e.addStagedTrees(ctx, t); isStaged || stagedErr != nil {
		err = stagedErr
	}
	// An output that has been published between the two listings was in neither.
	for _, outputPath := range slices.Sorted(maps.Keys(stagedOutputs)) {
		entries, statErr := e.catalog.StatPaths(ctx, []string{stagedOutputs[outputPath]}, false)
		switch t.jobs.Wait(); {
		case statErr != nil || entries[0].Path == "":
			err = cmp.Or(statErr, err)
		case outputPath == t.remoteRoot:
			return e.addTree(ctx, t, e.catalog.listTree(ctx, outputPath, listOptions, true))
		case entries[0].Type == exnode.TypeSymlink: // listTree would follow it
			entries[0].Path = outputPath
			t.addEntry(ctx, e.catalog.newExNode(ctx, entries[0]))
		default:
			err = cmp.Or(err, e.addTree(ctx, t, e.catalog.listTree(ctx, outputPath, listing.Options{}, true)))
		}
	}
	return err
}

// GetPortable is Get for the contents of a portable exNode. It ignores options.Follow.
func (e *Engine) GetPortable(ctx context.Context, portable *exnode.Portable, localPath string, options Options) (Result, error) {
	return e.runShare(ctx, portable.Root, localPath, options, func(ctx context.Context, t *treeDownload) error {
		t.countTotals(portable.ExNodes())
		return e.addTree(ctx, t, portable.ExNodes())
	})
}

// Export writes the portable exNode of the file or tree at header.Root. If the error
// is an [exnode.UnfinishedError], the output is valid, and holds what is saved.
func (e *Engine) Export(ctx context.Context, output io.Writer, header exnode.PortableHeader) (Result, error) {
	var result Result
	var unfinished exnode.UnfinishedError
	isUnfinished := map[string]bool{} // by path
	var lateErr error
	options := listing.Options{OnUnfinished: func(directory exnode.File) {
		if !isUnfinished[directory.Path] { // its record has been written without a mark
			lateErr = connect.NewError(connect.CodeAborted, fmt.Errorf("an upload to %q began during the export", directory.Path))
		}
	}}
	err := exnode.WritePortable(output, header, func(yield func(exnode.ExNode, error) bool) {
		e.catalog.listTree(ctx, header.Root, options, true)(func(node exnode.ExNode, err error) bool {
			if len(node.Tree.GetDirectMarks()) > 0 {
				isUnfinished[node.Path] = true
			}
			if unfinished.AddDirectory(node.File); node.Unreadable { // an export has no way to record that
				err = listing.NewUnreadableError(node.File)
			} else if node.Type == exnode.TypeFile {
				result.Files++
				result.Bytes += node.Size
			}
			return yield(node, cmp.Or(err, lateErr))
		})
	})
	return result, cmp.Or(err, listing.WrapUnfinished(unfinished))
}
