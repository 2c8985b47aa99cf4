package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// openRankUpload opens the upload of one file in /job, which marks that directory.
func openRankUpload(t testing.TB, fixture *catalogtest.Fixture, rank int) *pb.UploadToken {
	request := &pb.OpenUploadRequest{
		Root: fmt.Append(nil, "/job/", rank), Source: []byte("source"), Kind: pb.UploadKind_UPLOAD_KIND_FILE,
		RemainingBytes: catalogtest.ExtentLength, SendsDeclarations: true,
	}
	opened, err := fixture.OpenUpload(catalogtest.WithUser(t.Context(), "alice"), request, 1<<40)
	require.NoError(t, err)
	return opened.GetToken()
}

func newJobFixture(t testing.TB) *catalogtest.Fixture {
	fixture := catalogtest.New(t)
	fixture.AddSites(3)
	request := &pb.MakeDirectoryRequest{Path: []byte("/job"), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o755}}
	fixture.MustPropose(catalogtest.WithUser(t.Context(), "alice"), &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	return fixture
}

// BenchmarkPutBesideOpenUploads applies the commands of one put into a directory that other uploads have marked.
func BenchmarkPutBesideOpenUploads(b *testing.B) {
	for _, openCount := range []int{200, 2000} {
		b.Run(fmt.Sprint(openCount), func(b *testing.B) {
			fixture, ctx := newJobFixture(b), catalogtest.WithUser(b.Context(), "alice")
			for index := range 997 {
				fixture.RegisterDepots(exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprint("site-", index%40)), Address: "depot:1"})
			}
			for rank := range openCount {
				openRankUpload(b, fixture, rank)
			}
			for rank := openCount; b.Loop(); rank++ {
				command := fixture.NewSaveCommand(ctx, openRankUpload(b, fixture, rank), catalogtest.NewFile(fmt.Sprint("/job/", rank), 1))
				command.GetSaveFiles().Completion, command.Space = &pb.UploadCompletion{CommitCount: 1}, fixture.NewSpace(1<<40)
				require.True(b, fixture.MustPropose(ctx, command).GetSaveFiles().GetCompleted())
			}
		})
	}
}

func TestSampleOfManyMarksHasEveryState(t *testing.T) {
	fixture, ctx := newJobFixture(t), catalogtest.WithUser(t.Context(), "alice")
	for rank := range 40 {
		openRankUpload(t, fixture, rank)
	}
	interrupted := &pb.CloseUploadRequest{Token: openRankUpload(t, fixture, 99), KeepResumable: true}
	fixture.MustPropose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: interrupted}})

	view := fixture.GetView()
	for _, path := range []string{"/", "/job"} {
		directory, err := view.RequireEntry(path)
		require.NoError(t, err)
		tree, err := view.GetTree(directory)
		require.NoError(t, err)
		marks, err := view.SampleMarks(tree)
		require.NoError(t, err)
		counts := map[pb.UploadState]int{}
		for _, mark := range marks {
			require.Equal(t, path == "/job", mark.IsDirect)
			counts[mark.State]++
		}
		require.Equal(t, map[pb.UploadState]int{pb.UploadState_UPLOAD_STATE_ACTIVE: 8, pb.UploadState_UPLOAD_STATE_INTERRUPTED: 1}, counts)
	}
}

func TestUploadsOfOneFileAreListedAmongManyOthers(t *testing.T) {
	fixture := newJobFixture(t)
	var tokens []*pb.UploadToken
	for rank := range 20 {
		tokens = append(tokens, openRankUpload(t, fixture, rank))
	}
	marks, err := fixture.GetView().NewAccess(nil).ListMarksAt("/job/17")
	require.NoError(t, err)
	require.Len(t, marks, 1)
	require.EqualValues(t, tokens[17].GetId(), marks[0].Upload)
}
