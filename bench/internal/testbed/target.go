package testbed

import (
	"context"
	"errors"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// Target is the cluster under test.
type Target struct {
	Config client.Config
	Admin  *client.Client
	Sites  []exnode.Site
	Depots []client.DepotStatus // at the time of connecting
	// Local is nil for an existing cluster, whose processes cannot be measured or stopped.
	Local *localcluster.Cluster
}

// ConnectTarget finds a cluster's sites. The caller must close the admin client.
func ConnectTarget(ctx context.Context, configPath string, local *localcluster.Cluster) (*Target, error) {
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
	cluster := &Target{Config: config, Admin: admin, Depots: depots, Local: local}
	for _, depot := range depots {
		if !slices.Contains(cluster.Sites, depot.Site) {
			cluster.Sites = append(cluster.Sites, depot.Site)
		}
	}
	return cluster, nil
}

// NewClient returns a client at the site with the given index, which wraps around.
func (t *Target) NewClient(siteIndex int) (*client.Client, error) {
	config := t.Config
	config.Site = t.Sites[siteIndex%len(t.Sites)]
	return client.New(config)
}
