package e2e

import (
	"bufio"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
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

func (f downloadFixture) testDryRun(t *testing.T) {
	user, output := f.cluster.ForTest(t), t.TempDir()+"/run"
	require.Contains(t, user.MustRun("get", "/run", output, "--dry-run").Stdout, "would download /run/chk\n")
	require.NoDirExists(t, output)

	user.MustRun("get", "/run", output)
	changed := harness.WriteRandomFile(t, output+"/logs/step/1.log", 699)
	result := user.MustRun("get", "/run", output, "--dry-run", "--json")
	require.Equal(t, []struct{ Path string }{{"/run/logs/step/1.log"}, {}}, harness.DecodeLines[struct{ Path string }](result))
	require.EqualValues(t, 700, harness.DecodeLastLine[client.GetResult](result).TransferredBytes)
	harness.RequireFileContent(t, output+"/logs/step/1.log", changed)
}

func (f downloadFixture) testConcurrentDownloads(t *testing.T) {
	user, output := f.cluster.ForTest(t), t.TempDir()+"/run"
	var downloads []*harness.Command
	for range 6 {
		downloads = append(downloads, user.Command("get", "/run", output).Start())
	}
	for _, download := range downloads {
		download.Wait().RequireExitCode(0)
	}
	require.NoError(t, sampledata.Compare(f.source, output))
}

func TestReadersSayThatTheyWaitForDepots(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	harness.WriteRandomFile(t, directory+"/file", 1000)
	cluster.MustRun("put", directory+"/file", "/file")
	cluster.MustRun("export", "/file", directory+"/exnode")
	cluster.Kill(cluster.Depots()...)
	for _, arguments := range [][]string{{"get", "/file", directory + "/copy"}, {"cat", "/file"}, {"get", "--exnode", directory + "/exnode", directory + "/copy"}} {
		command := cluster.Command(append(arguments, "--timeout", "2m")...)
		command.Stderr = nil
		stderr, err := command.StderrPipe()
		require.NoError(t, err)
		command.Start()
		firstLine, err := bufio.NewReader(stderr).ReadString('\n')
		require.NoError(t, err)
		require.Regexp(t, "^Waiting for depots: .*site-0.*refused", firstLine)
		require.NoError(t, command.Process.Kill())
		command.Wait()
	}
}
