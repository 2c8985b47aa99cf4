package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/fault/history"
	"github.com/suvela/depotfs/test/fault/nemesis"
)

// The cluster has five voters, two standbys and a site without a manager.
const (
	siteCount     = 8
	managerCount  = 7
	depotsPerSite = 2
	depotCapacity = 256 << 20
	diskSize      = 2 * depotCapacity

	minReplicas  = 3
	minLease     = 4 * time.Second
	maxLease     = 12 * time.Second
	repairWindow = 12 * time.Second
)

func startCluster(ctx context.Context, o options) (*localcluster.Cluster, error) {
	if err := nemesis.EnableLoopback(); err != nil {
		return nil, err
	}
	topology := new(localcluster.Topology)
	for index := range siteCount {
		topology.Sites = append(topology.Sites, localcluster.Site{
			Name: localcluster.FormatSiteName(index), Address: nemesis.GetSiteAddress(index),
			Manager: index < managerCount, Depots: make([]localcluster.Depot, depotsPerSite),
		})
	}
	cluster, err := localcluster.Up(ctx, localcluster.Options{
		Directory: filepath.Join(o.directory, "cluster"), Binary: o.binary, Environment: []string{"DEPOTFS_CLOCK_OFFSETS=" + o.directory},
		Topology: topology, Capacity: depotCapacity,
		Replicas: minReplicas, MinLease: minLease, MaxLease: maxLease, RepairWindow: repairWindow,
	})
	if err != nil {
		return nil, err
	}
	depots := cluster.Depots()
	return cluster, errors.Join(cluster.Stop(depots...), nemesis.MountDisks(depots, diskSize), cluster.Start(ctx, depots...), cluster.WaitUntilReady(ctx))
}

// readExpiries adds the expiry records in the depots' logs to the history.
func readExpiries(cluster *localcluster.Cluster, record *history.History) error {
	for _, depot := range cluster.Depots() {
		log, err := os.ReadFile(depot.LogPath())
		if err != nil {
			return err
		}
		for line := range bytes.Lines(log) {
			var entry struct {
				Time        time.Time
				Msg         string
				Allocations []exnode.AllocationID
			}
			// A kill can leave a partial line.
			if json.Unmarshal(line, &entry) != nil || entry.Msg != "allocations expired" {
				continue
			}
			for _, allocation := range entry.Allocations {
				record.Expiries = append(record.Expiries, history.Expiry{At: entry.Time.Sub(record.Start), Allocation: allocation})
			}
		}
	}
	return nil
}
