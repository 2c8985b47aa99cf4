package objectstore

import (
	"context"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// A survey is used for minSurveyLifetime, or for surveyLifetimeFactor times its duration if that is longer.
const minSurveyLifetime, surveyLifetimeFactor = time.Second, 10

// LostContents finds the files that have a lost extent, with one survey for all requests. Its zero value is ready for concurrent use.
type LostContents struct {
	surveys singleflight.Group
	last    atomic.Pointer[lossSurvey]
}

type lossSurvey struct {
	isLost    map[exnode.ContentID]bool
	expiresAt time.Time
}

func (l *LostContents) getSurvey(ctx context.Context, c *client.Client) (*lossSurvey, error) {
	if last := l.last.Load(); last != nil && time.Now().Before(last.expiresAt) {
		return last, nil
	}
	select {
	case result := <-l.surveys.DoChan("", func() (any, error) { return nil, l.runSurvey(context.WithoutCancel(ctx), c) }):
		return l.last.Load(), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runSurvey reads the ranking of damaged files up to the first that has lost nothing.
func (l *LostContents) runSurvey(ctx context.Context, c *client.Client) error {
	survey, startedAt := &lossSurvey{isLost: map[exnode.ContentID]bool{}}, time.Now()
	for last, limit, hasMore := (client.DamagedFile{}), 1, true; hasMore; limit = math.MaxInt {
		page, err := c.ListDamagedFiles(ctx, last, limit)
		if err != nil {
			return err
		}
		for _, last = range page.Files {
			survey.isLost[last.Content] = last.LostExtents > 0
		}
		hasMore = page.HasNext() && last.LostExtents > 0
	}
	survey.expiresAt = time.Now().Add(max(minSurveyLifetime, surveyLifetimeFactor*time.Since(startedAt)))
	l.last.Store(survey)
	return nil
}

// maskIfLost gives a file that has a lost extent the ETag and times of a placeholder, so that
// no sync tool takes it for a copy of its source. It keeps its size, because its other extents can be read.
func (s Store) maskIfLost(ctx context.Context, entry client.Entry) (client.Entry, error) {
	if s.Lost == nil || entry.Content == 0 || entry.Size == 0 {
		return entry, nil
	}
	survey, err := s.Lost.getSurvey(ctx, s.Client)
	if err != nil || !survey.isLost[entry.Content] {
		return entry, err
	}
	masked := client.Entry{File: entry.File}
	sourceTime := entry.ModTime.Unix()
	if seconds, err := strconv.ParseFloat(entry.Metadata[headerKeyPrefix+"x-amz-meta-mtime"], 64); err == nil {
		sourceTime = int64(seconds)
	}
	masked.ModTime, masked.Metadata = time.Unix(sourceTime-1, 0), nil
	masked.Checksums, masked.HasLateMD5 = exnode.Checksums{MD5: placeholderETag}, false
	return masked, nil
}
