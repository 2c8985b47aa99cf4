package download

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

type extentRequestCounter struct {
	*fixture
	count atomic.Int64
}

func (c *extentRequestCounter) ListExtents(ctx context.Context, request *pb.ListExtentsRequest) (*pb.ListExtentsResponse, error) {
	c.count.Add(1)
	return c.fixture.ListExtents(ctx, request)
}

func TestOpensWithoutAFetchReachAManagerOnceOnEachLaterDay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		counter := &extentRequestCounter{fixture: f}
		f.engine.catalog.Files = counter
		files := []*fakeFile{f.saveFile("/run/a", []byte("a"), 64), f.saveFile("/run/b", []byte("b"), 64)}
		for dayIndex := range 3 {
			for _, file := range files {
				_, err := f.engine.NewReader(listing.Entry{File: file.File})
				require.NoError(t, err)
			}
			synctest.Wait()
			require.EqualValues(t, dayIndex, counter.count.Load())
			time.Sleep(24 * time.Hour)
		}
	})
}
