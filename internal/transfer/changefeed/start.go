package changefeed

import (
	"cmp"
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// maxStartError is the delay of a response up to which its revision counts as that of the request's time.
const maxStartError = 2 * time.Second

// SkipExisting makes a feed that has never polled start at the revision of startTime, however long the managers take to answer.
// Unless isExact, they no longer know when some changes were made, and it skips those too.
func (f *Feed) SkipExisting(ctx context.Context, startTime time.Time) (isExact bool, _ error) {
	const maxAttempts = 3
	if f.revision != 0 {
		return true, nil
	}
	sentAt, isExact := startTime, true
	response, err := f.requestChanges(ctx, 0)
	for attempt := 0; err == nil && attempt < maxAttempts && time.Since(sentAt) > maxStartError; attempt++ {
		request := newPollRequest(f.resolvedRoot, 0, 0)
		sentAt, request.AgeNanos = time.Now(), int64(time.Since(startTime))
		response, err = f.reader.Files.PollChanges(ctx, request)
		isExact = response.GetIsPastRevisionExact()
	}
	f.withLock(func() { f.skipUpTo(exnode.Version(cmp.Or(response.GetPastRevision(), response.GetRevision()))) })
	return isExact, err
}

// skipUpTo requires the mutex.
func (f *Feed) skipUpTo(revision exnode.Version) {
	f.revision, f.history, f.lacksRecords = revision, History{SkippedRevision: revision, LastChange: revision}, revision != 0
}
