package harness

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// StartWatch runs "put --watch --by-age", and returns once savedPath is published, with the child of remoteRoot that it lies in.
// remoteRoot stays unfinished until finish has been called.
func (u User) StartWatch(source, remoteRoot, savedPath string) (finish func()) {
	untilFile := filepath.Join(u.t.TempDir(), "done")
	output, _, _ := strings.Cut(strings.TrimPrefix(savedPath, remoteRoot+"/"), "/")
	flags := []string{"--watch", "--output", "rename:/" + output, "--by-age", "--min-age", "10ms", "--until-file", untilFile}
	put := u.Command(append([]string{"put", source, remoteRoot}, flags...)...).Start()
	WaitUntil(u.t, savedPath+" is saved", func() bool { return u.Run("export", savedPath, "-").ExitCode == 0 })
	return func() {
		require.NoError(u.t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
		put.Wait().RequireExitCode(0)
	}
}
