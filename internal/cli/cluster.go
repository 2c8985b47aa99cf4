package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// clusterReport is the JSON form of a local cluster.
type clusterReport struct {
	ClientConfigs map[exnode.Site]string `json:"client_configs"`
	Nodes         []nodeReport           `json:"nodes"`
}

type nodeReport struct {
	localcluster.Node
	PID           int    `json:"pid"`
	Running       bool   `json:"running"`
	DataDirectory string `json:"data_dir"`
	Log           string `json:"log"`
}

// clusterCommands holds the flags shared by the subcommands of "cluster".
type clusterCommands struct {
	*app
	directory string
}

func (a *app) newClusterCommand() *cobra.Command {
	c := &clusterCommands{app: a}
	command := newParentCommand("cluster", "Run a cluster on this machine, one process per node",
		c.newUpCommand(),
		&cobra.Command{
			Use:   "status",
			Short: "List the nodes and their processes",
			Args:  cobra.NoArgs,
			RunE: c.withCluster(func(_ context.Context, cluster *localcluster.Cluster, _ []string) error {
				return c.printNodes(cluster)
			}),
		},
		&cobra.Command{
			Use:     "start NODE...",
			Short:   "Start stopped nodes, or resume paused ones",
			Example: "  depotfs cluster start depot-003 manager-02",
			Args:    cobra.MinimumNArgs(1),
			RunE:    c.withCluster(c.startNodes),
		},
		&cobra.Command{
			Use:   "down",
			Short: "Stop every node; the data stays, and its leases keep running out",
			Args:  cobra.NoArgs,
			RunE: c.withCluster(func(_ context.Context, cluster *localcluster.Cluster, _ []string) error {
				if err := cluster.Down(); err != nil {
					return err
				}
				c.printProgress("Leases are no longer renewed: files can be lost after two thirds of --max-lease, which is two days by default")
				return c.printChange(cluster, "Stopped the cluster in %s", cluster.Directory())
			}),
		},
	)
	command.PersistentFlags().StringVar(&c.directory, "dir", getDefaultClusterDirectory(), "cluster `directory`")
	return command
}

func (c *clusterCommands) getOptions() localcluster.Options {
	return localcluster.Options{Directory: c.directory, Timeout: time.Duration(c.timeout)}
}

func (c *clusterCommands) withCluster(run func(ctx context.Context, cluster *localcluster.Cluster, arguments []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := localcluster.Open(c.getOptions())
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf(`cluster %w in %s; create one with "depotfs cluster up"`, client.ErrNotFound, c.directory)
		}
		if err != nil {
			return err
		}
		return run(command.Context(), cluster, arguments)
	}
}

func (c *clusterCommands) startNodes(ctx context.Context, cluster *localcluster.Cluster, names []string) error {
	nodes := cluster.SelectNodes(func(member localcluster.Node) bool { return slices.Contains(names, member.Name) })
	for _, name := range names {
		if !slices.ContainsFunc(nodes, func(member localcluster.Node) bool { return member.Name == name }) {
			return fmt.Errorf(`node %q %w; "depotfs cluster status" lists the nodes`, name, client.ErrNotFound)
		}
	}
	if err := cluster.Start(ctx, nodes...); err != nil {
		return err
	}
	return c.printChange(cluster, "Started %s", terminal.FormatCount(len(nodes), "node"))
}

// printChange prints the cluster's new state with --json, and otherwise one formatted line.
func (c *clusterCommands) printChange(cluster *localcluster.Cluster, format string, values ...any) error {
	report, err := newClusterReport(cluster)
	if err != nil {
		return err
	}
	return c.printResult(report, format, values...)
}

func (c *clusterCommands) printNodes(cluster *localcluster.Cluster) error {
	report, err := newClusterReport(cluster)
	if err != nil {
		return err
	}
	if c.json {
		return c.printJSON(report)
	}
	return printItems(c.app, report.Nodes, []any{"NODE", "SITE", "ADDRESS", "STATE", "PID", "LOG"}, func(member nodeReport) (any, []any) {
		state, pid := "stopped", any("-")
		if member.Running {
			state, pid = "running", member.PID
		}
		return member, []any{member.Name, member.Site, member.Address, state, pid, member.Log}
	})
}

func newClusterReport(cluster *localcluster.Cluster) (clusterReport, error) {
	report := clusterReport{ClientConfigs: map[exnode.Site]string{}}
	for _, site := range cluster.Sites() {
		report.ClientConfigs[site] = cluster.ClientConfigPath(site)
	}
	for _, member := range cluster.Nodes() {
		process, err := member.Directory.InspectProcess()
		if err != nil {
			return clusterReport{}, err
		}
		report.Nodes = append(report.Nodes, nodeReport{
			Node: member, PID: process.PID, Running: process.Running, DataDirectory: member.DataDirectory(), Log: member.LogPath(),
		})
	}
	return report, nil
}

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
