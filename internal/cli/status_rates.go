package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// maxPrintedLimits bounds the limits in text, of which a large pool under load has hundreds.
const maxPrintedLimits = 10

// printRates shows the rates of the last period, and the links and disks that were saturated in it.
func (a *app) printRates(ctx context.Context, c *client.Client, period time.Duration) error {
	history, err := c.GetRateHistory(ctx, period)
	if err != nil {
		return err
	} else if a.json {
		return a.printJSON(newRateHistoryReport(history))
	}
	table := terminal.NewTable(a.stdout, "SITE", "IN", "PEAK IN", "OUT", "PEAK OUT", "DISK", "PEAK DISK")
	for _, site := range history.Sites {
		cells := []any{site.Site}
		for _, rates := range [][]int64{site.Inbound, site.Outbound, site.Disk} {
			var sum int64
			for _, rate := range rates {
				sum += rate
			}
			cells = append(cells, terminal.FormatSize(sum*int64(history.Step/time.Second)), terminal.FormatSize(slices.Max(rates))+"/s")
		}
		table.AddRow(cells...)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	table = terminal.NewTable(a.stdout)
	for _, limit := range history.Limits[:min(len(history.Limits), maxPrintedLimits)] {
		table.AddRow("Limiting:", fmt.Sprintf("%s, last seen under %s ago", describeLimit(limit), terminal.FormatDuration(limit.Age+history.Step)))
	}
	if omittedCount := len(history.Limits) - maxPrintedLimits; omittedCount > 0 {
		table.AddRow("", fmt.Sprintf("and %d more; --json lists them all", omittedCount))
	} else if len(history.Limits) == 0 {
		table.AddRow("Limiting:", "no link or disk in the last "+terminal.FormatDuration(period))
	}
	if history.MissingDepots > 0 {
		table.AddRow("Missing:", "the rates of "+terminal.FormatCount(history.MissingDepots, "depot"))
	}
	return table.Flush()
}

func describeLimit(limit client.Limit) string {
	return fmt.Sprintf("%s, saturated for %s at %s/s", limit, terminal.FormatDuration(limit.Duration), terminal.FormatSize(limit.Rate))
}

func newRateHistoryReport(history client.RateHistory) jsonObject {
	sites, limits := append([]client.SiteRates{}, history.Sites...), []jsonObject{}
	for _, limit := range history.Limits {
		limits = append(limits, jsonObject{
			"resource": limit.Resource, "site": limit.Site, "depot": limit.Depot,
			"saturated_seconds": limit.Duration.Seconds(), "bytes_per_second": limit.Rate, "age_seconds": limit.Age.Seconds(),
		})
	}
	return jsonObject{"step_seconds": history.Step.Seconds(), "sites": sites, "limits": limits, "missing_depots": history.MissingDepots}
}
