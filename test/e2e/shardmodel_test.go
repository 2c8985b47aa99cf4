package e2e

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var (
	shardSeedCount = flag.Int("shard-seeds", 4, "number of seeds of the shard models")
	firstShardSeed = flag.Int("shard-first-seed", 0, "first of those seeds")
)

// Two shards divide a file of twoPieceSize bytes, and three one of threePieceSize.
const twoPieceSize, threePieceSize = 8<<20 + 11, 12<<20 + 7

// treeVersion has the digest of each regular file, by relative path.
type treeVersion map[string][sha256.Size]byte

func readTreeVersion(t *testing.T, directory string) treeVersion {
	version := treeVersion{}
	for name, content := range readFiles(t, directory) {
		version[name] = sha256.Sum256([]byte(content))
	}
	return version
}

// shardModel is a local source with every version that it has had.
type shardModel struct {
	t      *testing.T
	client *client.Client
	random *rand.Rand
	// The source is directory, or else its only file, "large".
	directory, remoteRoot string
	isSingleFile          bool
	isAtomic              bool
	versions              []treeVersion
}

func runShardSeeds(t *testing.T, test func(*shardModel)) {
	cluster := harness.NewSharedCluster(t, localcluster.Options{Sites: 3, Capacity: 64 << 30})
	for seed := *firstShardSeed; seed < *firstShardSeed+*shardSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			started := cluster.GetCluster(t)
			m := &shardModel{
				t: t, client: started.NewClient(started.Sites()[0]), random: rand.New(rand.NewPCG(uint64(seed), 0)),
				directory: t.TempDir(), remoteRoot: fmt.Sprint("/seed-", seed, "/run"), isSingleFile: seed%3 == 1, isAtomic: seed%3 == 2,
			}
			if directory, err := os.MkdirTemp("/dev/shm", "depotfs-shards-"); err == nil { // the times of tmpfs are not trusted
				if t.Cleanup(func() { os.RemoveAll(directory) }); seed%2 == 1 {
					m.directory = directory
				}
			}
			m.directory += "/run"
			m.createSource()
			test(m)
			cluster.ForTest(t).MustRun("rm", "-r", "--purge", filepath.Dir(m.remoteRoot))
		})
	}
}

func (m *shardModel) createSource() {
	m.versions = []treeVersion{{}}
	if m.replaceFile("large", threePieceSize); !m.isSingleFile {
		for name, size := range map[string]int{"a/medium": twoPieceSize, "a/b/empty": 0, "a/b/x": 100, "a/y": 70000, "z": 5, "c/w": 1} {
			m.replaceFile(name, size)
		}
	}
	m.versions = m.versions[len(m.versions)-1:]
}

func (m *shardModel) getVersion() treeVersion { return m.versions[len(m.versions)-1] }

func (m *shardModel) recordFile(name string, content []byte) {
	version := maps.Clone(m.getVersion())
	if version[name] = sha256.Sum256(content); content == nil {
		delete(version, name)
	}
	m.versions = append(m.versions, version)
}

// replaceFile changes the source in one step, so it may run beside the shards.
func (m *shardModel) replaceFile(name string, size int) {
	content, temporaryPath := append([]byte{}, sampledata.GenerateBytes(fmt.Sprint(m.random.Int()), size)...), m.directory+".new"
	require.NoError(m.t, os.MkdirAll(filepath.Dir(m.directory+"/"+name), 0o755))
	require.NoError(m.t, os.WriteFile(temporaryPath, content, 0o644))
	require.NoError(m.t, os.Rename(temporaryPath, m.directory+"/"+name))
	m.recordFile(name, content)
}

func (m *shardModel) chooseFile() string {
	names := slices.Sorted(maps.Keys(m.getVersion()))
	if m.random.IntN(2) == 0 {
		return "large"
	}
	return names[m.random.IntN(len(names))]
}

func (m *shardModel) replaceRandomFile() {
	m.replaceFile(m.chooseFile(), []int{threePieceSize, threePieceSize, twoPieceSize, 100}[m.random.IntN(4)])
}

// changeSource must not run beside the shards.
func (m *shardModel) changeSource() {
	name := m.chooseFile()
	localPath := m.directory + "/" + name
	content, err := os.ReadFile(localPath)
	require.NoError(m.t, err)
	switch kind := m.random.IntN(6); {
	case kind == 0 && len(content) > 0: // both ends change, and the size and mtime stay
		info, err := os.Stat(localPath)
		content[0], content[len(content)-1] = content[0]+1, content[len(content)-1]+1
		require.NoError(m.t, errors.Join(err, os.WriteFile(localPath, content, 0), os.Chtimes(localPath, time.Time{}, info.ModTime())))
		m.recordFile(name, content)
	case kind == 1:
		content = append(content, "appended"...)
		require.NoError(m.t, os.WriteFile(localPath, content, 0))
		m.recordFile(name, content)
	case kind == 2:
		require.NoError(m.t, os.Chmod(localPath, 0o644)) // only the ctime changes
	case kind == 3 && m.isAtomic && name != "large": // a plain put never removes a file
		require.NoError(m.t, os.Remove(localPath))
		m.recordFile(name, nil)
	case kind == 4 && !m.isSingleFile:
		m.replaceFile(fmt.Sprint("d/", len(m.versions)), 1000)
	default:
		m.replaceRandomFile()
	}
}

// getPaths takes the local directory that stands for remoteRoot.
func (m *shardModel) getPaths(directory string) (localPath, remotePath string) {
	if m.isSingleFile {
		return directory + "/large", m.remoteRoot + "/large"
	}
	return directory, m.remoteRoot
}

// putShard is interrupted once it has counted byteLimit bytes, unless that is zero.
func (m *shardModel) putShard(shard client.Shard, byteLimit int64) error {
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	localPath, remotePath := m.getPaths(m.directory)
	result, err := m.client.Put(ctx, localPath, remotePath, client.PutOptions{
		Shard: shard, Atomic: m.isAtomic, ExtentSize: 1 << 20,
		OnProgress: func(progress client.PutProgress) {
			if byteLimit > 0 && progress.Bytes >= byteLimit {
				cancel()
			}
		},
	})
	m.t.Logf("put of shard %v with byteLimit %d: %+v, %v", shard, byteLimit, result, err)
	return err
}

// requireRemoteVersions returns the remote tree if it reads as finished, and otherwise nil.
func (m *shardModel) requireRemoteVersions() treeVersion {
	remote := treeVersion{}
	for entry, err := range m.client.List(m.t.Context(), m.remoteRoot, client.ListOptions{Recursive: true}) {
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		if require.NoError(m.t, err); entry.Type != exnode.TypeFile {
			continue
		}
		file, err := m.client.Open(m.t.Context(), entry.Path)
		require.NoError(m.t, err)
		content, err := io.ReadAll(file)
		require.NoError(m.t, errors.Join(err, file.Close()))
		name := entry.Path[len(m.remoteRoot)+1:]
		remote[name] = sha256.Sum256(content)
		m.requireFileVersion(name, remote[name])
	}
	root, err := m.client.Stat(m.t.Context(), m.remoteRoot)
	if require.NoError(m.t, err); len(root.Tree.Unfinished) > 0 || len(remote) == 0 && m.isSingleFile {
		return nil
	}
	require.True(m.t, slices.ContainsFunc(m.versions, func(version treeVersion) bool { return maps.Equal(version, remote) }),
		"the finished tree, with %v, is no version of the source", slices.Sorted(maps.Keys(remote)))
	return remote
}

func (m *shardModel) requireFileVersion(name string, digest [sha256.Size]byte) {
	require.True(m.t, slices.ContainsFunc(m.versions, func(version treeVersion) bool { return version[name] == digest }),
		"%s is no version of its source", name)
}

// Shards run in any order, side by side, twice, with other counts and with interrupts, while their source changes.
func TestShardedPutsFollowTheirModel(t *testing.T) {
	t.Parallel()
	runShardSeeds(t, func(m *shardModel) {
		for range 2 {
			shardCount := 2 + m.random.IntN(3)
			for range 5 {
				if m.random.IntN(6) == 0 {
					shardCount = 2 + m.random.IntN(3)
				}
				if m.random.IntN(3) == 0 {
					m.changeSource()
				}
				var shards sync.WaitGroup
				for _, index := range m.random.Perm(shardCount)[:1+m.random.IntN(shardCount)] {
					byteLimit := max(0, m.random.Int64N(12<<20)-8<<20)
					shards.Go(func() { _ = m.putShard(client.Shard{Index: index, Count: shardCount}, byteLimit) })
				}
				if m.random.IntN(3) == 0 {
					time.Sleep(time.Duration(m.random.IntN(100)) * time.Millisecond)
					m.replaceRandomFile()
				}
				shards.Wait()
				m.requireRemoteVersions()
			}
			m.runAllShards(shardCount, func(shard client.Shard) error { return m.putShard(shard, 0) })
			require.Equal(m.t, m.getVersion(), m.requireRemoteVersions(), "all shards have succeeded")
			uploads, err := m.client.ListUploads(m.t.Context(), filepath.Dir(m.remoteRoot))
			require.NoError(m.t, err)
			require.Empty(m.t, uploads)
			m.changeSource()
		}
	})
}

// runAllShards runs each shard once, some of them late, and requires its success.
func (m *shardModel) runAllShards(shardCount int, run func(client.Shard) error) {
	var shards sync.WaitGroup
	errs := make([]error, shardCount)
	for _, index := range m.random.Perm(shardCount) {
		if shards.Go(func() { errs[index] = run(client.Shard{Index: index, Count: shardCount}) }); m.random.IntN(3) == 0 {
			shards.Wait()
		}
	}
	shards.Wait()
	require.NoError(m.t, errors.Join(errs...))
}

// getShard is as putShard.
func (m *shardModel) getShard(directory string, shard client.Shard, byteLimit int64) error {
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	localPath, remotePath := m.getPaths(directory)
	result, err := m.client.Get(ctx, remotePath, localPath, client.GetOptions{
		Shard: shard, SkipSync: true,
		OnProgress: func(progress client.GetProgress) {
			if byteLimit > 0 && progress.Bytes >= byteLimit {
				cancel()
			}
		},
	})
	m.t.Logf("get of shard %v with byteLimit %d: %+v, %v", shard, byteLimit, result, err)
	return err
}

func (m *shardModel) requireLocalVersions(directory string) {
	for name := range m.getVersion() {
		if content, err := os.ReadFile(directory + "/" + name); !os.IsNotExist(err) {
			m.requireFileVersion(name, sha256.Sum256(content))
		}
	}
}

// The same for downloads. Their source changes as the model's is saved again.
func TestShardedGetsFollowTheirModel(t *testing.T) {
	t.Parallel()
	runShardSeeds(t, func(m *shardModel) {
		saveSource := func() { require.NoError(m.t, m.putShard(client.Shard{}, 0)) }
		directory := m.t.TempDir() + "/run"
		for range 2 {
			saveSource()
			shardCount := 2 + m.random.IntN(3)
			for range 5 {
				if m.random.IntN(6) == 0 {
					shardCount = 2 + m.random.IntN(3)
				}
				var shards sync.WaitGroup
				for range 1 + m.random.IntN(shardCount) { // one may run twice at once
					shard, byteLimit := client.Shard{Index: m.random.IntN(shardCount), Count: shardCount}, max(0, m.random.Int64N(12<<20)-8<<20)
					shards.Go(func() { _ = m.getShard(directory, shard, byteLimit) })
				}
				if m.random.IntN(3) == 0 {
					m.replaceRandomFile()
					saveSource()
				}
				shards.Wait()
				m.requireLocalVersions(directory)
			}
			m.runAllShards(shardCount, func(shard client.Shard) error { return m.getShard(directory, shard, 0) })
			if m.isSingleFile {
				require.Equal(m.t, m.getVersion(), readTreeVersion(m.t, directory), "all shards have succeeded")
			} else {
				require.NoError(m.t, sampledata.Compare(m.directory, directory), "all shards have succeeded")
			}
			m.replaceRandomFile()
		}
	})
}
