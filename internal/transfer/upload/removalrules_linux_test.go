package upload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndetectableWritersRequireAFinishedOutputOrASuccessfulRun(t *testing.T) {
	for name, test := range map[string]struct {
		options  Options
		expected error
	}{
		"plain":             {Options{}, errUndetectableWriters},
		"by age":            {Options{Watch: &WatchOptions{ByAge: true}}, errUndetectableWriters},
		"by age, succeeded": {Options{Watch: &WatchOptions{ByAge: true, UntilFile: "."}}, nil},
		"watch":             {Options{Watch: &WatchOptions{}}, nil},
	} {
		state, err := newPut([]string{"/proc/version"}, Destination{}, test.options) // procfs is not known to be local
		require.NoError(t, err)
		entry, err := state.tree.Lookup("")
		require.NoError(t, err)
		p := &pipeline{put: state, operation: &operation{reporter: reporter{options: test.options}}}
		require.Equal(t, test.expected, p.checkRemovalRules(entry, p.hasRunSucceeded()), name)
	}
}

func TestChangeOfTheUntilFileNeverYieldsASuccess(t *testing.T) {
	for _, status := range []string{"1\n", "0\n", ""} {
		path := t.TempDir() + "/done"
		state, err := newPut([]string{t.TempDir()}, Destination{}, Options{Watch: &WatchOptions{UntilFile: path}})
		require.NoError(t, err)
		require.NoError(t, state.checkRunStatus())
		require.NoError(t, os.WriteFile(path, []byte(status), 0o644))
		require.Equal(t, status != "1\n", state.hasRunSucceeded())

		require.NoError(t, os.Remove(path))
		require.ErrorIs(t, state.checkRunStatus(), errRunFailed)
		require.NoError(t, os.WriteFile(path, []byte("0\n"), 0o644))
		require.ErrorIs(t, state.checkRunStatus(), errRunFailed)
	}
}
