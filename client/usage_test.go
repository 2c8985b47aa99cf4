package client

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newInProcessClient(t *testing.T, updates ...*pb.FileUpdate) (context.Context, *Client, *fileservicetest.Client) {
	fixture, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "alice")
	fixture.AddSites(3)
	fixture.SaveFiles(ctx, fixture.MustOpenUpload(ctx, nil), updates...)
	files := fileservicetest.NewClient(fixture.Catalog, "alice")
	return ctx, &Client{files: files}, files
}

func TestPagedListingThroughASymlinkContinues(t *testing.T) {
	link := &pb.FileUpdate{Path: []byte("/runs/latest"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("42")}}}
	ctx, c, _ := newInProcessClient(t, catalogtest.NewFile("/runs/42/a", 0), catalogtest.NewFile("/runs/42/b", 0), link)
	var paths []string
	for entry, err := range c.List(ctx, "/runs/latest", ListOptions{ResolveSymlinks: true, StartAfter: "/runs/latest/a"}) {
		require.NoError(t, err)
		paths = append(paths, entry.Path)
	}
	require.Equal(t, []string{"/runs/latest/b"}, paths)
}

func TestUsageListsEachDirectoryOnceDespiteMoves(t *testing.T) {
	ctx, c, files := newInProcessClient(t, catalogtest.NewFile("/tree/z/inner/file", 0), catalogtest.NewFile("/tree/busy/0", 0))
	moveCount := 0
	root := DirectoryUsage{Path: "/tree", Usage: Usage{Directories: 2}}
	files.OnMessage = func(message proto.Message) (err error) {
		if request, isListing := message.(*pb.ListRequest); isListing && string(request.GetPath()) == "/tree/z" {
			_, err = files.Move(ctx, &pb.MoveRequest{Source: []byte("/tree/z"), Destination: []byte("/tree/a")})
		} else if isListing && string(request.GetPath()) == "/tree" {
			_, err = files.Move(ctx, &pb.MoveRequest{Source: fmt.Append(nil, "/tree/busy/", moveCount), Destination: fmt.Append(nil, "/tree/busy/", moveCount+1)})
			moveCount++
		}
		return err
	}
	usages, err := c.listUsageBelow(ctx, root, 2)
	require.NoError(t, err)
	var paths []string
	for _, usage := range usages {
		paths = append(paths, usage.Path)
	}
	require.ElementsMatch(t, []string{"/tree/a", "/tree/a/inner", "/tree/busy"}, paths)
}
