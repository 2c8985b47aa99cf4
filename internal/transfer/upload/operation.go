package upload

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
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
	cluster session.Cluster
	reader  listing.Reader
	md5s    *md5Budget
	ctx     context.Context
	cancel  context.CancelCauseFunc

	root string
	// isRootNew means that nothing is at root, until the first declarations. wasUnfinished means that root had marks at first, or keeps one of a deleted output.
	isRootNew, wasUnfinished bool
	// leavesRootOpen keeps a successful operation from completing its upload.
	leavesRootOpen bool

	modes *localsource.DirectoryModes // of the source, if it has directories

	session *session.Session
	commits errgroup.Group

	resultMutex sync.Mutex // guards the fields below
	results
	private entryCount // the entries sent that other users cannot read
}

// newOperation returns an operation without a root or a session. The caller must call its cancel function.
func (e *Engine) newOperation(ctx context.Context, options Options) *operation {
	o := &operation{reporter: reporter{options: options}, cluster: e.cluster, reader: e.reader, md5s: e.md5s}
	o.ctx, o.cancel = context.WithCancelCause(transport.WithPurpose(ctx, transport.PurposeInspect)) // a comparison is no download
	return o
}

// runOnce runs saveFiles in a session of its own at root, which is a result of resolveRoot.
func (o *operation) runOnce(root exnode.File, upload session.Options, saveFiles func() error) (Result, error) {
	defer o.cancel(nil)
	o.setRoot(root)
	if err := o.openSession(upload); err != nil {
		return Result{}, err
	}
	return o.run(saveFiles)
}

// setRoot takes a result of resolveRoot.
func (o *operation) setRoot(root exnode.File) {
	o.root, o.isRootNew, o.wasUnfinished = root.Path, root.Type == "", len(root.Tree.Unfinished) > 0
}

func (o *operation) getRemotePath(relativePath string) string { return path.Join(o.root, relativePath) }

func (o *operation) getRelativePath(remotePath string) string {
	return strings.TrimPrefix(strings.TrimPrefix(remotePath, o.root), "/")
}

// getFinalPath returns the path that an entry has once it is published.
func getFinalPath(remotePath string) string {
	staged, _ := exnode.ParseStagedPath(remotePath)
	return cmp.Or(staged.FinalPath, remotePath)
}

func getUploadKind(isTree bool) pb.UploadKind {
	if isTree {
		return pb.UploadKind_UPLOAD_KIND_TREE
	}
	return pb.UploadKind_UPLOAD_KIND_FILE
}

func (o *operation) openSession(upload session.Options) (err error) {
	upload.Root, upload.Policy, upload.OnWait = o.root, o.options.getPolicy(), o.reportWait
	if upload.GetProgress = o.encodeProgress; o.modes != nil {
		upload.GetClosedBits = func(remotePath string) fs.FileMode {
			return o.modes.GetClosedBits(o.getRelativePath(getFinalPath(remotePath)))
		}
	}
	o.session, err = session.Open(o.ctx, o.cluster, upload)
	return err
}

// run lets saveFiles queue its files, waits for them, and closes the session.
func (o *operation) run(saveFiles func() error) (Result, error) {
	o.commits.SetLimit(chooseFilesInFlight(o.session.GetManagerLatency(), budget.Get().Buffers.GetAllowance(0)))
	if err := saveFiles(); err != nil {
		o.cancel(err)
	}
	_ = o.commits.Wait() // the commits record their own errors
	fatalErr, outcome := o.session.Err(), o.getOutcome()
	if outcome == session.Completed && o.leavesRootOpen {
		outcome = session.Dropped
	} else if o.totals.AwaitsShards { // the last shard may have ended the upload already
		fatalErr, outcome = nil, session.Incomplete
	}
	if fatalErr = cmp.Or(fatalErr, o.session.Close(outcome)); fatalErr == nil && outcome == session.Completed {
		fatalErr = o.reportUnfinished()
	}
	o.reportModes()
	o.totals.TransferredBytes, o.totals.RepeatedBytes = o.session.GetSentBytes()
	return o.totals, errors.Join(fatalErr, o.getError())
}

// expectCompletion lets the request with the last commit close the upload, unless something has failed. Every entry must have been passed to startFile.
func (o *operation) expectCompletion() {
	if o.getOutcome() == session.Completed {
		o.session.ExpectCompletion()
	}
}

// startFile queues a file's extents, and then commits it and calls onDone in the background. Calls come
// from one goroutine, so files are sent one after another and each is saved as early as possible.
func (o *operation) startFile(source *sourceFile, onDone func(session.Saved, error)) {
	commit := o.queueFile(source)
	o.commits.Go(func() error {
		onDone(commit())
		return nil
	})
}

// queueFile queues a file's extents. The caller must call commit, which waits for them and saves the file.
func (o *operation) queueFile(source *sourceFile) (commit func() (session.Saved, error)) {
	countBytes := func(byteCount int64) {
		source.countedBytes.Add(byteCount)
		if source.size > maxMD5WaitBytes {
			o.md5s.recordUpload(byteCount)
		}
		o.addBytes(byteCount)
	}
	if source.saved != nil {
		source.skippedBytes = source.size
	}
	source.countedBytes.Store(source.skippedBytes) // the caller has added them to the progress
	if source.isUnchanged() {
		return func() (session.Saved, error) { return source.saved.Saved, nil }
	}
	file := o.session.NewFile(o.ctx, source.path, source.data)
	file.SetPendingMode(source.attributes.Mode)
	if source.replacedPolicy != nil {
		file.SetPolicy(o.session.GetInheritedPolicy(*source.replacedPolicy))
	}
	if source.extents != nil {
		if err := source.addExtents(file, countBytes); err != nil {
			file.Abort()
			source.reader.close()
			return func() (session.Saved, error) { return session.Saved{}, err }
		}
	}
	return func() (session.Saved, error) {
		defer source.reader.close()
		if source.joinPiece != nil {
			return source.joinPiece(file)
		}
		message := o.encodeCommit(source)
		return file.Commit(message, func() (err error) {
			if source.declaration != nil {
				_, _ = source.declaration.Wait() // the commit meets the same failure
			}
			if source.checkSource != nil {
				err = source.checkSource()
			}
			message.Checksums, message.Attributes.SourceFingerprint = source.checksums, source.attributes.SourceFingerprint
			return err
		})
	}
}

func (o *operation) encodeCommit(source *sourceFile) *pb.FileCommit {
	message := o.options.newCommit(source.attributes, source.size)
	message.IsSameContent, message.SameContentId = source.sameContent != 0, uint64(source.sameContent)
	message.IsDeclared = source.declaration != nil && !source.hasContent() && o.options.Watch == nil && !exnode.IsStagedPath(source.path)
	message.IsUnfinished = o.options.Watch != nil && !o.options.Watch.ByAge && source.path == o.root
	// The directory may have been moved. A watch declares it again; the commit would create it private and unmarked.
	if o.options.Watch != nil && source.path != o.root && len(message.GetRequiredDirectory()) == 0 {
		message.RequiredDirectory = []byte(path.Dir(source.path))
		if staged, isStaged := exnode.ParseStagedPath(source.path); isStaged && staged.FinalPath == staged.OutputPath {
			message.RequiredDirectory = []byte(path.Dir(staged.Directory))
		}
	}
	if source.saved != nil {
		message.KeepContentId = uint64(source.saved.Content)
	} else if source.prefix.getLength() > 0 {
		message.PrefixContentId, message.PrefixLength = uint64(source.prefix.remote.Content), source.prefix.length
	}
	return message
}
