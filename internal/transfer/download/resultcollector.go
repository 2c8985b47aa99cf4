package download

import (
	"errors"
	"fmt"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
)

// maxReportedErrors bounds the error text when, for example, no file can be written.
const maxReportedErrors = 10

// resultCollector accumulates the progress and failures of a transfer. It is safe for concurrent use.
type resultCollector struct {
	onProgress func(Progress)
	onNotice   func(message string)
	// parent, if set, counts the transferred bytes too.
	parent *resultCollector

	mutex      sync.Mutex
	progress   Progress
	result     Result
	missing    missingSet
	replaced   []string
	errs       []error
	errorCount int
}

func newResultCollector(onProgress func(Progress), onNotice func(message string)) *resultCollector {
	return &resultCollector{onProgress: onProgress, onNotice: onNotice}
}

func (c *resultCollector) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	before := c.progress
	change()
	if c.onProgress != nil && c.progress != before {
		c.onProgress(c.progress)
	}
}

func (c *resultCollector) reportNotice(message string) {
	if c.onNotice != nil {
		c.update(func() { c.onNotice(message) })
	}
}

func (c *resultCollector) setTotals(fileCount, byteCount int64) {
	c.update(func() { c.progress.TotalFiles, c.progress.TotalBytes = fileCount, byteCount })
}

// addLocalBytes counts bytes that the destination already has.
func (c *resultCollector) addLocalBytes(byteCount int64) {
	c.update(func() { c.progress.Bytes += byteCount })
}

func (c *resultCollector) addTransferredBytes(byteCount int64) {
	c.update(func() {
		c.progress.Bytes += byteCount
		c.result.TransferredBytes += byteCount
	})
	if c.parent != nil {
		c.parent.addTransferredBytes(byteCount)
	}
}

func (c *resultCollector) addDeliveredFiles(fileCount, byteCount int64) {
	c.update(func() {
		c.progress.Files += fileCount
		c.result.Files += fileCount
		c.result.Bytes += byteCount
	})
}

func (c *resultCollector) addReplaced(remotePath string) {
	c.update(func() { c.replaced = append(c.replaced, remotePath) })
}

func (c *resultCollector) takeReplaced() (remotePaths []string) {
	c.update(func() { remotePaths, c.replaced = c.replaced, nil })
	return remotePaths
}

// addError ignores nil.
func (c *resultCollector) addError(err error) {
	if err == nil {
		return
	}
	c.update(func() {
		if missing, isMissing := errors.AsType[*exnode.MissingExtentsError](err); isMissing {
			c.missing.addExtents(missing.Cause, missing.Extents...)
			return
		}
		c.errorCount++
		if c.errorCount <= maxReportedErrors || errorkind.HasNewKind(err, c.errs) {
			c.errs = append(c.errs, err)
		}
	})
}

// toError is called after the transfer has ended.
func (c *resultCollector) toError() error {
	var omitted error
	if count := c.errorCount - len(c.errs); count > 0 {
		omitted = fmt.Errorf("%d more errors are not shown", count)
	}
	return errors.Join(errors.Join(c.errs...), omitted, c.missing.toError())
}
