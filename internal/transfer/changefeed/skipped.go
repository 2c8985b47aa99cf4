package changefeed

import (
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
)

// Consumers that divide a tree by the paths of its units must agree on those. But a change in a published output makes it an ordinary
// directory, whose files are the units for a consumer that is behind. So one that has skipped the output then scans it for its share.

// skippedDigest is in the record of a directory unit that was left to another consumer.
const skippedDigest Digest = 1

// SkipDelivery finishes a delivery that is another consumer's. It belongs to the goroutine of Poll.
func (f *Feed) SkipDelivery(delivery Delivery) {
	f.FinishDelivery(delivery, ErrAbandoned)
	if delivery.Type == exnode.TypeDirectory {
		f.withLock(func() {
			f.records.setRecord(delivery.Path, Record{LinkRevision: delivery.LinkRevision, Digest: skippedDigest})
			f.scanSkipped(delivery.Path, delivery.OutputPath)
		})
	}
}

// RestoreSkipRecords offers every unit again if the position lacks the records of those that were skipped. It must follow a successful Poll, in its goroutine.
func (f *Feed) RestoreSkipRecords() {
	f.withLock(func() {
		if f.isResumed && !f.hasSkipRecords {
			f.queueScan(f.root, f.history.SkippedRevision)
		}
		f.hasSkipRecords = true
	})
}

// scanSkipped queues a scan of the skipped directory at or above directory, unless it is still a unit. outputPath is the
// published output that directory is or lies in, if any. The caller holds the mutex.
func (f *Feed) scanSkipped(directory, outputPath string) {
	skipped, record := f.records.findSkipped(directory)
	if skipped != "" && f.findUnit(skipped, true, outputPath) == "" {
		f.records.deleteTree(skipped)
		f.vacancies[skipped] = record.LinkRevision // a copy is that of a predecessor
		f.queueScan(skipped, 0)
	}
}

// findSkipped returns the path and the record of the skipped directory at or above nodePath, or "".
func (t *recordTree) findSkipped(nodePath string) (string, Record) {
	node, rest := &t.root, strings.TrimPrefix(nodePath, "/")
	for node != nil && node.Digest != skippedDigest && rest != "" {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		node = node.children[name]
	}
	if node == nil || node.Digest != skippedDigest {
		return "", Record{}
	}
	return path.Clean(strings.TrimSuffix(nodePath, rest)), node.Record
}
