package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// task is the state of a range, or of a part of it, within a job. The job's mutex guards it.
type task struct {
	Range
	origin *Range
	// isStarted means that a request has been sent for it, after which it is not divided.
	isStarted     bool
	replacedCount int
	// reconnectionCount is the number of its silent requests that have been ended for a new connection.
	reconnectionCount int
	// filled is the length of the prefix that has arrived. Every
	// attempt starts there, so a failover repeats at most one block.
	filled int64
	// requests has one element for each source that is being read or has failed.
	requests []*sourceRequest
	// retriedDepots have failed by themselves, not by a cancellation, and have been made untried again.
	retriedDepots []exnode.Depot
	// skipsSiteCache is set once a cache of the reader's site could not load the extent.
	skipsSiteCache bool
	announcement   *announcement // nil without AnnouncedCache
}

// sourceRequest is one task's part in one attempt.
type sourceRequest struct {
	task    *task
	attempt *attempt
	source  source
	// hashes belong to the attempt's goroutine.
	hashes exnode.BlockHashes
	// err is nil while the attempt runs, and filledAtFailure is task.filled when it was set.
	err             error
	filledAtFailure int64
}

func (t *task) isFinished() bool { return t.filled == t.Length || t.Err != nil }

// splitOff shortens an unstarted task to at most length bytes, at a block boundary, and returns a task for the rest.
// It returns nil if that would leave either empty.
func (t *task) splitOff(length int64) *task {
	start, _ := t.getRemainingRange()
	length = (start+length)/exnode.BlockSize*exnode.BlockSize - start
	if t.isStarted || length <= 0 || length >= t.Length {
		return nil
	}
	rest := &task{Range: t.Range, origin: t.origin, announcement: t.announcement}
	rest.Offset, rest.Length, t.Length = t.Offset+length, t.Length-length, length
	if t.Buffer != nil {
		rest.Buffer, t.Buffer = t.Buffer[length:], t.Buffer[:length]
	}
	return rest
}

// reportResult gives the caller's range the outcome of a finished task.
func (t *task) reportResult() {
	t.origin.Err, t.origin.WasRefreshed = cmp.Or(t.origin.Err, t.Err), t.origin.WasRefreshed || t.WasRefreshed
}

// getRemainingRange returns the bounds, within the extent, of the bytes that have not arrived.
func (t *task) getRemainingRange() (start, end int64) {
	start = t.Offset - t.Extent.Offset
	return start + t.filled, start + t.Length
}

// acceptBlock takes the new bytes of a block at offset in the extent, and reports whether there were any.
func (t *task) acceptBlock(offset int64, block []byte) bool {
	start, _ := t.getRemainingRange()
	if t.isFinished() || start < offset || start >= offset+int64(len(block)) {
		return false
	}
	byteCount := int64(len(block))
	if t.Buffer != nil {
		byteCount = int64(copy(t.Buffer[t.filled:], block[start-offset:]))
	}
	if t.filled += byteCount; t.OnProgress != nil {
		t.OnProgress(byteCount)
	}
	return true
}

func (t *task) hasRunningAttempt(matches func(*attempt) bool) bool {
	return slices.ContainsFunc(t.requests, func(r *sourceRequest) bool { return r.err == nil && matches(r.attempt) })
}

func (t *task) findRequest(candidate source) *sourceRequest {
	for _, request := range t.requests {
		if request.source.ReadKey == candidate.ReadKey && request.source.sharesRequestWith(candidate) {
			return request
		}
	}
	return nil
}

// forgetTransientFailures makes the replicas that might do better next time untried again.
func (t *task) forgetTransientFailures() {
	t.requests = slices.DeleteFunc(t.requests, func(r *sourceRequest) bool {
		isTransient := r.err != nil && !r.hasFailedPermanently()
		if isTransient && !r.attempt.isCancelled && !slices.Contains(t.retriedDepots, r.source.Depot) {
			t.retriedDepots = append(t.retriedDepots, r.source.Depot)
		}
		return isTransient
	})
}

// hasFailedPermanently is false for a corrupt replica once another has supplied the bad block, and for a cache that only did not answer.
func (r *sourceRequest) hasFailedPermanently() bool {
	if r.source.kind != kindReplica {
		return r.err != nil && r.attempt.err == nil
	}
	return isDataLoss(r.err) && r.filledAtFailure == r.task.filled
}

func isDataLoss(err error) bool {
	return errors.Is(err, depotclient.ErrAbsent) || errors.Is(err, depotclient.ErrIncomplete) || errors.Is(err, depotclient.ErrCorrupt)
}

// IsReplicaFault reports whether a value of Range.Failures shows that the replica needs a check, and not only that its depot was unreachable.
func IsReplicaFault(err error) bool { return isDataLoss(err) || errors.Is(err, depotclient.ErrIO) }

// newMissingError says what became of each replica.
func (t *task) newMissingError() error {
	var reasons []string
	for _, replica := range t.Extent.Replicas {
		reason := "no response"
		if request := t.findRequest(source{replica, kindReplica}); request != nil && request.err != nil {
			reason = request.err.Error()
		}
		reasons = append(reasons, fmt.Sprintf("%s: %s", replica.Depot.Site, reason))
	}
	if len(reasons) == 0 {
		return fmt.Errorf("%w (the exNode lists none)", ErrMissing)
	}
	return fmt.Errorf("%w (%s)", ErrMissing, strings.Join(reasons, "; "))
}
