package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) chmodPath(path string, mode uint32, isRecursive bool) {
	s.t.Helper()
	require.NoError(s.t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(path), ModeChanges: newModeAssignment(mode), Recursive: isRecursive}))
}

// isPublic reports whether another user may read the entry at path, which must exist.
func (s session) isPublic(path string) bool {
	return s.GetView().NewAccess(&pb.Caller{Name: "bob"}).MayRead(s.getEntry(path))
}

func TestChmodAndChownReachAFileOutputThatIsSavedAgain(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.addGroup("flash", "alice")
	p := s.startWatch("disk", "job", 0, 0)
	staged, seal := p.getStagedPath("/run/chk"), p.stage("/run/other", "data=1")
	seal.EntryCount = 1
	p.mustSaveFile(newTextUpdate(staged, "first"))
	p.requireSeal(published, "/run/chk", seal)
	p.mustSaveFile(newTextUpdate(staged, "half"))

	require.NoError(t, p.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/run/chk"), Group: new("flash"), ModeChanges: newModeAssignment(0o640)}))
	require.False(t, p.isPublic(staged))
	p.mustSaveFile(newTextUpdate(staged, "second"))
	p.requireSeal(published, "/run/chk", seal)
	output := p.getEntry("/run/chk")
	require.Equal(t, []any{"second", "flash", uint32(0o640)}, []any{getText(output), output.Group, output.Attributes.GetMode()})
}

func TestChmodReachesAStagedDirectory(t *testing.T) {
	t.Parallel()
	for name, chmod := range map[string]func(publisher){
		"output":    func(p publisher) { p.chmodPath("/run/plt", 0o700, false) },
		"file":      func(p publisher) { p.chmodPath("/run/plt/data", 0o600, false) },
		"recursive": func(p publisher) { p.chmodPath("/run/plt", 0o711, true) },
		"moved away": func(p publisher) {
			p.chmodPath("/run/plt", 0o700, false)
			require.NoError(p.t, p.moveTree("/run/plt", "/run/old"))
		},
	} {
		for _, finalPath := range []string{"/run/plt", "/run/.plt.~incomplete~"} {
			t.Run(name+finalPath, func(t *testing.T) {
				p := startSession(t).startWatch("disk", "job", 0, 0)
				p.publish("/run/plt", "data=1")
				p.stage("/run/plt", "data=2")
				require.True(t, p.isPublic(p.getStagedPath("/run/plt")+"/data"))
				chmod(p)
				require.False(t, p.isPublic(p.getStagedPath("/run/plt")+"/data"))
				if seal := p.stage("/run/plt", "data=3"); finalPath == "/run/plt" {
					p.requireSeal(published, finalPath, seal)
				} else {
					require.NoError(t, p.abortRun("/run"))
				}
				require.False(t, p.isPublic(finalPath+"/data"))
			})
		}
	}
}

func TestChmodOpensOnlyTheStagedEntriesThatAChmodHasClosed(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	p.publish("/run/plt", "closed=1", "private=1")
	staged := p.getStagedPath("/run/plt")
	p.stage("/run/plt", "closed=2")
	private := newTextUpdate(staged+"/private", "2")
	private.Commit.Attributes.Mode = 0o600
	p.mustSaveFile(private)
	p.chmodPath("/run/plt/closed", 0o600, false)
	p.chmodPath("/run/plt", 0o755, true)
	require.Equal(t, []bool{true, false}, []bool{p.isPublic(staged + "/closed"), p.isPublic(staged + "/private")})
}

func TestStagedDirectoryOpensOnlyOnceItsStaleEntriesAreGone(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	staged := p.getStagedPath("/run/plt")
	p.mustSaveFile(newDirectoryUpdate(staged, 0o700))
	p.mustSaveFile(newTextUpdate(staged+"/old", "private"))
	var seal *pb.Seal
	for range 2 { // the second commit has the same modification time, as after a chmod of the source
		seal = p.stage("/run/plt", "new=public")
		require.False(t, p.isPublic(staged+"/old"))
	}
	require.True(t, p.getEntry(staged).HasSourceMode(), "a client would not send the mode again")

	require.NoError(t, getResultError(p.saveFile(&pb.FileUpdate{Path: []byte(staged + "/old"), DiscardsStaged: true})))
	update := newDirectoryUpdate(staged, 0o755)
	update.Commit.HasNoStaleEntries = true
	p.mustSaveFile(update)
	p.requireSeal(published, "/run/plt", seal)
	require.True(t, p.isPublic("/run/plt/new"))
}

func TestPublishedFileIsLimitedByAPredecessorThatArrivedDuringItsUpload(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.mustSaveFile(newTextUpdate("/closed", "first"))
	s.chmodPath("/closed", 0o600, false)
	p := s.startWatch("disk", "job", 0, 0)
	seal := p.stage("/run/other", "data=1")
	seal.EntryCount = 1
	p.mustSaveFile(newTextUpdate(p.getStagedPath("/run/chk"), "half"))
	require.NoError(t, s.moveTree("/closed", "/run/chk"))
	p.mustSaveFile(newTextUpdate(p.getStagedPath("/run/chk"), "second"))
	p.requireSeal(published, "/run/chk", seal)
	require.False(t, p.isPublic("/run/chk"))
}

func TestRecursiveChmodAndChownReachStagedFilesThatThePublishedVersionLacks(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.addGroup("flash", "alice")
	p := s.startWatch("disk", "job", 0, 0)
	p.publish("/run/plt", "data=1")
	files := []string{"data=2"}
	for rank := range core.BatchLimit { // more than one batch
		files = append(files, fmt.Sprintf("rank%d=2", rank))
	}
	seal := p.stage("/run/plt", files...)

	request := &pb.ChangeAccessRequest{Path: []byte("/run/plt"), Group: new("flash"), ModeChanges: []*pb.ModeChange{{ClearBits: 0o007}}, Recursive: true}
	for hasMore := true; hasMore; hasMore = len(request.GetCursor()) > 0 {
		result := p.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Name: "alice"}, Operation: &pb.Command_ChangeAccess{ChangeAccess: request}})
		request.Cursor = result.GetChangeAccess().GetNextCursor()
	}
	p.requireSeal(published, "/run/plt", seal)
	for _, file := range files {
		entry := p.getEntry("/run/plt/" + strings.TrimSuffix(file, "=2"))
		require.Equal(t, []any{"flash", uint32(0o640)}, []any{entry.Group, entry.Attributes.GetMode()}, file)
	}
}
