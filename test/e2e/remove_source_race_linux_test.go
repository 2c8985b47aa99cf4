package e2e

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// Two hosts find the same remote file, whose source is removed, and both save another file at its path.
func TestConcurrentRemovalsOfOneNameKeepEveryVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	writeLog := func(content string) string {
		path := t.TempDir() + "/log"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		return path
	}
	cluster.MustRun("put", writeLog("first"), "/run/log", "--remove-source")

	fastHostLog := writeLog("fast host")
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		services.Uploads = interceptedSaves{services.Uploads, sync.OnceFunc(func() {
			result := cluster.Run("put", fastHostLog, "/run/log", "--remove-source")
			assert.Zero(t, result.ExitCode, result.Stderr)
		})}
	})
	_, err := engine.Put(t.Context(), []string{writeLog("slow host")}, upload.Destination{Path: "/run/log"}, upload.Options{RemoveSource: true})
	require.NoError(t, err)

	saved := downloadFiles(t, cluster.ForTest(t), "/run")
	require.ElementsMatch(t, []string{"first", "fast host", "slow host"}, slices.Collect(maps.Values(saved)))
}

// Two hosts watch one shared directory. The slower one has found a file that the faster one then removes.
func TestSourceThatAnotherHostRemovesKeepsItsRemoteName(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	checkRemovalDuringComparison(t, cluster, "/unchanged", "saved")
	checkRemovalDuringComparison(t, cluster, "/emptied", "")
}

func checkRemovalDuringComparison(t *testing.T, cluster *harness.Cluster, remotePath, seenContent string) {
	source, untilFile := t.TempDir(), t.TempDir()+"/DONE"
	require.NoError(t, os.WriteFile(source+"/output", []byte("saved"), 0o644))
	info, err := os.Stat(source + "/output")
	require.NoError(t, err)
	cluster.MustRun("put", source, remotePath, "--remove-source")

	// The file is back as the slower host saw it: after that host's first comparison, and until it reads the file.
	var showFile sync.Once
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		services.Uploads = interceptedSaves{services.Uploads, func() {
			showFile.Do(func() {
				assert.NoError(t, os.WriteFile(source+"/output", []byte(seenContent), 0o644))
				if seenContent != "" {
					assert.NoError(t, os.Chtimes(source+"/output", info.ModTime(), info.ModTime()))
				}
			})
		}}
	})
	removeFile := sync.OnceFunc(func() {
		assert.NoError(t, errors.Join(os.Remove(source+"/output"), os.WriteFile(untilFile, nil, 0o644)))
	})
	_, err = engine.Put(t.Context(), []string{source}, upload.Destination{Path: remotePath}, upload.Options{
		RemoveSource: true, Watch: &upload.WatchOptions{MinAge: time.Second, UntilFile: untilFile},
		OnProgress: func(progress upload.Progress) {
			if progress.TotalFiles > 0 {
				removeFile()
			}
		},
	})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"output": "saved"}, downloadFiles(t, cluster.ForTest(t), remotePath))
}

func TestRunningPlainPutKeepsTheOnlyCopyThatAnotherHostSaves(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	plainLog, removedLog := t.TempDir()+"/log", t.TempDir()+"/log"
	require.NoError(t, errors.Join(os.WriteFile(plainLog, []byte("plain"), 0o644), os.WriteFile(removedLog, []byte("removed"), 0o644)))
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		services.Uploads = interceptedSaves{services.Uploads, sync.OnceFunc(func() {
			result := cluster.Run("put", removedLog, "/run/log", "--remove-source")
			assert.Zero(t, result.ExitCode, result.Stderr)
		})}
	})
	_, err := engine.Put(t.Context(), []string{plainLog}, upload.Destination{Path: "/run/log"}, upload.Options{})
	require.NoError(t, err)

	saved := downloadFiles(t, cluster.ForTest(t), "/run")
	require.Equal(t, "plain", saved["log"])
	require.ElementsMatch(t, []string{"plain", "removed"}, slices.Collect(maps.Values(saved)))
}

func TestWatchSavesAgainWhatIsLostBeforeItsLastRemovals(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	source, untilFile := t.TempDir(), t.TempDir()+"/DONE"
	require.NoError(t, errors.Join(os.WriteFile(source+"/output", []byte("saved"), 0o644), os.WriteFile(untilFile, nil, 0o644)))
	removeSavedCopy := sync.OnceFunc(func() { assert.Zero(t, cluster.Run("rm", "--purge", "/run/output").ExitCode) })
	_, err := newUploadEngine(t, cluster, func(*session.Cluster) {}).Put(t.Context(), []string{source}, upload.Destination{Path: "/run"}, upload.Options{
		RemoveSource: true, Watch: &upload.WatchOptions{MinAge: time.Second, UntilFile: untilFile},
		OnAction: func(upload.Action) { removeSavedCopy() },
	})
	require.NoError(t, err)
	require.NoFileExists(t, source+"/output")
	require.Equal(t, map[string]string{"output": "saved"}, downloadFiles(t, cluster.ForTest(t), "/run"))
}

type interceptedSaves struct {
	pbconnect.UploadServiceClient
	beforeSave func()
}

func (u interceptedSaves) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	u.beforeSave()
	return u.UploadServiceClient.SaveFiles(ctx, request)
}
