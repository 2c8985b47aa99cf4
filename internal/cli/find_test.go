package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func TestPathsAreYieldedOnlyAfterTheSearchAndBeforeItsError(t *testing.T) {
	hasEnded := false
	search := func(yield func(client.Entry, error) bool) {
		defer func() { hasEnded = true }()
		_ = yield(client.Entry{File: exnode.File{Path: "/a"}}, nil) && yield(client.Entry{}, client.ErrPermission)
	}
	var results []any
	for entry, err := range collectPathsFirst(search) {
		require.True(t, hasEnded)
		results = append(results, entry.Path, err)
	}
	require.Equal(t, []any{"/a", nil, "", client.ErrPermission}, results)
}
