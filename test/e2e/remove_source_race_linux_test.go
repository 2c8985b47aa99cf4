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
		assert.NoError(t, errors.Join(os.Remove(source+"/output"), os.WriteFile(untilFile, []byte("0\n"), 0o644)))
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

func TestSourcesAndCopiesThatVanishDuringAPass(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	for name, watch := range map[string]*upload.WatchOptions{"put": nil, "watch": {MinAge: time.Second, UntilFile: t.TempDir()}} {
		t.Run(name+" saves a lost copy again before the removal", func(t *testing.T) {
			run := newWatchedRun(t, cluster.ForTest(t), "/"+name)
			run.writeFile("lost", "lost")
			run.writeFile("intact", "intact")
			removeSavedCopy := sync.OnceFunc(func() { assert.Zero(t, cluster.Run("rm", "--purge", run.remotePath+"/lost").ExitCode) })
			result, err := newUploadEngine(t, cluster, func(*session.Cluster) {}).Put(t.Context(), []string{run.source + "/lost", run.source + "/intact"}, upload.Destination{Path: run.remotePath}, upload.Options{
				RemoveSource: true, Watch: watch,
				OnAction: func(action upload.Action) {
					if action.LocalPath == run.source+"/lost" {
						removeSavedCopy()
					}
				},
			})
			require.NoError(t, err)
			require.EqualValues(t, 2, result.Files)
			run.requireLocalNames()
			require.Equal(t, map[string]string{"lost": "lost", "intact": "intact"}, downloadFiles(t, run.user, run.remotePath))
		})
	}
	t.Run("put leaves a deleted output unfinished", func(t *testing.T) {
		run := newWatchedRun(t, cluster.ForTest(t), "/deleted")
		run.writeFile("plt1/saved", "saved")
		runPut(run.user, run.source, run.remotePath)
		for _, name := range []string{"plt1/unsaved", "plt2/level/unsaved", "plt3/temporary", "plt3/data"} {
			run.writeFile(name, name)
		}
		engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
			services.Uploads = interceptedSaves{services.Uploads, sync.OnceFunc(func() {
				assert.NoError(t, errors.Join(os.RemoveAll(run.source+"/plt1"), os.RemoveAll(run.source+"/plt2"), os.Remove(run.source+"/plt3/temporary")))
			})}
		})
		_, err := engine.Put(t.Context(), []string{run.source}, upload.Destination{Path: run.remotePath}, upload.Options{})
		require.NoError(t, err)
		for output, expected := range map[string]int{"plt1": 6, "plt2": 3, "plt3": 0} {
			run.runGet(output).RequireExitCode(expected)
		}
	})
}

type interceptedSaves struct {
	pbconnect.UploadServiceClient
	beforeSave func()
}

func (u interceptedSaves) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	u.beforeSave()
	return u.UploadServiceClient.SaveFiles(ctx, request)
}
