package sampledata_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

func TestCompareNamesEachKindOfDifference(t *testing.T) {
	files := sampledata.PlanUniform(3, 1000)
	generateTree := func(files []sampledata.File, seed uint64) string {
		root := t.TempDir()
		require.NoError(t, sampledata.Generate(root, files, seed))
		return root
	}
	expected, identical := generateTree(files[:2], 1), generateTree(files[:2], 1)

	require.NoError(t, sampledata.CompareContents(expected, identical))
	require.ErrorContains(t, sampledata.CompareContents(expected, generateTree(files[:2], 2)), "differs")
	require.ErrorContains(t, sampledata.CompareContents(expected, generateTree(files[:1], 1)), "is missing")
	require.ErrorContains(t, sampledata.CompareContents(expected, generateTree(files, 1)), "is unexpected")

	changed := filepath.Join(identical, files[0].Path)
	require.NoError(t, os.Chmod(changed, 0o400))
	require.ErrorContains(t, sampledata.Compare(filepath.Join(expected, files[0].Path), changed), "-r--------")
}
