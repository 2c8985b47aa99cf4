package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

type initReport struct {
	Directory    node.Directory `json:"dir"`
	ClientConfig string         `json:"client_config"`
}

func (a *app) newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --site SITE",
		Short: "Create a cluster, with this host as its first manager",
		Long: `Create a cluster: its certificate authority, its first manager, and a client
configuration for its first admin. Then start the manager with "depotfs manager run".`,
		Example: "  depotfs init --site site-a --address manager.site-a.example:7100",
		Args:    cobra.NoArgs,
	}
	options := node.InitOptions{Settings: node.DefaultSettings}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Site), "site", "", "site of this host")
	manager := addNodeFlags(flags, identity.RoleManager)
	flags.IntVar(&options.Settings.DefaultReplicas, "replicas", options.Settings.DefaultReplicas, defaultReplicasHelp)
	flags.Var((*units.Duration)(&options.Settings.MinLease), "min-lease", minLeaseHelp)
	flags.Var((*units.Duration)(&options.Settings.RepairWindow), "repair-window", repairWindowHelp)
	requireFlags(command, "site")

	command.RunE = func(*cobra.Command, []string) (err error) {
		options.Name = manager.getName()
		self := identity.Identity{Role: identity.RoleManager, Name: options.Name, Site: options.Site}
		if err := cmp.Or(self.Validate(), options.Settings.Validate()); err != nil {
			return usageError{err}
		}
		if options.Config, err = manager.buildConfig(node.Config{}); err != nil {
			return err
		}
		if options.AdminConfigPath, err = a.chooseNewConfigPath(); err != nil {
			return err
		}
		if err := manager.directory.Init(options); err != nil {
			return err
		}
		return a.printResult(initReport{manager.directory, options.AdminConfigPath},
			"Created a cluster and wrote %s. Start its manager with: depotfs manager run --dir %q", options.AdminConfigPath, manager.directory)
	}
	return command
}
