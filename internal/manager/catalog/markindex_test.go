package catalog_test

import (
	"crypto/rand"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// listPlaceholders returns the paths below root that a reader in place cannot open.
func (s session) listPlaceholders(root string) (paths []string) {
	view := s.GetView()
	access := view.NewAccess(nil)
	directory, err := access.RequireEntry(root)
	require.NoError(s.t, err)
	walk := catalog.Walk{IncludesUnsaved: true, Descend: func(catalog.Entry) (bool, error) { return true, nil }}
	for _, entry := range collectAll(s.t, view.ScanDescendants(directory, walk)) {
		marks, err := access.ListPlaceholderMarks(entry)
		require.NoError(s.t, err)
		if len(marks) > 0 {
			paths = append(paths, entry.Path)
		}
	}
	return paths
}

func TestWorkOfOneRankIsIndependentOfTheOthersInItsDirectory(t *testing.T) {
	const rankCount = 300
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/ranks/first", 1))
	s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/ranks/0", "killed").closeUpload(true)
	var ranks []session
	for index := range rankCount {
		ranks = append(ranks, s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, fmt.Sprint("/ranks/", index), "source"))
	}
	require.Equal(t, []string{"/ranks/!UNFINISHED"}, s.listPlaceholders("/ranks"), "the upload of one file declares no name")
	catalog.SetWorkLimits(t, rankCount/2, math.MaxInt)
	for index, rank := range ranks {
		rank.mustSaveFile(catalogtest.NewFile(fmt.Sprint("/ranks/", index), 1))
		rank.completeUpload()
	}
	require.Empty(t, s.listUnfinished())
	checkInvariants(t, s.GetView())
}

func TestAbortOfManyMarksInOneDirectoryScansItsNamesOnce(t *testing.T) {
	const uploadCount, nameCount = 50, 100
	s := startSession(t)
	for index := range uploadCount {
		s.startDeclaredTree("/run", fmt.Sprint(index), "").declare("/run", &pb.Declaration{Names: newNumberedNames(nameCount)})
	}
	catalog.SetWorkLimits(t, 30*uploadCount*nameCount, math.MaxInt)
	require.NoError(t, s.abortUploads("/run"))
	require.Empty(t, s.listPlaceholders("/run"))
	require.Zero(t, s.GetView().GetCatalogUsage("alice"))
	checkInvariants(t, s.GetView())
}

func TestDeletionOfARangeOfMissingNamesKeepsThoseOfOtherMarks(t *testing.T) {
	s := startSession(t)
	s.startDeclaredTree("/run", "other", "").declare("/run", &pb.Declaration{Names: splitNames("5 kept")})
	bob := s.switchUser("bob")
	bob.startDeclaredTree("/run", "many", "").declare("/run", &pb.Declaration{Names: newNumberedNames(1 << 14)})
	require.NoError(t, bob.abortUploads("/run"))
	require.Equal(t, []string{"/run/!UNFINISHED", "/run/5", "/run/kept"}, s.listPlaceholders("/run"))
	require.Zero(t, s.GetView().GetCatalogUsage("bob"))
	require.NoError(t, s.Store.VerifyRows(t.Context(), 1))
	checkInvariants(t, s.GetView())
}

func TestNamesThatWereDeclaredInFormat4ArePlaceholders(t *testing.T) {
	fixture := catalogtest.New(t)
	applyInFormat4 := func(command *pb.Command) *pb.CommandResult {
		command.Format, command.RequestId, command.Caller = 4, []byte(rand.Text()), &pb.Caller{Name: "alice"}
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		applied, err := fixture.Log.Propose(t.Context(), encoded)
		require.NoError(t, err)
		result := applied.Value.(*pb.CommandResult)
		require.Empty(t, result.GetErrorMessage())
		return result
	}
	for index := range 5 { // enough for the join of format4marks.go
		opened := applyInFormat4(&pb.Command{Operation: &pb.Command_OpenUpload{OpenUpload: &pb.OpenUploadCommand{
			Request:      &pb.OpenUploadRequest{Root: []byte("/run"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true},
			ManagerSites: 3,
		}}})
		applyInFormat4(&pb.Command{Operation: &pb.Command_SaveFiles{SaveFiles: &pb.SaveFilesCommand{
			Token: opened.GetOpenUpload().GetToken(), Confirmation: &pb.Confirmation{ManagerSites: 3},
			Files: []*pb.FileUpdate{{
				Path: []byte("/run"), Declaration: &pb.Declaration{Names: splitNames(fmt.Sprint("both old-", index%2))},
				Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o755}},
			}},
		}}})
	}
	fixture.AddSites(3)
	s := session{Fixture: fixture, t: t, ctx: catalogtest.WithUser(t.Context(), "alice")}
	s = s.startDeclaredTree("/run", "new", "").declare("/run", &pb.Declaration{Names: splitNames("both new")})
	require.Equal(t, []string{"/run/!UNFINISHED", "/run/both", "/run/new", "/run/old-0", "/run/old-1"}, s.listPlaceholders("/run"))
	for _, name := range []string{"both", "old-0"} {
		s.mustSaveFile(catalogtest.NewFile("/run/"+name, 1))
	}
	require.Equal(t, []string{"/run/!UNFINISHED", "/run/new", "/run/old-1"}, s.listPlaceholders("/run"))
	require.NoError(t, s.abortUploads("/run"))
	require.Empty(t, s.listPlaceholders("/run"))
	checkInvariants(t, s.GetView())
}
