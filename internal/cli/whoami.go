package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newWhoamiCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "whoami",
		Short: "Show your name, site, groups, usage and quota",
		Args:  cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			account, err := c.GetAccount(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(account)
			}
			table := terminal.NewTable(a.stdout, "Name:", account.Name)
			table.AddRow("Role:", account.Role)
			table.AddRow("Site:", account.Site)
			table.AddRow("Device:", account.Device)
			table.AddRow("Groups:", cmp.Or(strings.Join(account.Groups, ", "), "none"))
			table.AddRow("Used:", terminal.FormatSize(account.UsedBytes))
			table.AddRow("Quota:", formatQuota(account.QuotaBytes))
			table.AddRow("Last week:", terminal.FormatSize(account.WeekSavedBytes)+" saved, "+terminal.FormatSize(account.WeekReadBytes)+" read")
			return table.Flush()
		}),
	}
}
