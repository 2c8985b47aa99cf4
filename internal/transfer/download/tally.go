package download

import (
	"errors"
	"fmt"
	"maps"
	"sync"
)

// maxReportedErrors bounds the error text when, for example, no file can be written.
const maxReportedErrors = 10

// tally accumulates the progress and failures of a transfer. It is safe for concurrent use.
type tally struct {
	onProgress func(Progress)
	onNotice   func(message string)

	mutex      sync.Mutex
	progress   Progress
	result     Result
	missing    missingSet
	superseded []string
	errs       []error
	errorCount int
}

func newTally(onProgress func(Progress), onNotice func(message string)) *tally {
	return &tally{onProgress: onProgress, onNotice: onNotice, missing: missingSet{}}
}

func (t *tally) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	before := t.progress
	change()
	if t.onProgress != nil && t.progress != before {
		t.onProgress(t.progress)
	}
}

func (t *tally) reportNotice(message string) {
	if t.onNotice != nil {
		t.update(func() { t.onNotice(message) })
	}
}

func (t *tally) setTotals(fileCount, byteCount int64) {
	t.update(func() { t.progress.TotalFiles, t.progress.TotalBytes = fileCount, byteCount })
}

// addLocalBytes counts bytes that the destination already has.
func (t *tally) addLocalBytes(byteCount int64) {
	t.update(func() { t.progress.Bytes += byteCount })
}

func (t *tally) addTransferredBytes(byteCount int64) {
	t.update(func() {
		t.progress.Bytes += byteCount
		t.result.TransferredBytes += byteCount
	})
}

func (t *tally) addDeliveredFile(size int64) {
	t.update(func() {
		t.progress.Files++
		t.result.Files++
		t.result.Bytes += size
	})
}

func (t *tally) addMissing(missing missingSet) {
	t.update(func() { maps.Copy(t.missing, missing) })
}

func (t *tally) addSuperseded(remotePath string) {
	t.update(func() { t.superseded = append(t.superseded, remotePath) })
}

func (t *tally) takeSuperseded() (remotePaths []string) {
	t.update(func() { remotePaths, t.superseded = t.superseded, nil })
	return remotePaths
}

// addError ignores nil.
func (t *tally) addError(err error) {
	if err == nil {
		return
	}
	t.update(func() {
		t.errorCount++
		if t.errorCount <= maxReportedErrors {
			t.errs = append(t.errs, err)
		}
	})
}

// toError is called after the transfer has ended.
func (t *tally) toError() error {
	var omitted error
	if count := t.errorCount - len(t.errs); count > 0 {
		omitted = fmt.Errorf("%d more errors are not shown", count)
	}
	return errors.Join(errors.Join(t.errs...), omitted, t.missing.toError())
}
