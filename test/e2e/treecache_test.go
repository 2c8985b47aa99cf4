package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// listCandidatePaths returns every path of up to three components "a" and "b" below root, parents first.
func listCandidatePaths(root string) []string {
	paths := []string{root}
	for index := 0; strings.Count(paths[index], "/") < 4; index++ {
		paths = append(paths, paths[index]+"/a", paths[index]+"/b")
	}
	return paths[1:]
}

// applyRandomChange ignores a change that does not fit the tree.
func applyRandomChange(ctx context.Context, c *client.Client, random *rand.Rand, paths []string) (err error) {
	target := paths[random.IntN(len(paths))]
	switch random.IntN(5) {
	case 0:
		_, err = c.Remove(ctx, target, client.RemoveOptions{Recursive: true})
	case 1:
		_, err = c.Move(ctx, target, paths[random.IntN(len(paths))])
	case 2:
		_, err = c.ChangeAccess(ctx, target, client.AccessChange{Mode: fmt.Sprintf("%o", 0o700+random.IntN(0o100))})
	case 3:
		_, err = c.MakeDirectory(ctx, target, nil)
	default:
		_, err = c.PutStream(ctx, strings.NewReader(""), target, client.PutStreamOptions{Options: client.PutOptions{Replicas: 1}})
	}
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPrecondition) || errors.Is(err, client.ErrInvalid) {
		return nil
	}
	return err
}

func describeLookup(entry client.Entry, err error) string {
	if errors.Is(err, client.ErrNotFound) {
		return "absent"
	}
	return fmt.Sprint(entry.Type, entry.Mode, entry.Content, err)
}

func TestTreeCacheShowsEveryAcknowledgedChange(t *testing.T) {
	t.Parallel()
	const changeCount = 150
	cluster := harness.StartCluster(t, localcluster.Options{})
	writer, reader := cluster.NewClient("site-01"), cluster.NewClient("site-02")
	require.NoError(t, discardResult(writer.MakeDirectory(t.Context(), "/run", nil)))
	cache, err := reader.OpenTreeCache(t.Context(), "/run", client.TreeCacheOptions{})
	require.NoError(t, err)
	defer cache.Close()

	// Another reader makes loads and renewals race with the changes.
	paths, random := listCandidatePaths("/run"), rand.New(rand.NewPCG(1, 2))
	ctx, stopReading := context.WithCancel(t.Context())
	var background errgroup.Group
	background.Go(func() error {
		for index := 0; ctx.Err() == nil; index++ {
			for _, err := range cache.List(ctx, path.Dir(paths[index%len(paths)])) {
				if err != nil {
					break // the directory may be gone; only the requests matter
				}
			}
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	defer func() { stopReading(); _ = background.Wait() }()

	for step := range changeCount {
		if step == changeCount/2 {
			cluster.Kill(cluster.Managers()[1]) // the one that serves the cache
		}
		require.NoError(t, applyRandomChange(t.Context(), writer, random, paths))
		var cached []string
		for _, remotePath := range paths {
			cached = append(cached, describeLookup(cache.Stat(t.Context(), remotePath)))
		}
		actual := map[string]exnode.File{}
		for entry, err := range writer.List(t.Context(), "/run", client.ListOptions{Recursive: true}) {
			require.NoError(t, err)
			actual[entry.Path] = entry.File
		}
		for index, remotePath := range paths {
			expected := "absent"
			if file, found := actual[remotePath]; found {
				expected = describeLookup(client.Entry{File: file}, nil)
			}
			require.Equal(t, expected, cached[index], "%s after change %d", remotePath, step)
		}
	}
}

func TestLongListingIsStreamedAndSurvivesItsManager(t *testing.T) {
	t.Parallel()
	const fileCount = 6000
	cluster := harness.StartCluster(t, localcluster.Options{})
	cluster.MustRun("put", writeSmallTree(t, fileCount), "/run")
	for _, failsAt := range []int{-1, 500} {
		var names []string
		for entry, err := range cluster.NewClient("site-02").List(t.Context(), "/run", client.ListOptions{Recursive: true, Prefetch: true, FailOnMove: true}) {
			require.NoError(t, err)
			if entry.Type == exnode.TypeFile {
				if names = append(names, entry.Path); len(names) == failsAt {
					cluster.Kill(cluster.Managers()[1])
				}
			}
		}
		require.Len(t, names, fileCount)
		require.IsIncreasing(t, names)
	}
}

func TestRemovalWaitsForASubleasedDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	writer, reader := cluster.NewClient("site-01"), cluster.NewClient("site-02")
	require.NoError(t, discardResult(writer.MakeDirectory(t.Context(), "/run/output", nil)))
	cache, err := reader.OpenTreeCache(t.Context(), "/run", client.TreeCacheOptions{})
	require.NoError(t, err)
	defer cache.Close()
	var entry client.Entry
	var cachedUntil time.Time
	harness.WaitUntil(t, "the directory is held", func() bool {
		entry, err = cache.Stat(t.Context(), "/run/output")
		require.NoError(t, err)
		startedAt := time.Now()
		cachedUntil = startedAt.Add(cache.GetDirectoryCacheTime(entry))
		return cachedUntil.After(startedAt)
	})
	require.NoError(t, discardResult(writer.Remove(t.Context(), "/run/output", client.RemoveOptions{})))
	require.True(t, time.Now().After(cachedUntil), "the removal returned while the directory was cached")
	require.Zero(t, cache.GetDirectoryCacheTime(entry))
}
