package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

func (a *app) newCatalogCommand() *cobra.Command {
	return newParentCommand("catalog", "Back up and restore the catalog",
		a.newCatalogBackupCommand(), a.newCatalogRestoreCommand(), a.newCatalogInventoryCommand(), a.newCatalogReleaseCommand(),
		a.newConfirmModesCommand())
}

func (a *app) newCatalogBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write a consistent snapshot of the catalog",
		Long:    "Write a consistent snapshot of the catalog. It holds the key of every replica, so keep it secret.",
		Example: "  depotfs catalog backup catalog.snapshot",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			if arguments[0] == "-" {
				return newUsageError(`FILE is "-", but a backup cannot go to standard output; name a file`)
			}
			return nil
		}),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			backup, err := a.newGroupClient(connection).BackUpCatalog(ctx, groupclient.DeriveClusterID(connection.Dialer.Credentials.Authority), arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(backup, "Wrote revision %d to %s (%s)", backup.Revision, arguments[0], terminal.FormatSize(backup.Bytes))
		}),
	}
}

func (a *app) newCatalogRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Rebuild the group from a backup, on this stopped manager",
		Long: `Load a backup into this stopped manager. It becomes the only voter once it runs
and depots at most sites answer it.

Every other manager replaces its catalog with this one when it next hears from it.
Changes made after the backup are lost, but revocations stay, and entries are closed to
all but their owners until "depotfs catalog confirm-modes".
Another cluster's backup is refused, even with --force.`,
		Example: "  depotfs catalog restore --dir /var/lib/depotfs/manager catalog.snapshot",
		Args:    cobra.ExactArgs(1),
	}
	flags := addRebuildFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		backup, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		if _, err := backup.Seek(0, io.SeekCurrent); err != nil {
			if backup, err = copyToTemporaryFile(backup); err != nil {
				return err
			}
			defer backup.Close()
		}
		return a.rebuildGroup(command.Context(), flags, backup)
	}
	return command
}

func (a *app) newConfirmModesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-modes [USER]",
		Short: "Open your entries to others again, after a restore or recovery of the catalog",
		Long: `Let others use your entries as their modes allow. After "catalog restore" or "manager recover"
they cannot, because the last chmod and chown commands may be lost. Repeat those first.

An admin may confirm for another USER, or with --all for everybody.`,
		Example: "  depotfs chmod 700 /runs/embargoed && depotfs catalog confirm-modes",
		Args:    cobra.MaximumNArgs(1),
	}
	isForAll := command.Flags().Bool("all", false, "confirm the modes of every user")
	command.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
		request := &pb.ConfirmModesRequest{RequestId: managerclient.NewRequestID(), AllOwners: *isForAll}
		request.Owner = connection.Dialer.Credentials.Identity.Name
		if len(arguments) > 0 && *isForAll {
			return newUsageError("USER and --all exclude each other")
		} else if len(arguments) > 0 {
			request.Owner = arguments[0]
		}
		if _, err := managerclient.NewService(connection.Managers, pbconnect.NewGroupServiceClient).ConfirmModes(ctx, request); err != nil {
			return err
		}
		if *isForAll {
			return a.printResult(jsonObject{"all": true}, "The modes of all entries apply.")
		}
		return a.printResult(jsonObject{"user": request.GetOwner()}, "The modes of the entries of %s apply.", request.GetOwner())
	})
	return command
}

// inventoryServerTime allows a manager to list tens of millions of allocations.
const inventoryServerTime = 30 * time.Minute

// inventoryCounts compare the catalog with one depot, or with all.
type inventoryCounts struct {
	Missing       int64 `json:"missing_allocations"`
	Unlisted      int64 `json:"unlisted_allocations"`
	UnlistedBytes int64 `json:"unlisted_bytes"`
}

type depotInventoryReport struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
	Listed  int64  `json:"listed_allocations"`
	inventoryCounts
	Error string `json:"error,omitempty"`
}

type inventoryReport struct {
	Revision uint64 `json:"revision"`
	Held     bool   `json:"held"`
	// HasUnconfirmedModes means that some owner has not run "catalog confirm-modes" since a restore or recovery.
	HasUnconfirmedModes bool `json:"has_unconfirmed_modes"`
	inventoryCounts
	Adoptable         int64 `json:"adoptable_allocations"`
	UnreachableDepots int64 `json:"unreachable_depots"`
	// Depots omits those that match the catalog.
	Depots []depotInventoryReport `json:"depots,omitempty"`
}

func newInventoryReport(response *pb.TakeInventoryResponse) inventoryReport {
	report := inventoryReport{Revision: response.GetRevision(), Held: response.GetHeld(), Adoptable: response.GetAdoptableCount()}
	report.HasUnconfirmedModes = response.GetHasUnconfirmedModes()
	for _, depot := range response.GetDepots() {
		counts := inventoryCounts{depot.GetMissingCount(), depot.GetUnlistedCount(), depot.GetUnlistedBytes()}
		if depot.GetError() != "" {
			report.UnreachableDepots++
		} else if counts == (inventoryCounts{}) {
			continue
		}
		report.Missing += counts.Missing
		report.Unlisted += counts.Unlisted
		report.UnlistedBytes += counts.UnlistedBytes
		report.Depots = append(report.Depots, depotInventoryReport{
			depot.GetNodeName(), depot.GetDepot().GetSite(), depot.GetDepot().GetAddress(), depot.GetListedCount(), counts, depot.GetError(),
		})
	}
	return report
}

func (a *app) takeInventory(ctx context.Context, connection *access.Connection) (inventoryReport, error) {
	// This fails after --timeout if the catalog is down, which the long call below would not.
	if _, err := a.newGroupClient(connection).WaitForLeader(ctx); err != nil {
		return inventoryReport{}, err
	}
	service := managerclient.NewService(connection.Managers, pbconnect.NewGroupServiceClient)
	response, err := service.TakeInventory(managerclient.WithServerTime(ctx, inventoryServerTime), &pb.TakeInventoryRequest{})
	return newInventoryReport(response), err
}

func (a *app) newCatalogInventoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inventory",
		Short: "Compare the catalog with the depots' contents",
		Long: `Compare the catalog with the depots' contents, and list the depots that differ.

A missing allocation is in the catalog but not on its depot. An unlisted one is the
reverse: it belongs to a transfer in progress, is garbage, or is newer than a restored catalog.`,
		Example: "  depotfs catalog inventory",
		Args:    cobra.NoArgs,
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, _ []string) error {
			report, err := a.takeInventory(ctx, connection)
			if err != nil {
				return err
			}
			if !a.json && len(report.Depots) > 0 {
				table := terminal.NewTable(a.stdout, "DEPOT", "SITE", "ADDRESS", "LISTED", "MISSING", "UNLISTED", "UNLISTED SIZE", "ERROR")
				for _, depot := range report.Depots {
					table.AddRow(depot.Name, depot.Site, depot.Address, depot.Listed, depot.Missing, depot.Unlisted, terminal.FormatSize(depot.UnlistedBytes), depot.Error)
				}
				if err := table.Flush(); err != nil {
					return err
				}
			}
			return a.printResult(report, "Allocations: %d missing, %d unlisted (%s), %d of those needed by files. Unreachable depots: %d. Held: %t.",
				report.Missing, report.Unlisted, terminal.FormatSize(report.UnlistedBytes), report.Adoptable, report.UnreachableDepots, report.Held)
		}),
	}
}

func (a *app) newCatalogReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "End the hold that follows a restore or a recovery",
		Long: `End the hold that follows "catalog restore" or "manager recover". Managers free
removed replicas again, and allocations that the catalog does not list expire.`,
		Example: "  depotfs catalog release",
		Args:    cobra.NoArgs,
	}
	force := command.Flags().Bool("force", false, "release even if depots are unreachable or needed copies are not listed yet")
	command.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, _ []string) error {
		report, err := a.takeInventory(ctx, connection)
		switch {
		case err != nil:
			return err
		case !report.Held:
			return a.printResult(report, "The catalog is not held.")
		case !*force && report.UnreachableDepots+report.Adoptable > 0:
			return fmt.Errorf("%d depots are unreachable and %d copies that files need are not listed yet; try again later, or pass --force to give them up",
				report.UnreachableDepots, report.Adoptable)
		}
		service := managerclient.NewService(connection.Managers, pbconnect.NewGroupServiceClient)
		if _, err := service.ReleaseHold(ctx, &pb.ReleaseHoldRequest{Revision: report.Revision}); err != nil {
			return err
		}
		if report.Held = false; report.HasUnconfirmedModes {
			a.printProgress(`Some users' entries stay closed to others until "depotfs catalog confirm-modes".`)
		}
		return a.printResult(report, "Released the hold. %s (%s) will expire.",
			terminal.FormatCount(report.Unlisted, "unlisted allocation"), terminal.FormatSize(report.UnlistedBytes))
	})
	return command
}
