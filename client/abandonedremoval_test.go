package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// removalFixture is a client whose removals and moves pass through intercept, which may call deliver at any time.
// They have no validity period, like those of a client that was killed a moment ago.
type removalFixture struct {
	*fileservicetest.Client
	client    *Client
	ctx       context.Context
	saveFile  func(path string)
	intercept func(deliver func() error) error
}

func newRemovalFixture(t *testing.T) *removalFixture {
	catalog := catalogtest.New(t)
	catalog.AddSites(3)
	f := &removalFixture{Client: fileservicetest.NewClient(catalog.Catalog, "alice"), ctx: catalogtest.WithUser(t.Context(), "alice")}
	f.client = &Client{files: f, entries: &listing.StatBatcher{Files: f}}
	f.saveFile = func(path string) {
		require.Positive(t, catalog.SaveFiles(f.ctx, catalog.MustOpenUpload(f.ctx, nil), catalogtest.NewFile(path, 1))[0].GetVersion())
	}
	return f
}

func (f *removalFixture) Remove(ctx context.Context, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	return nil, f.intercept(func() error {
		_, err := f.Client.Remove(ctx, request)
		return err
	})
}

func (f *removalFixture) Move(ctx context.Context, request *pb.MoveRequest) (*pb.MoveResponse, error) {
	return nil, f.intercept(func() error {
		_, err := f.Client.Move(ctx, request)
		return err
	})
}

// abandonRequest makes change time out, and returns a function that delivers its request. Later requests are delivered at once.
func (f *removalFixture) abandonRequest(t *testing.T, change func() error) (deliverLate func() error) {
	f.intercept = func(deliver func() error) error {
		deliverLate = deliver
		return connect.NewError(connect.CodeUnavailable, errors.New("injected timeout"))
	}
	require.ErrorIs(t, change(), ErrUnavailable)
	f.intercept = func(deliver func() error) error { return deliver() }
	return deliverLate
}

// keepsLaterSave calls change twice, saves /run/file, and then delivers the request of the first call, which has failed.
func (f *removalFixture) keepsLaterSave(t *testing.T, change func() error) bool {
	deliverLate := f.abandonRequest(t, change)
	if err := change(); !errors.Is(err, ErrNotFound) {
		require.NoError(t, err)
	}
	f.saveFile("/run/file")
	_ = deliverLate()
	_, err := f.client.Stat(f.ctx, "/run/file")
	return err == nil
}

func TestAbandonedRemovalKeepsALaterSave(t *testing.T) {
	for _, path := range []string{"/run/file", "/run"} {
		for _, exists := range []bool{true, false} {
			f := newRemovalFixture(t)
			if exists {
				f.saveFile("/run/file")
			}
			require.True(t, f.keepsLaterSave(t, func() error {
				_, err := f.client.Remove(f.ctx, path, RemoveOptions{Recursive: true, Purge: true})
				return err
			}), "path %s, exists %t", path, exists)
		}
	}
}

func TestRemovalSucceedsBesideContinualSaves(t *testing.T) {
	for path, expectedCount := range map[string]int{"/run/file": maxConditionalAttempts + 1, "/run": 1} {
		f, requestCount := newRemovalFixture(t), 0
		f.saveFile("/run/file")
		f.intercept = func(deliver func() error) error {
			requestCount++
			f.saveFile("/run/file")
			return deliver()
		}

		_, err := f.client.Remove(f.ctx, path, RemoveOptions{Recursive: true})

		require.NoError(t, err)
		require.Equal(t, expectedCount, requestCount, path)
		_, err = f.client.Stat(f.ctx, path)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestAbandonedMoveKeepsALaterSave(t *testing.T) {
	f := newRemovalFixture(t)
	f.saveFile("/run/file")
	isKept := f.keepsLaterSave(t, func() error {
		_, err := f.client.Move(f.ctx, "/run/file", "/moved")
		return err
	})
	require.True(t, isKept)
}

func TestRemovalOfATreeByAKilledClientKeepsAFileThatIsAddedLater(t *testing.T) {
	f := newRemovalFixture(t)
	f.saveFile("/run/file")
	deliverLate := f.abandonRequest(t, func() error {
		_, err := f.client.Remove(f.ctx, "/run", RemoveOptions{Recursive: true})
		return err
	})
	f.saveFile("/run/later")
	_ = deliverLate()

	_, err := f.client.Stat(f.ctx, "/run/later")
	knownbug.ExpectFailure(t, err == nil, "the delayed rm -r of a killed client takes what is saved into its directory afterwards")
}

func TestMoveToExistingDirectoryDoesNotRecreateIt(t *testing.T) {
	f := newRemovalFixture(t)
	f.intercept = func(deliver func() error) error { return deliver() }
	f.saveFile("/file")
	f.saveFile("/directory/output")
	_, err := f.client.Move(f.ctx, "/directory", "/archive")
	require.NoError(t, err)

	_, err = f.client.MoveToExistingDirectory(f.ctx, "/file", "/directory/file")
	require.ErrorIs(t, err, ErrNotFound)
	_, err = f.client.MoveToExistingDirectory(f.ctx, "/file", "/archive/file")
	require.NoError(t, err)
	_, err = f.client.MoveToExistingDirectory(f.ctx, "/archive/file", "/file")
	require.NoError(t, err)
}

func TestMoveResolvesItsDestinationAgainIfTheDirectoryHasGone(t *testing.T) {
	f := newRemovalFixture(t)
	f.intercept = func(deliver func() error) error { return deliver() }
	f.saveFile("/file")
	f.saveFile("/directory/output")

	destination, _, err := f.client.MoveToResolvedDestination(f.ctx, "/file", func() (string, bool, error) {
		if _, err := f.client.Stat(f.ctx, "/directory"); errors.Is(err, ErrNotFound) {
			return "/directory", false, nil
		}
		_, err := f.client.Move(f.ctx, "/directory", "/archive") // between the lookup and the move
		return "/directory/file", true, err
	})

	require.NoError(t, err)
	require.Equal(t, "/directory", destination)
	entry, err := f.client.Stat(f.ctx, "/directory")
	require.NoError(t, err)
	require.Equal(t, exnode.TypeFile, entry.Type)
}
