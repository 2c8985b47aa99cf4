package fileservice

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// declareNames opens an upload of the tree at directory, and declares names there.
func (f fixture) declareNames(directory string, names ...string) fixture {
	request := &pb.OpenUploadRequest{Root: []byte(directory), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true}
	response, err := f.OpenUpload(f.ctx, request, 1<<30)
	require.NoError(f.t, err)
	f.token = response.GetToken()
	update := &pb.FileUpdate{Path: []byte(directory), Declaration: &pb.Declaration{}, Commit: &pb.FileCommit{
		Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o1777},
	}}
	for _, name := range names {
		update.Declaration.Names = append(update.Declaration.Names, []byte(name))
	}
	require.Empty(f.t, f.saveFile(update).GetErrorMessage())
	return f
}

func (f fixture) isPlaceholder(path string) bool {
	response, err := f.service.StatBatch(f.ctx, &pb.StatBatchRequest{Paths: [][]byte{[]byte(path)}, InPlace: true, IncludeExtents: true})
	require.NoError(f.t, err)
	file := response.GetFiles()[0]
	isPlaceholder := pbconv.DecodeFile(file).IsPlaceholder()
	require.True(f.t, !isPlaceholder || file.GetSize() > 0 && len(file.GetExtents()) == 0, "%v", file)
	return isPlaceholder
}

func TestPlaceholdersAgreeWithAModel(t *testing.T) {
	names, directories := []string{" ", "!", "!UNFINISHED", "a", "a\x01", "a.", "a0", "b", "b!"}, []string{"/run", "/run/ ", "/run/a"}
	for seed := range uint64(40) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		isSaved, isDeclared := map[string]bool{}, map[string]bool{}
		for _, directory := range directories {
			f.declareNames(directory).closeUpload()
		}
		for range 20 {
			filePath := directories[random.IntN(len(directories))] + "/" + names[random.IntN(len(names))]
			if random.IntN(2) == 0 {
				f.declareNames(path.Dir(filePath), path.Base(filePath))
				isDeclared[filePath] = true
			} else if !slices.Contains(directories, filePath) {
				require.Empty(t, f.saveFile(catalogtest.NewFile(filePath, random.IntN(2))).GetErrorMessage())
				isSaved[filePath] = true
				delete(isDeclared, filePath)
			}
		}
		isPlaceholder := map[string]bool{"/run/ /": false, "/run/a/": false}
		for filePath := range isSaved {
			isPlaceholder[filePath] = false
		}
		for filePath := range isDeclared {
			isPlaceholder[path.Dir(filePath)+"/!UNFINISHED"] = true
			if !slices.Contains(directories, filePath) {
				isPlaceholder[filePath] = true
			}
		}
		expected := slices.Sorted(maps.Keys(isPlaceholder))
		for _, limit := range []uint32{1, 2, 0} {
			request := &pb.ListRequest{Path: []byte("/run"), Recursive: true, InPlace: true, Limit: limit}
			require.Equal(t, expected, f.listSortKeys(request), seed)
		}
		for _, sortKey := range expected {
			require.Equal(t, isPlaceholder[sortKey], f.isPlaceholder(strings.TrimSuffix(sortKey, "/")), "seed %d, %q", seed, sortKey)
		}
		require.Len(t, f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true}), 2+len(isSaved))
	}
}

func TestListingHasEachOfManyNamesThatSeveralUploadsHaveDeclared(t *testing.T) {
	f, expected := newFixture(t), []string{"/run/!UNFINISHED"}
	var names []string
	for index := range 1500 {
		names, expected = append(names, fmt.Sprintf("%04d", index)), append(expected, fmt.Sprintf("/run/%04d", index))
	}
	for range 3 {
		f.declareNames("/run", names...)
	}
	require.Equal(t, expected, f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), InPlace: true}))
	_, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte("/run/1500"), InPlace: true})
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestDeclarationHidesOnlyAFileThatItsOwnerMayReplace(t *testing.T) {
	alice := newFixture(t)
	alice.declareNames("/shared").closeUpload()
	for name, mode := range map[string]uint32{"protected": 0o644, "writable": 0o666} {
		file := catalogtest.NewFile("/shared/"+name, 1)
		file.Commit.Attributes.Mode = mode
		require.Empty(t, alice.saveFile(file).GetErrorMessage())
	}
	bob := alice
	bob.ctx = catalogtest.WithUser(t.Context(), "bob")
	bob.declareNames("/shared", "protected", "writable")
	require.False(t, alice.isPlaceholder("/shared/protected"))
	require.True(t, alice.isPlaceholder("/shared/writable"))
	alice.declareNames("/shared", "protected")
	require.True(t, bob.isPlaceholder("/shared/protected"))
}

func TestChangeOfTheDeclaredNamesOutdatesACachedListing(t *testing.T) {
	f := newFixture(t).declareNames("/run", "a", "b")
	for _, declaration := range []*pb.Declaration{{Names: [][]byte{[]byte("c")}}, {WithdrawnNames: [][]byte{[]byte("a")}}} {
		request := &pb.RevalidateRequest{Path: []byte("/"), AfterRevision: uint64(f.GetView().Revision())}
		require.Empty(t, f.saveFile(&pb.FileUpdate{Path: []byte("/run"), Declaration: declaration}).GetErrorMessage())
		response, err := f.service.Revalidate(f.ctx, request)
		require.NoError(t, err)
		require.Len(t, response.GetOutdated(), 1)
		require.Equal(t, "/run", string(response.GetOutdated()[0].GetPath()))
	}
}

func TestPlaceholderIsOlderAndLongerThanItsSourceAndItsPredecessor(t *testing.T) {
	f := newFixture(t).declareNames("/run")
	replaced := catalogtest.NewFile("/run/replaced", 1)
	replaced.Commit.Attributes.ModTimeSeconds = 1000
	require.Empty(t, f.saveFile(replaced).GetErrorMessage())
	declareSizes := func(sizes ...int64) {
		declaration := &pb.Declaration{Names: [][]byte{[]byte("new"), []byte("replaced"), []byte("unknown")}, Sizes: sizes, ModTimes: []int64{5000}}
		require.Empty(t, f.saveFile(&pb.FileUpdate{Path: []byte("/run"), Declaration: declaration}).GetErrorMessage())
	}
	declareSizes(5, 1)
	declareSizes(700, 1)
	for name, expectedSize := range map[string]int64{"new": 701, "replaced": replaced.GetCommit().GetSize() + 1, "unknown": 1} {
		response, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte("/run/" + name), InPlace: true})
		require.NoError(t, err)
		file := response.GetFile()
		require.Equal(t, expectedSize, file.GetSize(), name)
		require.Equal(t, map[string]int64{"new": 4999, "replaced": 999}[name], file.GetAttributes().GetModTimeSeconds(), name)
		require.Zero(t, file.GetArrivalTimeUnixNanos(), name)
	}
	marker, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte("/run/!UNFINISHED"), InPlace: true})
	require.NoError(t, err)
	require.Greater(t, marker.GetFile().GetAttributes().GetModTimeSeconds(), int64(5000))
	require.Empty(t, f.saveFile(catalogtest.NewFile("/run/new", 1)).GetErrorMessage())
	f.closeUpload()
	require.NoError(t, f.GetView().VerifyTables(core.ListDigestedTables()))
}

func TestAbsentPathThatAnUploadMayYetDeclareIsAPlaceholder(t *testing.T) {
	f := newFixture(t).declareNames("/unlisted", "./").declareNames("/copied", "./.unlisted-7").declareNames("/run", "deep/", "./a/")
	for path, isExpected := range map[string]bool{
		"/unlisted/0": true, "/unlisted/0/0": true, "/copied/0": true, "/run/deep": true, "/run/deep/0/0": true,
		"/run/other": false, "/run/dee": false, "/run/other/0": false, "/other": false,
	} {
		require.Equal(t, isExpected, f.isPlaceholder(path), path)
	}
}

func TestListingInPlaceOmitsKeptVersionsThatALookupFinds(t *testing.T) {
	f, keptPaths := newFixture(t), []string{"/run/.a.~incomplete~/rows", "/run/.b.~incomplete-2~", "/run/.c.~unclosed-0f~"}
	f.declareNames("/run").closeUpload()
	f = f.declareNames("/run")
	for _, path := range append(keptPaths, "/run/.profile.~12~", "/run/a.~41~") {
		require.Empty(t, f.saveFile(catalogtest.NewFile(path, 1)).GetErrorMessage())
		_, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte(path), InPlace: true})
		require.NoError(t, err)
	}
	require.Equal(t, []string{"/run/.profile.~12~", "/run/a.~41~"}, f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true, InPlace: true}))
	require.Equal(t, keptPaths[:1], f.listSortKeys(&pb.ListRequest{Path: []byte("/run/.a.~incomplete~"), InPlace: true}))
	require.Subset(t, f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true}), keptPaths)
}

func TestMoveOntoADeclaredNameConfirmsIt(t *testing.T) {
	f := newFixture(t).declareNames("/run", "a", "b")
	require.Empty(t, f.saveFile(catalogtest.NewFile("/run/source", 1)).GetErrorMessage())
	_, err := f.service.Move(f.ctx, &pb.MoveRequest{Source: []byte("/run/source"), Destination: []byte("/run/a")})
	require.NoError(t, err)
	require.False(t, f.isPlaceholder("/run/a"))
	require.True(t, f.isPlaceholder("/run/b"))
}

func TestMergeOntoDeclaredNamesConfirmsNone(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, f.saveFile(catalogtest.NewFile("/other/a", 1)).GetErrorMessage())
	f = f.declareNames("/run", "a")
	_, err := f.service.Move(f.ctx, &pb.MoveRequest{Source: []byte("/other"), Destination: []byte("/run")})
	require.NoError(t, err)
	require.True(t, f.isPlaceholder("/run/a"))
}
