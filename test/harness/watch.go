package harness

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// StartWatch runs "put --watch --by-age", and returns once the remote path savedPath exists and
// has no unfinished mark. remoteRoot stays unfinished until finish has been called.
func (u User) StartWatch(source, remoteRoot, savedPath string) (finish func()) {
	untilFile := filepath.Join(u.t.TempDir(), "done")
	put := u.Command("put", "--watch", "--by-age", "--min-age", "10ms", "--until-file", untilFile, source, remoteRoot).Start()
	WaitUntil(u.t, savedPath+" is saved", func() bool { return u.Run("export", savedPath, "-").ExitCode == 0 })
	return func() {
		require.NoError(u.t, os.WriteFile(untilFile, nil, 0o644))
		put.Wait().RequireExitCode(0)
	}
}
