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

func (p *Progress) add(change Progress) {
	*p = Progress{p.Files + change.Files, p.TotalFiles + change.TotalFiles, p.Bytes + change.Bytes, p.TotalBytes + change.TotalBytes}
}

// The kinds of action.
const (
	ActionSave    = "save"
	ActionRemove  = "remove"  // the local file
	ActionPublish = "publish" // an output, which may be a directory
)

// Action is something that an upload has done to a regular file, or would do in a dry run.
type Action struct {
	Kind                  string
	LocalPath, RemotePath string
	Size                  int64
}

// reporter serialises the callbacks of one upload.
type reporter struct {
	options  Options
	mutex    sync.Mutex
	progress Progress
	counter  progressCounter

	tinyExtentsOnce sync.Once
}

func (r *reporter) addProgress(change Progress) {
	r.counter.totalBytes.Add(change.TotalBytes)
	r.counter.doneBytes.Add(change.Bytes)
	if r.options.OnProgress == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.add(change)
	r.options.OnProgress(r.progress)
}

func (r *reporter) addBytes(byteCount int64) {
	r.counter.storedBytes.Add(byteCount)
	r.addProgress(Progress{Bytes: byteCount})
}

func (r *reporter) sendNotice(message string) {
	if r.options.OnNotice != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.options.OnNotice(message)
	}
}

func (r *reporter) reportAction(action Action) {
	if r.options.OnAction != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.options.OnAction(action)
	}
}

func (r *reporter) reportWait(reason error) {
	if rpcErr, ok := errors.AsType[*connect.Error](reason); ok {
		reason = rpcErr.Unwrap()
	}
	r.sendNotice("waiting: " + reason.Error())
}
