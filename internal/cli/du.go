package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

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
		Use:     "du [-d DEPTH | --by-site] [REMOTE]",
		Short:   "Show the size of a tree, before replication",
		Example: "  depotfs du /runs/42\n  depotfs du -d 2 /\n  depotfs du --by-site /runs/42",
		Args:    cobra.MaximumNArgs(1),
	}
	maxDepth := command.Flags().Uint16P("max-depth", "d", 0, "list each directory up to this many levels below REMOTE")
	isBySite := command.Flags().Bool("by-site", false, "show how much of it each site holds in good, reachable replicas")
	command.MarkFlagsMutuallyExclusive("max-depth", "by-site")
	command.RunE = a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
		if *isBySite {
			return a.printSiteUsage(ctx, c, getPathOrRoot(arguments))
		}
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

func (a *app) printSiteUsage(ctx context.Context, c *client.Client, remotePath string) error {
	usage, err := c.GetSiteUsage(ctx, remotePath)
	if err != nil {
		return err
	} else if usage.HasUnreadableEntries {
		fmt.Fprintf(a.stderr, "depotfs: the totals omit what you may not read below %q\n", remotePath)
	}
	if a.json {
		return a.printJSON(usage)
	}
	table := terminal.NewTable(a.stdout)
	table.AddRow("SITE", "SIZE", "SHARE")
	for _, site := range slices.Sorted(maps.Keys(usage.SiteBytes)) {
		// It is rounded down, so that 100% means all of it.
		table.AddRow(site, terminal.FormatSize(usage.SiteBytes[site]), fmt.Sprintf("%d%%", 100*usage.SiteBytes[site]/usage.Bytes))
	}
	return table.Flush()
}
