package catalog_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) startDeclaredTree(root, source, selection string) session {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{
		Root: []byte(root), Source: []byte(source), Kind: pb.UploadKind_UPLOAD_KIND_TREE, RemainingBytes: 1, SendsDeclarations: true, Selection: []byte(selection),
	}, 1<<30)
	require.NoError(s.t, err)
	s.token = response.GetToken()
	return s
}

func splitNames(text string) (names [][]byte) {
	for name := range strings.FieldsSeq(text) {
		names = append(names, []byte(name))
	}
	return names
}

// declare also creates the directory, writable for everyone.
func (s session) declare(path string, declaration *pb.Declaration) session {
	s.mustSaveFile(&pb.FileUpdate{Path: []byte(path), Declaration: declaration, Commit: &pb.FileCommit{
		Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o777},
	}})
	return s
}

func (s session) listMissingPaths(path string) (paths []string) {
	encoded, err := s.GetView().NewAccess(nil).ListMissingPaths(path)
	require.NoError(s.t, err)
	for _, path := range encoded {
		paths = append(paths, string(path))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

var opened = &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_OPEN}

func TestMarkStaysUntilTheDeclaredNamesAreSavedByAnyUpload(t *testing.T) {
	s := startSession(t).startDeclaredTree("/run", "killed", "")
	s.declare("/run", &pb.Declaration{Names: splitNames("a sub/ later/")}).declare("/run/sub", &pb.Declaration{Names: splitNames("b c")})
	s.mustSaveFile(catalogtest.NewFile("/run/sub/b", 1))
	s.startDeclaredTree("/run", "killed", "").completeUpload()
	s.startDeclaredTree("/run", "filtered", "*.h5").declare("/run/later", &pb.Declaration{}).completeUpload()
	require.Equal(t, []string{"/run/a", "/run/later/", "/run/sub/c"}, s.listMissingPaths("/run"))

	s.switchUser("bob").startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/sub/c", "c").mustSaveFile(catalogtest.NewFile("/run/sub/c", 1))
	require.Equal(t, []string{"/run"}, s.listUnfinished())
	s.startDeclaredTree("/run", "other", "").declare("/run", &pb.Declaration{ConfirmedNames: splitNames("a")}).declare("/run/later", &pb.Declaration{})
	require.Empty(t, s.listUnfinished())
	checkInvariants(t, s.GetView())
}

func TestOnlyACoveringUploadOntoTheSameRootClosesARun(t *testing.T) {
	s := startSession(t).startDeclaredTree("/runs/42", "watch", "no *.tmp").declare("/runs/42", opened).declare("/runs/42/plt1", opened)
	s.AdvanceTime(time.Minute)
	s.startDeclaredTree("/runs", "parent", "").completeUpload()
	s.startDeclaredTree("/runs/42/plt1", "child", "").completeUpload()
	s.startDeclaredTree("/runs/42", "notes", "two files").completeUpload()
	s.switchUser("bob").startDeclaredTree("/runs/42", "stranger", "").completeUpload()
	s.startTree("/runs/42", "without declarations").completeUpload()
	require.Equal(t, []string{"/runs", "/runs/42", "/runs/42/plt1"}, s.listUnfinished())

	s.startDeclaredTree("/runs/42", "next job", "no *.tmp").completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestOnlyItsOwnSourceFinishesAnUploadWithoutDeclarations(t *testing.T) {
	s := startSession(t).startTree("/run", "killed")
	s.mustSaveFile(catalogtest.NewFile("/run/plt1/a", 1))
	s.AdvanceTime(30 * 24 * time.Hour)
	s.startDeclaredTree("/run", "another directory", "").completeUpload()
	require.Equal(t, []string{"/run", "/run/plt1"}, s.listUnfinished())
	s.startDeclaredTree("/run", "killed", "two files").completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestCompletionClosesAnActiveRunOnlyIfItsClientStaysSilent(t *testing.T) {
	watch := startSession(t).startDeclaredTree("/run", "watch", "").declare("/run", opened)
	watch.startDeclaredTree("/run", "by hand", "").completeUpload()
	require.NoError(t, watch.propose(&pb.Command{Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: &pb.UpdateUploadRequest{Token: watch.token}}}}))
	watch.AdvanceTime(5 * time.Second)
	require.Equal(t, []string{"/run"}, watch.listUnfinished())
	watch.AdvanceTime(time.Minute)
	require.Equal(t, []string{"/run"}, watch.listUnfinished())

	watch = watch.startDeclaredTree("/run", "watch", "")
	watch.startDeclaredTree("/run", "next job", "").completeUpload()
	watch.AdvanceTime(time.Minute)
	require.Empty(t, watch.listUnfinished())
}

func TestMissingNamesCountAgainstTheirOwnerAndFollowAMerge(t *testing.T) {
	s := startSession(t).startDeclaredTree("/", "source", "").declare("/a", &pb.Declaration{}).declare("/b", &pb.Declaration{})
	s = s.startDeclaredTree("/c", "source", "").declare("/c", &pb.Declaration{Names: splitNames("x y x")})
	for _, name := range []string{"", "/", "x/y", "..", "nul\x00"} {
		s.requireRejected(connect.CodeInvalidArgument, &pb.FileUpdate{Path: []byte("/c"), Declaration: &pb.Declaration{Names: [][]byte{[]byte(name)}}})
	}
	require.NoError(t, s.moveTree("/c", "/b"))
	require.Equal(t, []string{"/b/x", "/b/y"}, s.listMissingPaths("/"))
	many := &pb.Declaration{}
	for index := range 5000 {
		many.Names = append(many.Names, fmt.Appendf(nil, "%0250d", index))
	}
	s.startDeclaredTree("/b", "many", "").declare("/b", many)
	require.Positive(t, s.GetView().GetCatalogUsage("alice"))
	require.NoError(t, s.abortUploads("/b"))
	require.Zero(t, s.GetView().GetCatalogUsage("alice"))
}

func (s session) listPaths() (paths []string) {
	for _, entry := range listEntries(s.t, s.GetView()) {
		paths = append(paths, entry.Path)
	}
	return paths
}

func TestReceiptMakesAnOnlyCopyThatCommitsAndPublicationsPreserve(t *testing.T) {
	p := startSession(t).startWatch("disk", "job", 0, 0)
	s := p.declare("/run", opened).declare("/run/plt1", &pb.Declaration{})
	saveOnlyCopy := func(path string) (version uint64) {
		saved := s.saveFile(catalogtest.NewFile(path, 1))
		receipt := &pb.FileUpdate{Path: []byte(path), Commit: &pb.FileCommit{IsReceipt: true, KeepContentId: saved.GetContentId() + 1, Attributes: &pb.Attributes{
			Type: pb.FileType_FILE_TYPE_FILE, SourceFingerprint: fingerprint.MarkForRemoval([]byte{fingerprint.FormatVersion, 1, 2, 3, 4, 5}),
		}}}
		s.requireRejected(connect.CodeAborted, receipt)
		receipt.Commit.KeepContentId--
		s.mustSaveFile(receipt)
		return saved.GetVersion()
	}
	logVersion, replacement := saveOnlyCopy("/run/log"), catalogtest.NewFile("/run/log", 2)
	replacement.Commit.PreservesOnlyCopy = true
	s.mustSaveFile(replacement)

	saveOnlyCopy("/run/plt1/first")
	displaced, err := s.GetView().RequireEntry("/run/plt1")
	require.NoError(t, err)
	for _, name := range []string{"second", "third"} {
		p.publish("/run/plt1", name+"=1")
	}
	numbered := fmt.Sprintf("/run/.plt1.~%d~", displaced.Revision)
	require.ElementsMatch(t, []string{"/run", "/run/log", fmt.Sprintf("/run/.log.~%d~", logVersion), numbered, numbered + "/first", "/run/plt1", "/run/plt1/third"}, s.listPaths())
	require.Equal(t, []string{"/run", numbered}, s.listUnfinished())
	checkInvariants(t, s.GetView())
}

// The model is a set of reasons, each with its directory and its upload. A directory is unfinished if one is at or below it.
func TestMarksAgreeWithAModelOfTheirReasons(t *testing.T) {
	type reason struct {
		upload int
		path   string // of a missing file, or DIRECTORY/open
	}
	directories := []string{"/run", "/run/a", "/run/a/b", "/run/c"}
	for seed := range uint64(10) {
		random, reasons, first := rand.New(rand.NewPCG(seed, 0)), map[reason]bool{}, startSession(t).startDeclaredTree("/run", "first", "")
		for _, directory := range directories {
			first.declare(directory, &pb.Declaration{})
		}
		uploads := []session{first, first.startDeclaredTree("/run", "second", "filter"), first.switchUser("bob").startDeclaredTree("/run", "third", "")}
		for step := range 150 {
			index, directory, name := random.IntN(len(uploads)), directories[random.IntN(len(directories))], fmt.Sprint(random.IntN(2))
			upload, file := uploads[index], directory+"/"+name
			send := func(declaration *pb.Declaration) {
				require.Zero(t, upload.saveFile(&pb.FileUpdate{Path: []byte(directory), Declaration: declaration}).GetErrorMessage())
			}
			switch random.IntN(8) {
			case 0:
				send(&pb.Declaration{Names: splitNames(name)})
				reasons[reason{index, file}] = true
			case 1:
				send(opened)
				reasons[reason{index, directory + "/open"}] = true
			case 2:
				send(&pb.Declaration{WithdrawnNames: splitNames(name)})
				delete(reasons, reason{index, file})
			case 3:
				send(&pb.Declaration{ConfirmedNames: splitNames(name)})
				maps.DeleteFunc(reasons, func(r reason, _ bool) bool { return r.path == file })
			case 4:
				update := catalogtest.NewFile(file, 0)
				update.Commit.Attributes.Mode = 0o666
				upload.mustSaveFile(update)
				maps.DeleteFunc(reasons, func(r reason, _ bool) bool { return r.path == file })
			default: // the first upload is unfiltered, and its user owns the directories
				send(&pb.Declaration{Expectation: pb.Expectation_EXPECTATION_CLOSED})
				maps.DeleteFunc(reasons, func(r reason, _ bool) bool { return r.path == directory+"/open" && (index == 0 || index == r.upload) })
			}
			expected := map[string]bool{}
			for r := range reasons {
				for parent := path.Dir(r.path); parent != "/"; parent = path.Dir(parent) {
					expected[parent] = true
				}
			}
			require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), first.listUnfinished(), "seed %d, step %d", seed, step)
		}
	}
}
