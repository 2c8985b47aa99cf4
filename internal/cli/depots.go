package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/rpc/identity"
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

func (a *app) newDrainCommand() *cobra.Command {
	var cancel, noWait bool
	command := &cobra.Command{
		Use:   "drain DEPOT|SITE",
		Short: "Move every replica off a depot or a site",
		Long: `Move every replica off a depot or a site, and wait until it can be switched off.
DEPOT is a name, an ID or an address from "depotfs depots".

Each replica is copied before it is removed. The depots take no new replicas until
--cancel, which for a SITE leaves out those that were drained or retired by themselves.
Draining needs the admin role, and continues if the command is interrupted.`,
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

func (a *app) newDepotRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Move this depot's data away, so that its disk can be taken",
		Long: `Move every replica off the depot on this host, and wait until its disk can be taken.
Leave the depot running meanwhile. No admin and no login is needed.

Each replica is copied before it is removed, so no extent drops below k. The retirement
continues if the command is interrupted, and the depot takes no new replicas until --cancel.
To take back only a part of the disk, restart "depot run" with a lower --capacity.`,
		Example: "  depotfs depot retire\n  depotfs depot retire --dir /var/lib/depotfs/depot --cancel",
		Args:    cobra.NoArgs,
	}
	var directory node.Directory
	addNodeDirectoryFlag(command.Flags(), identity.RoleDepot, &directory)
	cancel := command.Flags().Bool("cancel", false, "take new replicas again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		retirement, err := directory.OpenRetirement(time.Duration(a.timeout))
		if err != nil {
			return err
		}
		defer retirement.Close()
		if err := retirement.SetRetiring(command.Context(), !*cancel); err != nil {
			return err
		}
		if *cancel {
			return a.printResult(jsonObject{"retired": false}, "The depot takes new replicas again.")
		}
		err = retirement.WaitUntilEmpty(command.Context(), func(replicaCount, byteCount int64) {
			a.printProgress("%s (%s) left to move", terminal.FormatCount(replicaCount, "replica"), terminal.FormatSize(byteCount))
		})
		if err != nil {
			return err
		}
		return a.printResult(jsonObject{"retired": true}, "The depot holds no replicas. You can stop it and take its disk.")
	}
	return command
}
