package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newRemoveCommand() *cobra.Command {
	var options client.RemoveOptions
	command := &cobra.Command{
		Use:     "rm [-r] REMOTE",
		Short:   "Remove a file or tree and free its space",
		Example: "  depotfs rm /runs/42/chk_0001\n  depotfs rm -r /runs/42",
		Args:    cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			entryCount, err := c.Remove(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printResult(entryCountReport{entryCount}, "Removed %s", terminal.FormatCount(entryCount, "entry"))
		}),
	}
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "remove a directory and its contents")
	return command
}
