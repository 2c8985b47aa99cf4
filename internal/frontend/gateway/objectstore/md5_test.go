package objectstore

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	expectedMD5 = "0123456789abcdef0123456789abcdef"
	computeTime = time.Hour + time.Second
)

func newObjectWithoutMD5() Object {
	var entry client.Entry
	entry.Path, entry.Type, entry.Content, entry.Size = "/bucket/key", exnode.TypeFile, 7, 1<<40
	return decodeObject(entry)
}

// newSlowSource returns a source whose computations take computeTime, and counts those that have started and ended.
func newSlowSource() (source *MD5Source, startCount, endCount *atomic.Int64) {
	startCount, endCount = new(atomic.Int64), new(atomic.Int64)
	return newMD5Source(func(ctx context.Context, _ exnode.File) (computedMD5, error) {
		startCount.Add(1)
		defer endCount.Add(1)
		return computedMD5{sum: expectedMD5}, wait.Sleep(ctx, computeTime)
	}), startCount, endCount
}

func TestRequestsAndRetriesShareOneComputation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, startCount, _ := newSlowSource()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := source.AddMD5(ctx, newObjectWithoutMD5(), func() {})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Minute)

		var requests sync.WaitGroup
		for range 3 {
			requests.Go(func() {
				noticeCount := 0
				object, err := source.AddMD5(t.Context(), newObjectWithoutMD5(), func() { noticeCount++ })
				assert.NoError(t, err)
				assert.Equal(t, expectedMD5, object.entry.Checksums.MD5)
				assert.Equal(t, int((computeTime-6*time.Minute)/waitNoticeInterval), noticeCount)
			})
		}
		requests.Wait()
		object, err := source.AddMD5(t.Context(), newObjectWithoutMD5(), nil)
		require.NoError(t, err)
		require.Equal(t, expectedMD5, object.entry.Checksums.MD5)
		require.EqualValues(t, 1, startCount.Load())
	})
}

func TestAbandonedComputationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, startCount, endCount := newSlowSource()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := source.AddMD5(ctx, newObjectWithoutMD5(), nil)
		require.Error(t, err)
		time.Sleep(abandonedMD5Timeout)
		require.EqualValues(t, 1, endCount.Load())
		_, err = source.AddMD5(t.Context(), newObjectWithoutMD5(), func() {})
		require.NoError(t, err)
		require.EqualValues(t, 2, startCount.Load())
	})
}

func TestObjectWhoseMD5FailsIsNotDescribed(t *testing.T) {
	readErr := errors.New("missing extent")
	source := newMD5Source(func(context.Context, exnode.File) (computedMD5, error) { return computedMD5{}, readErr })
	object := newObjectWithoutMD5()
	object.Headers[md5Header] = "c2hvcnQ=" // rclone ignores a value of another length
	_, err := source.AddMD5(t.Context(), object, nil)
	require.ErrorIs(t, err, readErr)
}

func TestPlaceholderEqualsNoFile(t *testing.T) {
	entry := newObjectWithoutMD5().entry
	entry.Content, entry.Tree.Unfinished = 0, make([]exnode.UnfinishedMark, 1)
	require.Equal(t, strings.Repeat("0", 32), decodeObject(entry).ETag)
}
