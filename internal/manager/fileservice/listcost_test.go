package fileservice

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestListingBoundsTheWorkOfItsPatterns(t *testing.T) {
	f, longPath := newFixture(t), "/run"+strings.Repeat("/"+strings.Repeat("d", 250), 4)
	f.saveEmptyFiles("/run/short", longPath)
	request := &pb.ListRequest{Path: []byte("/run"), Recursive: true, Include: [][]byte{[]byte(strings.Repeat("{a,b}", 13))}}
	listed := f.listSortKeys(request)
	require.NotContains(t, listed, "/run/short")
	require.Contains(t, listed, longPath, "an entry whose match could take long is left to the client")

	ctx, cancel := context.WithCancel(f.ctx)
	page, err := f.service.openPage(ctx)
	require.NoError(t, err)
	defer page.view.Close()
	listing, err := startListing(page, request)
	require.NoError(t, err)
	cancel()
	_, err = listing.readPage(ctx, page, maxPageFiles)
	require.ErrorIs(t, err, context.Canceled)

	request.PatternRoots = make([][]byte, maxPatternRoots+1)
	_, err = f.service.List(f.ctx, request)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}

// slowContext makes a listing take longer than maxScanDuration for its first entry.
type slowContext struct {
	context.Context
	delay sync.Once
}

func (c *slowContext) Err() error {
	c.delay.Do(func() { time.Sleep(maxScanDuration + time.Millisecond) })
	return c.Context.Err()
}

func TestSlowFilterEndsItsPage(t *testing.T) {
	f := newFixture(t)
	f.saveEmptyFiles("/run/a", "/run/b", "/run/c")
	page, err := f.service.openPage(f.ctx)
	require.NoError(t, err)
	defer page.view.Close()
	listing, err := startListing(page, &pb.ListRequest{Path: []byte("/run"), Recursive: true, Exclude: [][]byte{[]byte("z")}})
	require.NoError(t, err)
	response, err := listing.readPage(&slowContext{Context: f.ctx}, page, maxPageFiles)
	require.NoError(t, err)
	require.Equal(t, "/run/b", string(response.GetNextSortKey()))
}
