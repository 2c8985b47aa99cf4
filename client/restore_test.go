package client_test

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestRestoreReportsAPurgedPartOfATree(t *testing.T) {
	c, root := connectToCluster(), "/trash-"+rand.Text()
	defer c.Close()
	must(c.Put(t.Context(), "testdata/run", root, client.PutOptions{}))
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true}))
	must(c.EmptyTrash(t.Context(), root+"/flash.txt"))
	_, err := c.Restore(t.Context(), root, client.RestoreOptions{})
	require.ErrorContains(t, err, "restored only a part")
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true, Purge: true}))
}

func TestRestoreByIDReportsAPurgedPartOfATree(t *testing.T) {
	c, root := connectToCluster(), "/trash-"+rand.Text()
	defer c.Close()
	must(c.Put(t.Context(), "testdata/run", root, client.PutOptions{}))
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true}))
	must(c.EmptyTrash(t.Context(), root+"/flash.txt"))
	var options client.RestoreOptions
	for item, err := range c.ListTrash(t.Context(), root) {
		options.ID = must(item, err).ID
	}
	_, err := c.Restore(t.Context(), root, options)
	require.ErrorContains(t, err, "restored only a part")
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true}))
	must(c.Restore(t.Context(), root, client.RestoreOptions{})) // that removal has lost nothing
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true, Purge: true}))
}

func TestRestoreOfADirectoryNamesItsOverwrittenFiles(t *testing.T) {
	c, root := connectToCluster(), "/trash-"+rand.Text()
	defer c.Close()
	for _, text := range []string{"first", "the second"} {
		source := t.TempDir()
		require.NoError(t, os.WriteFile(source+"/file", []byte(text), 0o600))
		must(c.Put(t.Context(), source, root, client.PutOptions{}))
	}
	_, err := c.Restore(t.Context(), root, client.RestoreOptions{Destination: root + ".old"})
	require.ErrorIs(t, err, client.ErrPrecondition)
	require.ErrorContains(t, err, "1 overwritten items")
	must(c.Remove(t.Context(), root, client.RemoveOptions{Recursive: true, Purge: true}))
}
