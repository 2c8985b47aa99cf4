package client

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadDirKeepsFailingAfterAnError(t *testing.T) {
	next, stop := iter.Pull2(func(yield func(Entry, error) bool) { yield(Entry{}, ErrUnavailable) })
	directory := &directoryFile{next: next, stop: stop}
	defer directory.Close()
	for _, limit := range []int{1, 1, -1} {
		_, err := directory.ReadDir(limit)
		require.ErrorIs(t, err, ErrUnavailable)
	}
}
