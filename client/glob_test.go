package client_test

import (
	"context"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGlobIgnoresOnlyAbsentPaths(t *testing.T) {
	c := connectToCluster()
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	run := c.FS(ctx, "/runs/42")
	require.Equal(t, []string{"plots/plt_0001"}, must(fs.Glob(run, "*/*1")))
	for _, pattern := range []string{"absent", "absent/*", "flash.txt/*"} {
		require.Empty(t, must(fs.Glob(run, pattern)), pattern)
	}
	cancel()
	for _, pattern := range []string{"flash.txt", "plots/*"} {
		_, err := fs.Glob(run, pattern)
		require.ErrorIs(t, err, context.Canceled, pattern)
	}
}
