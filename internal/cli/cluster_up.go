package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

func (c *clusterCommands) newUpCommand() *cobra.Command {
	options := localcluster.Options{Capacity: localcluster.DefaultCapacity, MaxLease: time.Duration(node.DefaultMaxLease)}
	var topologyPath string
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or restart the cluster, and leave it running",
		Long: `Start one process per node, and return when the cluster accepts uploads.

If the directory already holds a cluster, its stopped nodes are started and the
flags that describe a new cluster are ignored.`,
		Example: `  depotfs cluster up
  depotfs cluster up --dir /tmp/big --sites 40 --depots-per-site 15 --max-lease 20s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := rejectZeroFlags(command.Flags(), "sites", "depots-per-site", "managers", "capacity", "max-lease", "min-lease", "repair-window"); err != nil {
				return err
			}
			if topologyPath != "" {
				options.Topology = &localcluster.Topology{}
				if err := jsonfile.Read(topologyPath, options.Topology); err != nil {
					return fmt.Errorf("topology: %w", err)
				}
			}
			options.Directory, options.Timeout = c.directory, time.Duration(c.timeout)
			return c.startCluster(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.Sites, "sites", localcluster.DefaultSites, "number of sites")
	flags.IntVar(&options.DepotsPerSite, "depots-per-site", localcluster.DefaultDepotsPerSite, "number of depots at each site")
	flags.IntVar(&options.Managers, "managers", 0, "number of managers; those beyond five are standbys (default min(5, sites))")
	flags.Var((*units.Size)(&options.Capacity), "capacity", "space that each depot lends")
	flags.Var((*units.Duration)(&options.MaxLease), "max-lease", "longest lease that each depot grants")
	flags.Var((*units.Duration)(&options.MinLease), "min-lease", minLeaseHelp+" (default min(20m, max-lease/3))")
	flags.Var((*units.Duration)(&options.RepairWindow), "repair-window", repairWindowHelp+" (default min(4h, 4*max-lease))")
	flags.IntVar(&options.Replicas, "replicas", node.DefaultSettings.DefaultReplicas, defaultReplicasHelp)
	flags.StringVar(&topologyPath, "topology", "", "JSON `file` that lists the sites, with their addresses, managers and depots")
	return command
}

// The help text of the cluster settings.
const (
	minLeaseHelp        = "lease that each replica must have left when an upload is saved"
	repairWindowHelp    = "time within which a lost replica is replaced"
	defaultReplicasHelp = "default number of replicas, each at a distinct site"
)

func (c *clusterCommands) startCluster(ctx context.Context, options localcluster.Options) error {
	if err := options.Validate(); err != nil {
		return usageError{err}
	}
	if _, err := localcluster.Open(options); err == nil {
		c.printProgress("Restarting the existing cluster, with its original nodes and settings")
	} else if err := options.CheckAdmission(); err != nil {
		fmt.Fprintln(c.stderr, "depotfs: warning: uploads will be refused unless they ask for fewer replicas:", err)
	}
	cluster, err := localcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	err = c.printChange(cluster, "Running %s and %s at %s in %s", terminal.FormatCount(len(cluster.Managers()), "manager"),
		terminal.FormatCount(len(cluster.Depots()), "depot"), terminal.FormatCount(len(cluster.Sites()), "site"), cluster.Directory())
	if selected, _ := c.findConfigPath(); selected != localcluster.GetAdminConfigPath(cluster.Directory()) {
		c.printProgress("To use it: export %s=%q", configVariable, cluster.ClientConfigPath(cluster.Sites()[0]))
	}
	return err
}
