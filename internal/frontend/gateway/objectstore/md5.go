package objectstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// rclone takes two files of one size for equal if it finds no MD5, and "rclone move" then deletes one. It looks in the listing,
// and then sends a HEAD. So a HEAD is answered only with an MD5, which is computed if need be (journal/md5-on-demand.md).

const (
	// maxRunningMD5s bounds the objects that are read at once.
	maxRunningMD5s = 64
	// maxCachedMD5s bounds the results that the catalog has not stored, because the user may not write the file.
	maxCachedMD5s = 1 << 16
	// waitNoticeInterval is well below the 60 s read timeout of the AWS clients.
	waitNoticeInterval = 10 * time.Second
	// abandonedMD5Timeout ends a computation for which no request waits. Until then, a client's retry continues it.
	abandonedMD5Timeout = 2 * time.Minute
)

// hasMD5 reports whether the response to a HEAD states an MD5.
func (o Object) hasMD5() bool {
	stated, err := base64.StdEncoding.DecodeString(o.GetHeadersWithMD5()[md5Header])
	return !strings.Contains(o.ETag, "-") || err == nil && len(stated) == md5.Size
}

// contentKey identifies the bytes of a file. A restored catalog can assign an ID again.
type contentKey struct {
	id            exnode.ContentID
	size, modTime int64
}

// computedMD5 is hexadecimal.
type computedMD5 struct {
	sum      string
	isStored bool
}

// md5Job is the computation of one MD5.
type md5Job struct {
	abandonTimer *time.Timer
	done         chan struct{} // closed once the fields below are final
	result       computedMD5
	err          error
}

// MD5Source computes the MD5s that objects lack, once for all requests. It is safe for concurrent use.
type MD5Source struct {
	computeMD5 func(context.Context, exnode.File) (computedMD5, error)
	slots      chan struct{}
	results    *expirable.LRU[contentKey, computedMD5]

	mutex sync.Mutex
	jobs  map[contentKey]*md5Job
}

// NewMD5Source returns a source that reads objects with c, and stores their MD5s in the catalog if the user may.
func NewMD5Source(c *client.Client) *MD5Source {
	return newMD5Source(func(ctx context.Context, file exnode.File) (computedMD5, error) {
		var sum string
		counts, err := c.Checksum(ctx, file.Path, client.ChecksumOptions{OnlyMD5: true, Partial: true}, func(hashed exnode.File) error {
			if hashed.Content != file.Content {
				return s3error.OperationAborted.Errorf("%q was replaced before its MD5 was computed", file.Path)
			}
			sum = hashed.Checksums.MD5
			return nil
		})
		if sum != "" {
			return computedMD5{sum: sum, isStored: err == nil && counts.UnstoredFiles == 0}, nil
		} else if ignoreNotFound(err) == nil {
			err = s3error.OperationAborted.Errorf("%q was removed before its MD5 was computed", file.Path)
		}
		return computedMD5{}, err
	})
}

func newMD5Source(computeMD5 func(context.Context, exnode.File) (computedMD5, error)) *MD5Source {
	return &MD5Source{
		computeMD5: computeMD5, slots: make(chan struct{}, maxRunningMD5s),
		results: expirable.NewLRU[contentKey, computedMD5](maxCachedMD5s, nil, 0), jobs: map[contentKey]*md5Job{},
	}
}

// AddMD5 returns object with an MD5. While that is computed, it calls onWait every waitNoticeInterval.
func (s *MD5Source) AddMD5(ctx context.Context, object Object, onWait func()) (Object, error) {
	if object.hasMD5() {
		return object, nil
	}
	entry := object.entry
	key := contentKey{entry.Content, entry.Size, entry.ModTime.UnixNano()}
	for {
		result, job := s.findOrStart(key, entry.File)
		if job != nil {
			select {
			case <-ctx.Done():
				return Object{}, ctx.Err()
			case <-time.After(waitNoticeInterval):
				onWait()
				continue
			case <-job.done:
			}
			if result = job.result; job.err != nil {
				return Object{}, job.err
			}
		}
		object.entry.Checksums.MD5 = result.sum
		return object, nil
	}
}

// findOrStart returns the MD5 of file, or else the job that computes it.
func (s *MD5Source) findOrStart(key contentKey, file exnode.File) (computedMD5, *md5Job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result, isCached := s.results.Get(key); isCached {
		return result, nil
	} else if job := s.jobs[key]; job != nil {
		job.abandonTimer.Reset(abandonedMD5Timeout)
		return computedMD5{}, job
	}
	ctx, cancel := context.WithCancel(context.Background())
	job := &md5Job{abandonTimer: time.AfterFunc(abandonedMD5Timeout, cancel), done: make(chan struct{})}
	s.jobs[key] = job
	go func() {
		defer cancel()
		job.result, job.err = s.computeInSlot(ctx, file)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if job.err == nil && !job.result.isStored {
			s.results.Add(key, job.result)
		}
		job.abandonTimer.Stop()
		delete(s.jobs, key)
		close(job.done)
	}()
	return computedMD5{}, job
}

func (s *MD5Source) computeInSlot(ctx context.Context, file exnode.File) (computedMD5, error) {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
		return s.computeMD5(ctx, file)
	case <-ctx.Done():
		return computedMD5{}, ctx.Err()
	}
}
