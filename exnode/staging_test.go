package exnode_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestStagedPathYieldsItsFinalPath(t *testing.T) {
	for _, part := range []int{-1, 0, 1999} {
		name := exnode.FormatStagingName(42, part)
		for directory, output := range map[string]string{"/" + name: "/plt10", "/runs/42/" + name: "/runs/42/plt10"} {
			staged, isStaged := exnode.ParseStagedPath(exnode.FormatStagedPath(output, name) + "/Level_0/Cell")
			require.True(t, isStaged)
			require.Equal(t, exnode.StagedPath{Directory: directory, OutputPath: output, FinalPath: output + "/Level_0/Cell"}, staged)
			staged, isStaged = exnode.ParseStagedPath(directory)
			require.True(t, isStaged)
			require.Equal(t, exnode.StagedPath{Directory: directory}, staged)
		}
	}
	name := exnode.FormatStagingName(1, 0)
	for _, ordinary := range []string{"/", "/runs/.depotfs-staged-notes/a", "/x" + name, "/" + name + "x"} {
		require.False(t, exnode.IsStagedPath(ordinary), ordinary)
	}
}
