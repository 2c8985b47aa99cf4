//go:build interop

package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestCopiesOfAnUnfinishedRunFail(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/output/data", 70000)
	finishPut := cluster.StartWatch(source, "/run/42", "/run/42/output/data")
	harness.WaitUntil(t, "the output is finished", func() bool { return cluster.Run("export", "/run/42/output", "-").ExitCode == 0 })
	mount, partialMount := startMount(t, cluster.User), startMount(t, cluster.User, "--partial")
	s3 := s3Fixture{t: t, gateway: cluster.StartGateway(), bucket: "run", source: source}
	copyFromMount := func(script string) func(string) *exec.Cmd {
		return func(outputDirectory string) *exec.Cmd {
			return exec.Command("bash", "-o", "pipefail", "-c", script, "copy", mount.directory+"/42", outputDirectory)
		}
	}
	copyFromGateway := func(commandLine string) func(string) *exec.Cmd {
		return func(outputDirectory string) *exec.Cmd { return s3.newClientCommand(commandLine, outputDirectory+"/") }
	}
	copiers := []func(outputDirectory string) *exec.Cmd{
		copyFromMount(`cp -r "$1/." "$2"`), copyFromMount(`cp -r "$1"/* "$2"`), copyFromMount(`tar -C "$1" -c . | tar -C "$2" -x`),
		copyFromGateway("aws s3 sync s3://$BUCKET/42"), copyFromGateway("rclone copy :s3:$BUCKET/42"), copyFromGateway("s5cmd cp s3://$BUCKET/42/*"),
	}
	for _, newCopier := range copiers {
		outputDirectory := t.TempDir()
		command := newCopier(outputDirectory)
		output, err := command.CombinedOutput()
		require.Error(t, err, "%s: %s", command, output)
		require.Contains(t, string(output), "!UNFINISHED", command)
		harness.RequireFileContent(t, outputDirectory+"/output/data", expected)
		require.NoFileExists(t, outputDirectory+"/!UNFINISHED", command)
	}

	names, err := filepath.Glob(mount.directory + "/42/*")
	require.NoError(t, err)
	require.Equal(t, []string{mount.directory + "/42/!UNFINISHED", mount.directory + "/42/output"}, names)
	_, err = os.Open(names[0])
	require.ErrorIs(t, err, syscall.ENODATA)
	require.NoError(t, sampledata.CompareContents(source+"/output", mount.directory+"/42/output"))
	require.NoError(t, sampledata.CompareContents(source, partialMount.directory+"/42"))

	finishPut()
	for _, newCopier := range copiers {
		outputDirectory := t.TempDir()
		output, err := newCopier(outputDirectory).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NoError(t, sampledata.CompareContents(source, outputDirectory))
	}
	require.Regexp(t, `is unfinished: .* upload \d+ by admin`, mount.stop())
	partialMount.stop()
}
