package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newDepotsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "depots",
		Short:   "List the depots, with their space, leases and recent damage",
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
			return a.printDepots(depots)
		}),
	}
}

type depotReport struct {
	client.DepotStatus
	State                    client.DepotState `json:"state"`
	MaxLeaseSeconds          float64           `json:"max_lease_seconds"`
	MinLeaseRemainingSeconds float64           `json:"min_lease_remaining_seconds"`
	LastDamageAgeSeconds     float64           `json:"last_damage_age_seconds,omitempty"`
}

func (a *app) printDepots(depots []client.DepotStatus) error {
	header := []any{"DEPOT", "SITE", "ADDRESS", "STATE", "USED", "FREE", "CAPACITY", "ALLOCATIONS", "MAX LEASE", "LEASE LEFT", "DAMAGED", "CACHE", "VERSION"}
	err := printItems(a, depots, header, func(depot client.DepotStatus) (any, []any) {
		state, leaseLeft, damage := string(depot.GetState()), "-", "-"
		if depot.Draining {
			state += ",draining"
		}
		if depot.MinLeaseRemaining > 0 {
			leaseLeft = terminal.FormatDuration(depot.MinLeaseRemaining)
		}
		if depot.DamagedAllocations > 0 {
			damage = fmt.Sprintf("%d, last %s ago", depot.DamagedAllocations, terminal.FormatDuration(depot.LastDamageAge))
		}
		report := depotReport{depot, depot.GetState(), depot.MaxLease.Seconds(), depot.MinLeaseRemaining.Seconds(), depot.LastDamageAge.Seconds()}
		return report, []any{depot.Name, depot.Site, depot.Address, state,
			terminal.FormatSize(depot.UsedBytes), terminal.FormatSize(depot.FreeBytes), terminal.FormatSize(depot.CapacityBytes),
			depot.Allocations, terminal.FormatDuration(depot.MaxLease), leaseLeft, damage, formatCache(depot), cmp.Or(depot.Version, "-")}
	})
	for _, depot := range depots {
		if depot.Problem != "" && !a.json {
			err = cmp.Or(err, a.printResult(nil, "%s is unusable: %s", depot.Name, depot.Problem))
		}
	}
	return err
}

func formatCache(depot client.DepotStatus) string {
	servedBytes := depot.CacheHitBytes + depot.CacheMissBytes
	if servedBytes <= 0 {
		return "-"
	}
	return fmt.Sprintf("%s, %.0f%% hits", terminal.FormatSize(depot.CacheBytes), 100*float64(depot.CacheHitBytes)/float64(servedBytes))
}

// depotNames lets every command call a depot by its node's name, which exNodes do not hold.
type depotNames map[exnode.DepotID]string

// loadDepotNames returns no names if the catalog fails to answer, since they are never a command's result.
func loadDepotNames(ctx context.Context, c *client.Client) depotNames {
	depots, _ := c.ListDepots(ctx)
	names := depotNames{}
	for _, depot := range depots {
		names[depot.ID] = depot.Name
	}
	return names
}

func (n depotNames) getName(id exnode.DepotID) string { return cmp.Or(n[id], id.String()) }
