package main

import (
	"context"
	"errors"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/localcluster"
)

// target is the cluster under test.
type target struct {
	config client.Config
	admin  *client.Client
	sites  []exnode.Site
	// local is nil for an existing cluster, whose processes cannot be measured or stopped.
	local *localcluster.Cluster
}

// connectTarget finds a cluster's sites. The caller must close the admin client.
func connectTarget(ctx context.Context, configPath string, local *localcluster.Cluster) (*target, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	admin, err := client.New(config)
	if err != nil {
		return nil, err
	}
	depots, err := admin.ListDepots(ctx)
	if err == nil && len(depots) == 0 {
		err = errors.New("the cluster has no depots")
	}
	if err != nil {
		return nil, errors.Join(err, admin.Close())
	}
	cluster := &target{config: config, admin: admin, local: local}
	for _, depot := range depots {
		if !slices.Contains(cluster.sites, depot.Site) {
			cluster.sites = append(cluster.sites, depot.Site)
		}
	}
	return cluster, nil
}

// newClient returns a client at the site with the given index, which wraps around.
func (t *target) newClient(siteIndex int) (*client.Client, error) {
	config := t.config
	config.Site = t.sites[siteIndex%len(t.sites)]
	return client.New(config)
}
