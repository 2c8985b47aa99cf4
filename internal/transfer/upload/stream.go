package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	// A stream of up to maxSharedStreamBytes shares a session, and so its requests, with others.
	maxSharedStreamBytes = 16 << 20
	// maxHeadBytes are read before a session is chosen, which finds the length of a short stream.
	maxHeadBytes = 1 << 20
	// maxStreamExtentSize lets enough buffered extents be in flight to fill a fast link.
	maxStreamExtentSize = 16 << 20
)

// defaultStreamMode is 0644 less the umask. Only setting that can read it, so this happens before any goroutine creates a file.
var defaultStreamMode = func() fs.FileMode {
	umask := syscall.Umask(0o077)
	syscall.Umask(umask)
	return 0o644 &^ fs.FileMode(umask)
}()

// StreamOptions are the options of PutStream.
type StreamOptions struct {
	Options
	// SizeHint, if set, is the expected length. An upload that cannot fit is then refused early.
	SizeHint int64
	// FailsFollowers makes readers that follow the destination fail if this upload does, until the file is saved. It also
	// lets the process be suspended for a week. By default a stream that fails, or is silent for T, leaves no trace.
	FailsFollowers bool
	// SkipMD5 skips computing the MD5 that is stored with a stream, for a caller that keeps its own.
	SkipMD5 bool
	// GetAttributes, if set, is called at the end of the input. It supplies the file's mode,
	// modification time and metadata, or an error that aborts the upload.
	GetAttributes func() (exnode.Attributes, error)
}

// streamUpload is the state of one PutStream.
type streamUpload struct {
	reporter
	StreamOptions
	engine *Engine
	path   string
	input  io.Reader
	quota  *bufferQuota
	md5    *backgroundMD5
	size   int64 // read so far
}

// contextReader fails once ctx has ended. A slow input would otherwise be read until a buffer is full.
type contextReader struct {
	ctx   context.Context
	input io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}

// PutStream saves everything that input yields as the file at remotePath.
func (e *Engine) PutStream(ctx context.Context, input io.Reader, remotePath string, options StreamOptions) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	input = contextReader{ctx, input}
	options.SizeHint = max(0, options.SizeHint) // net/http reports an unknown length as -1
	u := &streamUpload{
		reporter: reporter{options: options.Options}, StreamOptions: options, engine: e,
		path: remotePath, input: input, quota: newBufferQuota(budget.Get().Buffers), md5: newBackgroundMD5(e.md5s),
	}
	defer u.quota.close()
	defer u.md5.giveUp()
	isShort := options.SizeHint <= maxSharedStreamBytes
	if options.SizeHint < maxHeadBytes {
		head, isWhole, err := readBuffer(input, 0, maxHeadBytes)
		if err != nil {
			return Result{}, err
		}
		defer head.release()
		u.input = io.NewSectionReader(head, 0, head.end)
		if isWhole {
			u.SizeHint = head.end
		} else {
			u.input = io.MultiReader(u.input, input)
		}
		isShort = isWhole
	}
	u.addProgress(Progress{TotalFiles: 1, TotalBytes: u.SizeHint})
	// A shared session cannot tell one caller why it waits, nor be interrupted for one.
	if isShort && options.OnNotice == nil && !options.FailsFollowers {
		return e.putInSharedSession(ctx, u)
	}
	return e.putInOwnSession(ctx, u)
}

func (e *Engine) putInOwnSession(ctx context.Context, u *streamUpload) (Result, error) {
	var kind pb.UploadKind
	if u.FailsFollowers {
		kind = pb.UploadKind_UPLOAD_KIND_FILE
	}
	s, err := session.Open(ctx, e.cluster, session.Options{
		Root: u.path, Policy: u.getPolicy(), ExpectedBytes: u.SizeHint, OnWait: u.reportWait, Kind: kind, GetProgress: u.encodeProgress,
	})
	if err != nil {
		return Result{}, err
	}
	var result Result
	if err = s.Reserve(ctx, u.SizeHint); err == nil {
		result, err = u.saveStream(ctx, s, true)
	}
	switch {
	case err == nil:
		err = s.Close(session.Completed)
	case u.FailsFollowers && !isWriteConflict(err):
		_ = s.Close(session.Incomplete)
	default:
		_ = s.Close(session.Dropped)
	}
	result.TransferredBytes, result.RepeatedBytes = s.GetSentBytes()
	return result, err
}

// putInSharedSession leaves a stream that has to wait for space to a session of its own, where it delays no other.
func (e *Engine) putInSharedSession(ctx context.Context, u *streamUpload) (result Result, err error) {
	options := session.Options{Root: "/", Policy: u.getPolicy(), ExpectedBytes: maxSharedStreamBytes, IsShared: true}
	isRefused := false
	err = e.shared.withSession(options, u.path, func(s *session.Session) (err error) {
		err = s.TryReserve(ctx, u.SizeHint)
		if isRefused = connect.CodeOf(err) == connect.CodeResourceExhausted; err == nil {
			result, err = u.saveStream(ctx, s, false)
		}
		return err
	})
	if isRefused {
		return e.putInOwnSession(ctx, u)
	}
	return result, err
}

// saveStream requires that SizeHint bytes are reserved in s.
func (u *streamUpload) saveStream(ctx context.Context, s *session.Session, isOwnSession bool) (Result, error) {
	file := s.NewFile(ctx, u.path, nil)
	if isOwnSession {
		s.ExpectCompletion()
	}
	if u.GetAttributes == nil {
		file.SetPendingMode(defaultStreamMode)
	}
	if u.SkipMD5 {
		u.md5.giveUp()
	}
	var err error
	for isLast := false; !isLast && err == nil; {
		isLast, err = u.sendBuffer(s, file)
	}
	attributes := exnode.Attributes{Mode: defaultStreamMode, ModTime: time.Now()}
	if err == nil && u.GetAttributes != nil {
		attributes, err = u.GetAttributes()
	}
	if diversion, isDiverted := errors.AsType[*Diversion](err); isDiverted {
		return Result{}, u.saveDiverted(ctx, file, diversion)
	} else if err != nil {
		file.Abort()
		return Result{}, err
	}
	attributes.Type = exnode.TypeFile
	commit := u.newCommit(attributes, u.size)
	commit.KeepsMode = u.KeepMode || u.GetAttributes == nil
	saved, err := file.Commit(commit, func() error {
		if !u.SkipMD5 {
			commit.Checksums = u.md5.finishChecksums(u.size)
		}
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	u.addProgress(Progress{Files: 1})
	result := Result{Files: 1, Bytes: u.size, TransferredBytes: u.size, Version: saved.Version, Content: saved.Content}
	if u.Retention > 0 {
		result.ExpiringFiles = 1
	} else if saved.HasLostExpiry {
		result.FilesMadePermanent = 1
	}
	return result, nil
}

// sendBuffer reads the next batch of extents from the input, adds it to file, and reports whether it was the last.
func (u *streamUpload) sendBuffer(s *session.Session, file *session.File) (bool, error) {
	maxBufferSize := u.quota.getMaxBufferSize()
	extentSize := cmp.Or(u.ExtentSize, min(u.chooseExtentSize(max(u.size, u.SizeHint), s.GetDepotFreeBytes()), maxStreamExtentSize, maxBufferSize))
	bufferSize := extentSize * min(max(min(replicate.MaxBatchBytes, maxBufferSize)/extentSize, 1), replicate.MaxBatchExtents)
	releaseQuota, err := u.quota.acquire(file.Context(), bufferSize)
	if err != nil {
		return false, err
	}
	buffer, isLast, err := readBuffer(u.input, u.size, bufferSize)
	if err != nil {
		return false, err
	}
	if err := s.Reserve(file.Context(), max(0, buffer.end-max(u.size, u.SizeHint))); err != nil {
		return false, err
	}
	u.size = buffer.end
	u.warnOfTinyExtents(u.size)
	u.md5.extendInput(buffer, buffer.end)

	addedAt := time.Now()
	countBytes := func(byteCount int64) {
		if u.addBytes(byteCount); buffer.end > maxMD5WaitBytes {
			u.md5.budget.recordUpload(byteCount)
		}
	}
	batch := session.Batch{Extents: slices.Collect(buffer.cutExtents(buffer, extentSize)), OnProgress: countBytes, OnRegistered: func() {
		u.md5.releaseInput(buffer.end)
		if buffer.release(); !isLast {
			u.quota.memory.SetUploadDemand(u.quota.estimateDemand(time.Since(addedAt), u.engine.cluster.Network.Send.GetGoodput()))
		}
		releaseQuota()
	}}
	if isLast {
		return true, file.AddLast(batch)
	}
	return false, file.Add(batch)
}

// Diversion is an error of [StreamOptions.GetAttributes]. PutStream then leaves its own path unchanged, saves the input at Path
// instead, and returns the Diversion, or the error of that save.
type Diversion struct {
	Path       string
	Attributes exnode.Attributes
}

func (d *Diversion) Error() string { return fmt.Sprintf("the stream was saved at %q instead", d.Path) }

// saveDiverted copies the pending file from depot to depot, because the catalog commits it only at the path at which it began.
func (u *streamUpload) saveDiverted(ctx context.Context, file *session.File, diversion *Diversion) error {
	registered, err := file.Commit(nil, nil)
	if err != nil {
		return err
	}
	pending := exnode.File{Attributes: diversion.Attributes, Content: registered.Content, Size: u.size}
	pending.Type = exnode.TypeFile
	source := exnode.ExNode{File: pending, Extents: u.engine.reader.Extents(ctx, listing.Entry{File: pending})}
	if _, err := u.engine.Copy(ctx, source, diversion.Path, Options{}); err != nil {
		return err
	}
	return diversion
}
