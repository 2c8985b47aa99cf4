package catalog_test

import (
	"path"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// interruptWatch leaves /run/chk staged, and returns its staged path.
func (s session) interruptWatch() string {
	p := s.startWatch("disk", "job", 0, 0)
	p.stage("/run/chk", "data=1")
	p.closeUpload(true)
	return p.getStagedPath("/run/chk")
}

func TestCommandsRefuseStagedPaths(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.mustSaveFile(newTextUpdate("/archive/chk/notes", "notes"))
	output := s.interruptWatch()
	for _, stagedPath := range []string{path.Dir(output), output, output + "/data"} {
		requireErrorCode(t, connect.CodeInvalidArgument, s.removeTree(stagedPath))
		requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree(stagedPath, "/archive/chk"))
		requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree(stagedPath, "/rescued"))
		requireErrorCode(t, connect.CodeInvalidArgument, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(stagedPath)}))
	}
	require.NoError(t, s.removeTree("/run"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.restore(path.Dir(output), "/rescued"))
}

func TestLogOfFormat5ThatStoppedTheManagersIsApplied(t *testing.T) {
	t.Parallel()
	for name, applyFormat5 := range map[string]func(s session, output string){
		"move": func(s session, output string) { require.NoError(s.t, s.moveTree(output, "/archive/chk")) },
		"removal": func(s session, output string) {
			require.NoError(s.t, s.removeTree(path.Dir(output)))
		},
		"removal and purge": func(s session, output string) {
			require.NoError(s.t, s.removeTree(path.Dir(output)))
			require.NoError(s.t, s.abortRun("/run"))
			requireErrorCode(s.t, connect.CodeInternal, s.emptyTrash("/"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := catalogtest.New(t)
			fixture.Log.CommandFormat = 5
			s := startSessionOn(t, fixture)
			s.mustSaveFile(newTextUpdate("/archive/chk/notes", "notes"))
			applyFormat5(s, s.interruptWatch())

			fixture.Log.CommandFormat = 0
			require.NoError(t, s.abortRun("/"))
			require.NoError(t, s.removeTree("/archive"))
			require.NoError(t, s.emptyTrash("/"))
			require.Empty(t, collectAll(t, s.GetView().ScanTrashSpace()))
		})
	}
}

func TestMergeMovesStagedOutputs(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.mustSaveFile(newTextUpdate("/archive/notes", "notes"))
	s.interruptWatch()
	require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/run"), ModeChanges: newModeAssignment(0o700)}))
	require.NoError(t, s.moveTree("/run", "/archive"))
	require.Equal(t, []string{"notes=notes"}, s.listTexts("/archive"))
	require.NoError(t, s.abortRun("/archive"))
	require.Equal(t, []string{".chk.~incomplete~/data=1", "notes=notes"}, s.listTexts("/archive"))
	require.EqualValues(t, 0o700, s.getEntry("/archive/.chk.~incomplete~").Attributes.GetMode())
}

func TestMergeNeverMixesStagedOutputs(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	for _, output := range []string{"/run/a/chk", "/run/b/chk", "/run/c/plt"} {
		p.stage(output, "data="+output)
	}
	requireErrorCode(t, connect.CodeFailedPrecondition, p.moveTree("/run/a", "/run/b"))
	require.NoError(t, p.moveTree("/run/c", "/run/b"))
	require.NoError(t, p.abortRun("/run"))
	require.Equal(t, []string{".chk.~incomplete~/data=/run/b/chk", ".plt.~incomplete~/data=/run/c/plt"}, p.listTexts("/run/b"))
}
