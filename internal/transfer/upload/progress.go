package upload

import (
	"errors"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Progress is the state of an upload.
type Progress = transferapi.Progress

// The kinds of action.
const (
	ActionSave    = "save"
	ActionRemove  = "remove"  // the local file
	ActionPublish = "publish" // an output, which may be a directory
)

// Action is something that an upload has done to a regular file, or would do in a dry run.
type Action = transferapi.PutAction

// reporter serialises the callbacks of one upload.
type reporter struct {
	options       Options
	callbackMutex sync.Mutex

	// progressMutex is never held during a callback, so that a blocked one cannot delay a heartbeat.
	progressMutex sync.Mutex
	progress      Progress
	storedBytes   atomic.Int64

	tinyExtentsOnce sync.Once
}

// invokeCallback does nothing if callback is nil.
func invokeCallback[Value any](r *reporter, callback func(Value), value Value) {
	if callback != nil {
		r.callbackMutex.Lock()
		defer r.callbackMutex.Unlock()
		callback(value)
	}
}

func (r *reporter) sendNotice(message string)  { invokeCallback(r, r.options.OnNotice, message) }
func (r *reporter) reportAction(action Action) { invokeCallback(r, r.options.OnAction, action) }

func (r *reporter) addProgress(change Progress) {
	r.progressMutex.Lock()
	r.progress.Add(change)
	if r.progressMutex.Unlock(); r.options.OnProgress != nil {
		invokeCallback(r, func(r *reporter) { r.options.OnProgress(r.getProgress()) }, r)
	}
}

func (r *reporter) addBytes(byteCount int64) {
	r.storedBytes.Add(byteCount)
	r.addProgress(Progress{Bytes: byteCount})
}

func (r *reporter) getProgress() Progress {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	return r.progress
}

// encodeProgress returns what a heartbeat reports, which is nil until the upload has found or stored a byte.
func (r *reporter) encodeProgress() *pb.UploadProgress {
	if progress := r.getProgress(); progress.Bytes != 0 || progress.TotalBytes != 0 {
		return &pb.UploadProgress{DoneBytes: progress.Bytes, TotalBytes: progress.TotalBytes, StoredBytes: r.storedBytes.Load()}
	}
	return nil
}

func (r *reporter) reportWait(reason error) {
	if rpcErr, ok := errors.AsType[*connect.Error](reason); ok {
		reason = rpcErr.Unwrap()
	}
	r.sendNotice("waiting: " + reason.Error())
}
