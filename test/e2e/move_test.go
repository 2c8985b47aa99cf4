package e2e

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// treeWalk runs an operation on root, and calls onPage at least once before its last request.
type treeWalk func(root string, onPage func()) error

func listTreeWalks(ctx context.Context, c *client.Client) map[string]treeWalk {
	return map[string]treeWalk{
		"list": func(root string, onPage func()) (err error) {
			for _, err = range c.List(ctx, root, client.ListOptions{Recursive: true, PageSize: 1, FailOnMove: true}) {
				onPage()
			}
			return err
		},
		"verify": func(root string, onPage func()) error {
			return discardResult(c.Verify(ctx, root, func(client.CheckResult) { onPage() }))
		},
		"refresh": func(root string, onPage func()) error {
			return discardResult(c.Refresh(ctx, root, func(client.CheckResult) { onPage() }))
		},
	}
}

func discardResult[Result any](_ Result, err error) error { return err }

func TestTreeWalksReportAConcurrentMove(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	admin, err := cluster.Cluster.NewClient(cluster.Sites()[0])
	require.NoError(t, err)
	defer admin.Close()
	for name, test := range map[string]struct {
		moves    [][2]string
		expected error
	}{
		"behind the cursor":   {[][2]string{{"run/c/d", "run/a"}}, client.ErrConflict},
		"whole tree":          {[][2]string{{"run", "old"}}, client.ErrConflict},
		"replaced by a tree":  {[][2]string{{"run", "old"}, {"other", "run"}}, client.ErrConflict},
		"created again":       {[][2]string{{"run", "old"}, {"other", "run/other"}}, client.ErrConflict},
		"batch of the tree":   {[][2]string{{"other", "run"}}, client.ErrConflict},
		"added to the tree":   {[][2]string{{"other", "run/other"}}, nil},
		"within another tree": {[][2]string{{"other/e", "other/f"}}, nil},
	} {
		for walkName, walk := range listTreeWalks(t.Context(), admin) {
			prefix := "/" + walkName + "/" + name + "/"
			moveEntry := func(source, destination string) {
				require.NoError(t, discardResult(admin.Move(t.Context(), prefix+source, prefix+destination)))
			}
			for _, directory := range []string{"run/earlier", "run/c/d", "other/e"} {
				require.NoError(t, discardResult(admin.MakeDirectory(t.Context(), prefix+directory, nil)))
			}
			moveEntry("run/earlier", "run/b") // a move before the walk is no conflict
			require.ErrorIs(t, walk(prefix+"run", sync.OnceFunc(func() {
				for _, move := range test.moves {
					moveEntry(move[0], move[1])
				}
			})), test.expected, prefix)
		}
	}
}
