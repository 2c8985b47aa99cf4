package client_test

import (
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestMissingFileIsErrNotExist(t *testing.T) {
	c := connectToCluster()
	defer c.Close()
	_, err := c.Open(t.Context(), "/runs/42/absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestClosedFileFailsWithErrClosed(t *testing.T) {
	c := connectToCluster()
	defer c.Close()
	file := must(c.Open(t.Context(), "/runs/42/flash.txt"))
	require.NoError(t, file.Close())

	getError := func(_ any, err error) error { return err }
	for method, err := range map[string]error{
		"Read":       getError(file.Read(make([]byte, 1))),
		"ReadAt":     getError(file.ReadAt(make([]byte, 1), 0)),
		"Seek":       getError(file.Seek(0, io.SeekStart)),
		"Stat":       getError(file.Stat()),
		"WriteTo":    getError(file.WriteTo(io.Discard)),
		"WriteRange": getError(file.WriteRange(io.Discard, 0, 1)),
		"Close":      file.Close(),
	} {
		require.ErrorIs(t, err, fs.ErrClosed, method)
	}
}
