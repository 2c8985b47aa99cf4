package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

type usageReport struct {
	pathReport
	Owner string `json:"owner"`
	client.Usage
	Unreadable bool `json:"unreadable,omitempty"`
}

func (a *app) newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "du [-d DEPTH] [REMOTE]",
		Short:   "Show the size of a tree, before replication",
		Example: "  depotfs du /runs/42\n  depotfs du -d 2 /",
		Args:    cobra.MaximumNArgs(1),
	}
	maxDepth := command.Flags().Uint16P("max-depth", "d", 0, "list each directory up to this many levels below REMOTE")
	command.RunE = a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
		usages, err := c.ListUsage(ctx, getPathOrRoot(arguments), int(*maxDepth))
		if err != nil {
			return err
		}
		if usages[0].HasUncountedEntries {
			fmt.Fprintf(a.stderr, "depotfs: the totals omit the entries of the directories below %q that you may not list\n", usages[0].Path)
		}
		if total := usages[0].Usage; !command.Flags().Changed("max-depth") {
			return a.printResult(total, "%s in %s and %s", terminal.FormatSize(total.Bytes),
				terminal.FormatCount(total.Files, "file"), terminal.FormatCount(total.Directories, "directory"))
		}
		reports := make([]usageReport, len(usages))
		for index, usage := range usages {
			reports[index] = usageReport{newPathReport(usage.Path), usage.Owner, usage.Usage, usage.Unreadable}
			if usage.Unreadable {
				fmt.Fprintf(a.stderr, "depotfs: you may not list %q, so its entries are not counted\n", usage.Path)
			}
		}
		return printItems(a, reports, []any{"SIZE", "FILES", "OWNER", "PATH"}, func(report usageReport) (any, []any) {
			return report, []any{terminal.FormatSize(report.Bytes), report.Files, cmp.Or(report.Owner, "-"), report.Path}
		})
	})
	acceptHumanReadableFlag(command)
	return command
}
