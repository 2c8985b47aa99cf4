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
		Use:   "rm [-r] [--purge] [--dry-run] REMOTE...",
		Short: "Move files or trees to the trash",
		Long: `Move files or trees to the trash, each in one atomic change.

"depotfs trash restore" brings them back. The trash counts against no quota, and
its space counts as free.

With --purge, the files are gone from the catalog at once and cannot be restored.
Depots then free the replicas, and site caches drop their copies, usually within a
minute. A depot that is unreachable keeps them until it is back, or its lease ends.`,
		Example: "  depotfs rm /runs/42/chk_0001 /runs/42/chk_0002\n  depotfs rm -r --dry-run /runs/42",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			entryCount, err := changeEachPath(arguments, func(argument string) (int64, error) {
				remotePath, err := c.ResolveParent(ctx, argument)
				if err != nil {
					return 0, err
				}
				return c.Remove(ctx, remotePath, options)
			})
			count, format := terminal.FormatCount(entryCount, "entry"), `Removed %s; "depotfs trash restore" undoes this`
			if options.DryRun {
				format = "Would remove %s"
			} else if options.Purge {
				format = "Removed %s permanently"
			}
			if err == nil {
				return a.printResult(entryCountReport{entryCount}, format, count)
			}
			if entryCount > 0 {
				a.printProgress(format, count)
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.BoolVarP(&options.Recursive, "recursive", "r", false, "remove a directory and its contents")
	flags.BoolVar(&options.Purge, "purge", false, "bypass the trash, and remove the files permanently")
	flags.BoolVarP(&options.DryRun, "dry-run", "n", false, "check and count what would be removed, and remove nothing")
	return command
}
