package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

func (f downloadFixture) testDirectoryDestinations(t *testing.T) {
	user := f.cluster.ForTest(t)
	for _, test := range []struct{ remotePath, localSuffix, expectedSuffix string }{
		{"/run/logs", "/", "/logs"},
		{"/run/logs", "/new/", "/new/logs"},
		{"/run/logs", "", ""},
		{"/run/logs/", "/", ""},
		{"/run/logs/.", "/new/", "/new"},
	} {
		output := t.TempDir()
		for range 2 {
			user.MustRun("get", test.remotePath, output+test.localSuffix)
			require.NoError(t, sampledata.Compare(f.source+"/logs", output+test.expectedSuffix), test)
		}
	}
}

func (f downloadFixture) testPatterns(t *testing.T) {
	user := f.cluster.ForTest(t)
	for _, test := range []struct {
		flag, pattern     string
		expectedFileCount int64
	}{
		{"--include", "./logs", 2}, {"--exclude", "./logs", 1}, {"--include", "/run/ch*", 1}, {"--exclude", "empty/", 3},
	} {
		result := harness.DecodeLastLine[client.GetResult](user.MustRun("get", "/run", t.TempDir(), "--json", test.flag, test.pattern))
		require.Equal(t, test.expectedFileCount, result.Files, test)
	}
	require.Contains(t, user.Run("get", "/run", t.TempDir(), "--include", "*.h5").RequireExitCode(3).Stderr, `"*.h5"`)
}
