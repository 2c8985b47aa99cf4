package fileservice

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestListingBoundsTheWorkOfItsPatterns(t *testing.T) {
	f, longPath := newFixture(t), "/run"+strings.Repeat("/"+strings.Repeat("d", 250), 4)
	f.saveEmptyFiles("/run/short", longPath)
	request := &pb.ListRequest{Path: []byte("/run"), Recursive: true, Include: []string{strings.Repeat("{a,b}", 13)}}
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

	request.PatternRoots = make([]string, maxPatternRoots+1)
	_, err = f.service.List(f.ctx, request)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}
