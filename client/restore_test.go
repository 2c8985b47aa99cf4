package client_test

import (
	"crypto/rand"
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
