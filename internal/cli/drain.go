package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newDrainCommand() *cobra.Command {
	var cancel, noWait bool
	command := &cobra.Command{
		Use:   "drain DEPOT|SITE",
		Short: "Move every replica off a depot or a site",
		Long: `Move every replica off a depot or a site, and wait until it can be switched off.
DEPOT is a name, an ID or an address from "depotfs depots".

Each replica is copied before it is removed. The depots take no new replicas until
--cancel. Draining needs the admin role, and continues if the command is interrupted.`,
		Example: "  depotfs drain site-04\n  depotfs drain --cancel site-04",
		Args:    cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			if noWait {
				return a.printStartedTask(c.StartDrain(ctx, arguments[0]))
			} else if cancel {
				if err := c.SetDraining(ctx, arguments[0], false); err != nil {
					return err
				}
				return a.printResult(jsonObject{"drained": false}, "%s takes new replicas again", arguments[0])
			}
			err := c.WaitUntilDrained(ctx, arguments[0], func(replicaCount int64) {
				a.printProgress("%s left to move", terminal.FormatCount(replicaCount, "replica"))
			})
			if err != nil {
				return err
			}
			return a.printResult(jsonObject{"drained": true}, "%s holds no replicas", arguments[0])
		}),
	}
	command.Flags().BoolVar(&cancel, "cancel", false, "stop draining")
	command.Flags().BoolVar(&noWait, "no-wait", false, noWaitUsage)
	command.MarkFlagsMutuallyExclusive("cancel", "no-wait")
	return command
}
