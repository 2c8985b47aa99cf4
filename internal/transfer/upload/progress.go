package upload

import (
	"errors"
	"sync"

	"connectrpc.com/connect"
)

// Progress is the state of an upload. A total is zero while it is unknown.
type Progress struct {
	Files, TotalFiles int64
	Bytes, TotalBytes int64
}

// reporter serialises the callbacks of one upload.
type reporter struct {
	options  Options
	mutex    sync.Mutex
	progress Progress
}

func (r *reporter) addProgress(change Progress) {
	if r.options.OnProgress == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.Files += change.Files
	r.progress.TotalFiles += change.TotalFiles
	r.progress.Bytes += change.Bytes
	r.progress.TotalBytes += change.TotalBytes
	r.options.OnProgress(r.progress)
}

func (r *reporter) addBytes(byteCount int64) { r.addProgress(Progress{Bytes: byteCount}) }

func (r *reporter) sendNotice(message string) {
	if r.options.OnNotice != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.options.OnNotice(message)
	}
}

func (r *reporter) reportWait(reason error) {
	if rpcErr, ok := errors.AsType[*connect.Error](reason); ok {
		reason = rpcErr.Unwrap()
	}
	r.sendNotice("waiting: " + reason.Error())
}
