package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"testing"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

func TestMain(m *testing.M) {
	if err := runWithExampleCluster(m); err != nil {
		log.Fatal(err)
	}
}

// runWithExampleCluster points DEPOTFS_CONFIG at a cluster that holds testdata/run as /runs/42.
func runWithExampleCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "depotfs-examples-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := testbinary.Build(directory)
	if err != nil {
		return err
	}
	cluster, err := localcluster.Up(context.Background(), localcluster.Options{
		Directory: directory + "/cluster", Binary: binary, Sites: 3, DepotsPerSite: 1, StopWithCaller: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	if err := os.Setenv("DEPOTFS_CONFIG", cluster.ClientConfigPath(cluster.Sites()[0])); err != nil {
		return err
	}
	c := connectToCluster()
	defer c.Close()
	if _, err = c.Put(context.Background(), "testdata/run", "/runs/42", client.PutOptions{}); err == nil {
		m.Run()
	}
	return err
}
