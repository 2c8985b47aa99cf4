package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const maxReportedErrors = 20

// A small file is in flight for about commitLatencyFactor times the managers' latency, and the catalog saves about
// catalogFilesPerSecond. An upload keeps enough files in flight for that rate (journal/small-files.md).
const (
	commitLatencyFactor                = 7
	catalogFilesPerSecond              = 25_000
	minFilesInFlight, maxFilesInFlight = 1 << 13, 1 << 15
	// memoryPerFileInFlight is mostly the stack of its goroutine.
	memoryPerFileInFlight = 8 << 10
)

func chooseFilesInFlight(managerLatency time.Duration, availableBytes int64) int {
	required := int64(commitLatencyFactor * managerLatency.Seconds() * catalogFilesPerSecond)
	return int(max(minFilesInFlight, min(required, availableBytes/memoryPerFileInFlight, maxFilesInFlight)))
}

// operation saves many files in one session. A file that fails does not stop the others, unless
// they would fail for the same reason.
type operation struct {
	reporter
	root        string
	reader      listing.Reader
	rereadBytes atomic.Int64 // what is left of [Engine.RereadBytes]
	destination destinationState
	directories directoryTracker
	session     *session.Session
	ctx         context.Context
	cancel      context.CancelCauseFunc
	commits     errgroup.Group
	drained     chan struct{} // closed once the last commit has ended
	marks       sync.WaitGroup

	resultMutex    sync.Mutex
	result         Result
	errs           []error
	errorCount     int
	isRootRejected bool // the only file lost to another writer, so there is nothing to resume or wait for
	missing        []exnode.MissingExtent
	privateCount   int    // of the entries sent that other users cannot read
	privatePath    string // one of those
}

// newOperation returns an operation without a session. The caller must call its cancel function.
func (e *Engine) newOperation(ctx context.Context, root string, options Options) *operation {
	o := &operation{reporter: reporter{options: options}, root: root, reader: e.reader, destination: newDestinationState(), drained: make(chan struct{})}
	o.directories = directoryTracker{root: root, onFinished: o.finishDirectory, open: map[string]*openDirectory{}}
	o.rereadBytes.Store(e.RereadBytes)
	o.ctx, o.cancel = context.WithCancelCause(ctx)
	return o
}

// run opens the session, lets saveFiles queue its files, and waits for them.
func (o *operation) run(cluster session.Cluster, upload session.Options, saveFiles func() error) (Result, error) {
	upload.Root, upload.Policy, upload.OnWait = o.root, o.options.getPolicy(), o.reportWait
	var err error
	if o.session, err = session.Open(o.ctx, cluster, upload); err != nil {
		return Result{}, err
	}
	o.commits.SetLimit(chooseFilesInFlight(o.session.GetManagerLatency(), budget.Get().Buffers.GetAllowance(0)))
	if err := saveFiles(); err != nil {
		o.cancel(err)
	}
	_ = o.commits.Wait() // the commits record their own errors
	close(o.drained)
	o.marks.Wait()
	fatalErr := o.session.Err()
	fatalErr = cmp.Or(fatalErr, o.session.Close(o.getOutcome()))

	if o.privateCount > 0 {
		o.sendNotice(fmt.Sprintf("other users cannot read %d of the saved entries, such as %s; to allow that, run: depotfs chmod -R a+rX %q", o.privateCount, o.privatePath, o.root))
	}
	o.result.TransferredBytes, o.result.RepeatedBytes = o.session.GetSentBytes()
	if omittedCount := o.errorCount - len(o.errs); omittedCount > 0 {
		o.errs = append(o.errs, fmt.Errorf("%d more entries were not saved", omittedCount))
	}
	if len(o.missing) > 0 {
		slices.SortFunc(o.missing, exnode.MissingExtent.Compare)
		o.errs = append(o.errs, &exnode.MissingExtentsError{Extents: o.missing})
	}
	return o.result, errors.Join(append([]error{fatalErr}, o.errs...)...)
}

// saveFile is startFile for an entry of a depth-first walk. It records the result.
func (o *operation) saveFile(source *sourceFile) {
	isDirectory := source.attributes.Type == exnode.TypeDirectory
	o.directories.advanceWalk(source.path, isDirectory)
	finish := o.directories.beginEntry(source.path, isDirectory)
	o.startFile(source, func(saved session.Saved, err error) { finish(o.recordFile(source, saved, err)) })
}

// startFile queues a file's extents, and then commits it and calls onDone in the background. Calls come
// from one goroutine, so files are sent one after another and each is saved as early as possible.
func (o *operation) startFile(source *sourceFile, onDone func(session.Saved, error)) {
	commit := o.queueFile(source)
	if source.saved != nil && !source.saved.needsCommit && !o.options.RemoveSource { // a removal takes time
		onDone(commit())
		return
	}
	o.commits.Go(func() error {
		onDone(commit())
		return nil
	})
}

// queueFile queues a file's extents. The caller must call commit, which waits for them and saves the file.
func (o *operation) queueFile(source *sourceFile) (commit func() (session.Saved, error)) {
	var hasher *trailingMD5
	countBytes := func(byteCount int64) {
		source.countedBytes.Add(byteCount)
		hasher.notifyProgress()
		o.addBytes(byteCount)
	}
	if source.saved != nil {
		source.skippedBytes = source.size
	}
	source.countedBytes.Store(source.skippedBytes) // the caller has added them to the progress
	if source.saved != nil && !source.saved.needsCommit {
		return func() (session.Saved, error) { return source.saved.Saved, nil }
	}
	file := o.session.NewFile(o.ctx, source.path, source.data)
	file.SetPendingMode(source.attributes.Mode)
	if source.replacedPolicy != nil {
		file.SetPolicy(o.session.GetInheritedPolicy(*source.replacedPolicy))
	}
	if source.hasTrailingMD5 && source.saved == nil {
		hasher = startTrailingMD5(file.Context(), source.data, source.size, &source.countedBytes)
	}
	if source.extents != nil {
		if err := source.addExtents(file, countBytes); err != nil {
			file.Abort()
			return func() (session.Saved, error) { return session.Saved{}, err }
		}
	}
	return func() (session.Saved, error) {
		message := o.options.newCommit(source.attributes, source.size)
		message.IsSameContent = source.isSameContent
		switch {
		case source.saved != nil:
			message.KeepContentId = uint64(source.saved.Content)
		case o.options.checksReplacedVersion() && source.attributes.Type == exnode.TypeFile:
			message.IfVersion = new(uint64(source.replacedVersion))
		case source.preservesOnlyCopy && o.options.IfVersion == nil:
			message.IfOnlyCopyVersion = new(uint64(source.replacedVersion))
		}
		if source.prefix != nil {
			message.PrefixContentId, message.PrefixLength = uint64(source.prefix.remote.Content), source.prefix.length
		}
		return file.Commit(message, func() (err error) {
			if hasher != nil {
				source.checksums, err = hasher.waitForResult()
			}
			if err == nil && source.checkSource != nil {
				err = source.checkSource()
			}
			message.Checksums = source.checksums
			return err
		})
	}
}
