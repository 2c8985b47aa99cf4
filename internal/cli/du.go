package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "du [REMOTE]",
		Short:   "Show the size of a tree, before replication",
		Example: "  depotfs du /runs/42",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			usage, err := c.Usage(ctx, getPathOrRoot(arguments))
			if err != nil {
				return err
			}
			return a.printResult(usage, "%s in %s and %s", terminal.FormatSize(usage.Bytes),
				terminal.FormatCount(usage.Files, "file"), terminal.FormatCount(usage.Directories, "directory"))
		}),
	}
	acceptHumanReadableFlag(command)
	return command
}
