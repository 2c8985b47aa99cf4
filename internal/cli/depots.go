package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newDepotsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "depots",
		Short:   "List the depots, with their space and leases",
		Example: "  depotfs depots",
		Args:    cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			depots, err := c.ListDepots(ctx)
			if err != nil {
				return err
			}
			slices.SortFunc(depots, func(a, b client.DepotStatus) int {
				return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Address, b.Address))
			})
			if a.json {
				return a.printDepotReports(depots)
			}
			return a.printDepotTable(depots)
		}),
	}
}

type depotReport struct {
	ID                       exnode.DepotID `json:"depot"`
	Site                     exnode.Site    `json:"site"`
	Address                  string         `json:"address"`
	Online                   bool           `json:"online"`
	Draining                 bool           `json:"draining"`
	CapacityBytes            int64          `json:"capacity_bytes"`
	FreeBytes                int64          `json:"free_bytes"`
	Allocations              int64          `json:"allocations"`
	MaxLeaseSeconds          float64        `json:"max_lease_seconds"`
	MinLeaseRemainingSeconds float64        `json:"min_lease_remaining_seconds"`
}

func (a *app) printDepotReports(depots []client.DepotStatus) error {
	for _, depot := range depots {
		err := a.printJSON(depotReport{
			ID: depot.ID, Site: depot.Site, Address: depot.Address, Online: depot.Online, Draining: depot.Draining,
			CapacityBytes: depot.CapacityBytes, FreeBytes: depot.FreeBytes, Allocations: depot.Allocations,
			MaxLeaseSeconds: depot.MaxLease.Seconds(), MinLeaseRemainingSeconds: depot.MinLeaseRemaining.Seconds(),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *app) printDepotTable(depots []client.DepotStatus) error {
	table := terminal.NewTable(a.stdout, "DEPOT", "SITE", "ADDRESS", "STATE", "FREE", "CAPACITY", "ALLOCATIONS", "MAX LEASE", "LEASE LEFT")
	for _, depot := range depots {
		state, leaseLeft := "offline", "-"
		if depot.Online {
			state = "online"
		}
		if depot.Draining {
			state += ",draining"
		}
		if depot.MinLeaseRemaining > 0 {
			leaseLeft = terminal.FormatDuration(depot.MinLeaseRemaining)
		}
		table.AddRow(depot.ID, depot.Site, depot.Address, state, terminal.FormatSize(depot.FreeBytes), terminal.FormatSize(depot.CapacityBytes),
			depot.Allocations, terminal.FormatDuration(depot.MaxLease), leaseLeft)
	}
	return table.Flush()
}
