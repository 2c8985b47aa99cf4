package e2e

import (
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// replacedFingerprints gives every committed file one source fingerprint, and keeps its removal flag.
type replacedFingerprints struct {
	pbconnect.UploadServiceClient
	getFingerprint func() []byte
}

func (u replacedFingerprints) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	for _, update := range request.GetFiles() {
		if attributes := update.GetCommit().GetAttributes(); fingerprint.IsMarkedForRemoval(attributes.GetSourceFingerprint()) {
			attributes.SourceFingerprint = fingerprint.MarkForRemoval(u.getFingerprint())
		} else if attributes != nil {
			attributes.SourceFingerprint = u.getFingerprint()
		}
	}
	return u.UploadServiceClient.SaveFiles(ctx, request)
}

func TestRemovalRestsOnSavedContent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	for isFirstRemoved, expected := range map[bool][]string{false: {"disk 2"}, true: {"disk 1", "disk 2"}} {
		t.Run(fmt.Sprint("equal fingerprints, first source removed: ", isFirstRemoved), func(t *testing.T) {
			run := newWatchedRun(t, cluster.ForTest(t), fmt.Sprint("/equal-", isFirstRemoved))
			run.writeFile("1/result", "disk 1")
			run.writeFile("2/result", "disk 2")
			tree, err := localsource.OpenTree([]string{run.source}, nil, nil)
			require.NoError(t, err)
			second, err := tree.Lookup("2/result")
			require.NoError(t, err)
			engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
				services.Uploads = replacedFingerprints{services.Uploads, second.Fingerprint}
			})
			_, err = engine.Put(t.Context(), []string{run.source + "/1/result"}, upload.Destination{Path: run.remotePath + "/result"}, upload.Options{RemoveSource: isFirstRemoved})
			require.NoError(t, err)

			runPut(run.user, second.Path, run.remotePath+"/result", "--remove-source")
			require.NoFileExists(t, second.Path)
			require.ElementsMatch(t, expected, slices.Collect(maps.Values(downloadFiles(t, run.user, run.remotePath))))
		})
	}
	t.Run("plain put of a file on another device", func(t *testing.T) {
		run := newWatchedRun(t, cluster.ForTest(t), "/other-device")
		run.writeFile("1/result", "disk 1")
		run.writeFile("2/result", "disk 2")
		tree, err := localsource.OpenTree([]string{run.source + "/2/result"}, nil, nil)
		require.NoError(t, err)
		second, err := tree.Lookup("")
		require.NoError(t, err)
		otherDevice := second.Fingerprint()
		otherDevice[1] ^= 1
		engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
			services.Uploads = replacedFingerprints{services.Uploads, func() []byte { return otherDevice }}
		})
		_, err = engine.Put(t.Context(), []string{run.source + "/1/result"}, upload.Destination{Path: run.remotePath}, upload.Options{})
		require.NoError(t, err)
		runPut(run.user, second.Path, run.remotePath)
		requireRemoteContent(t, run.user, run.remotePath, []byte("disk 2"))
	})
	t.Run("symlink arguments", func(t *testing.T) {
		run := newWatchedRun(t, cluster.ForTest(t), "/links")
		run.writeFile("run/chk1/state", "state")
		run.writeFile("tables/eos", "eos")
		require.NoError(t, os.Symlink("chk1", run.source+"/run/best"))
		require.NoError(t, os.Symlink("../tables", run.source+"/run/tables"))
		runPut(run.user, run.source+"/run/best", run.source+"/run/chk1", run.source+"/run/tables", "/links/", "--remove-source")
		require.Equal(t, map[string]string{"best/state": "state", "chk1/state": "state", "tables/eos": "eos"}, downloadFiles(t, run.user, "/links"))
		require.Equal(t, map[string]string{"tables/eos": "eos"}, readFiles(t, run.source))
	})
	t.Run("name of a symlink is used again", func(t *testing.T) {
		run := newWatchedRun(t, cluster.ForTest(t), "/relinked")
		for _, linkTarget := range []string{"first", "first", "second"} {
			require.NoError(t, os.Symlink(linkTarget, run.source+"/best"))
			runPut(run.user, run.source, run.remotePath, "--remove-source")
		}
		run.user.MustRun("get", run.remotePath, run.source)
		links, err := os.ReadDir(run.source)
		require.NoError(t, err)
		var linkTargets []string
		for _, link := range links {
			linkTarget, err := os.Readlink(run.source + "/" + link.Name())
			require.NoError(t, err)
			linkTargets = append(linkTargets, linkTarget)
		}
		require.Equal(t, []string{"first", "second"}, linkTargets) // the name of a kept version begins with a dot
	})
	t.Run("import has the MD5 that rclone compares", func(t *testing.T) {
		run := newWatchedRun(t, cluster.ForTest(t), "/exported")
		run.writeFile("result", "result")
		runPut(run.user, run.source+"/result", run.remotePath)
		run.user.MustRun("export", run.remotePath, run.source+"/exnode")
		run.user.MustRun("import", run.source+"/exnode", "/imported")
		imported, err := cluster.NewClient("site-01").Stat(t.Context(), "/imported")
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte("result"))), imported.Checksums.MD5)
	})
}
