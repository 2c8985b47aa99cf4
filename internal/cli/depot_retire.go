package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

func (a *app) newDepotRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Move this depot's data away, so that its disk can be taken",
		Long: `Move every replica off the depot on this host, and wait until its disk can be taken.
Leave the depot running meanwhile. No admin and no login is needed.

Each replica is copied before it is removed, so no extent drops below k. The retirement
continues if the command is interrupted, and the depot takes no new replicas until --cancel.
To take back only a part of the disk, restart "depot run" with a lower --capacity.`,
		Example: "  depotfs depot retire\n  depotfs depot retire --dir /var/lib/depotfs/depot --cancel",
		Args:    cobra.NoArgs,
	}
	var directory node.Directory
	addNodeDirectoryFlag(command.Flags(), identity.RoleDepot, &directory)
	cancel := command.Flags().Bool("cancel", false, "take new replicas again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		retirement, err := directory.OpenRetirement(time.Duration(a.timeout))
		if err != nil {
			return err
		}
		defer retirement.Close()
		if err := retirement.SetRetiring(command.Context(), !*cancel); err != nil {
			return err
		}
		if *cancel {
			return a.printResult(jsonObject{"retired": false}, "The depot takes new replicas again.")
		}
		err = retirement.WaitUntilEmpty(command.Context(), func(replicaCount, byteCount int64) {
			a.printProgress("%s (%s) left to move", terminal.FormatCount(replicaCount, "replica"), terminal.FormatSize(byteCount))
		})
		if err != nil {
			return err
		}
		return a.printResult(jsonObject{"retired": true}, "The depot holds no replicas. You can stop it and take its disk.")
	}
	return command
}
