package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newStatusCommand() *cobra.Command {
	var listsFiles bool
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show space, lease margin, damaged files and repair progress",
		Example: "  depotfs status",
		Args:    cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			if listsFiles {
				return a.printDamagedFiles(ctx, c)
			}
			status, err := c.GetStatus(ctx)
			if status.Stale {
				err = resultPrintedError{err}
			} else if err != nil {
				return err
			}
			return cmp.Or(a.printStatus(status), err)
		}),
	}
	command.Flags().BoolVar(&listsFiles, "files", false, "list every file that is lost or at risk instead")
	return command
}

type statusReport struct {
	Files                    int64               `json:"files"`
	Allocations              int64               `json:"allocations"`
	Depots                   int64               `json:"depots"`
	OnlineDepots             int64               `json:"online_depots"`
	CapacityBytes            int64               `json:"capacity_bytes"`
	FreeBytes                int64               `json:"free_bytes"`
	UnderReplicatedExtents   int64               `json:"under_replicated_extents"`
	LostExtents              int64               `json:"lost_extents"`
	RepairBacklogBytes       int64               `json:"repair_backlog_bytes"`
	LapsedLeases             int64               `json:"lapsed_leases"`
	MinLeaseRemainingSeconds float64             `json:"min_lease_remaining_seconds"`
	Stale                    bool                `json:"stale"`
	Held                     bool                `json:"held"`
	DamagedFileCount         int64               `json:"damaged_file_count"`
	DamagedFiles             []damagedFileReport `json:"damaged_files,omitempty"`
	DamageAgeSeconds         float64             `json:"damage_age_seconds"`
	DamageIsPartial          bool                `json:"damage_is_partial"`
	RepairableSiteLosses     int                 `json:"repairable_site_losses"`
	RequiredSiteLosses       int                 `json:"required_site_losses"`
	RoomShortage             string              `json:"room_shortage,omitempty"`
	AdmissibleBytes          int64               `json:"admissible_bytes"`
	UploadRefusal            string              `json:"upload_refusal,omitempty"`
	RepairDelays             []repairDelayReport `json:"repair_delays,omitempty"`
}

type repairDelayReport struct {
	Reason      string `json:"reason"`
	Description string `json:"description"`
	Extents     int64  `json:"extents"`
	Bytes       int64  `json:"bytes"`
}

type damagedFileReport struct {
	Path                   string `json:"path"`
	UnderReplicatedExtents int64  `json:"under_replicated_extents"`
	LostExtents            int64  `json:"lost_extents"`
}

func newStatusReport(status client.ClusterStatus) statusReport {
	report := statusReport{
		Files:                    status.Files,
		Allocations:              status.Allocations,
		Depots:                   status.Depots,
		OnlineDepots:             status.OnlineDepots,
		CapacityBytes:            status.CapacityBytes,
		FreeBytes:                status.FreeBytes,
		UnderReplicatedExtents:   status.UnderReplicatedExtents,
		LostExtents:              status.LostExtents,
		RepairBacklogBytes:       status.RepairBacklogBytes,
		LapsedLeases:             status.LapsedLeases,
		MinLeaseRemainingSeconds: status.MinLeaseRemaining.Seconds(),
		Held:                     status.Held,
		Stale:                    status.Stale,
		DamagedFileCount:         status.DamagedFileCount,
		DamageAgeSeconds:         status.DamageAge.Seconds(),
		DamageIsPartial:          status.DamageIsPartial,
		RepairableSiteLosses:     status.Repair.RepairableSiteLosses,
		RequiredSiteLosses:       status.Repair.RequiredSiteLosses,
		RoomShortage:             status.Repair.RoomShortage,
		AdmissibleBytes:          status.Repair.AdmissibleBytes,
		UploadRefusal:            status.Repair.UploadRefusal,
	}
	for _, delay := range status.Repair.Delays {
		report.RepairDelays = append(report.RepairDelays, repairDelayReport(delay))
	}
	for _, file := range status.DamagedFiles {
		report.DamagedFiles = append(report.DamagedFiles, damagedFileReport(file))
	}
	return report
}

func (a *app) printStatus(status client.ClusterStatus) error {
	if a.json {
		return a.printJSON(newStatusReport(status))
	}
	table := terminal.NewTable(a.stdout)
	addRow := func(label, format string, values ...any) { table.AddRow(label, fmt.Sprintf(format, values...)) }
	if status.Stale {
		addRow("Warning:", "the catalog has no quorum, so these figures may be out of date")
	}
	if status.Held {
		addRow("Warning:", `the catalog was restored or recovered; no space is freed until "depotfs catalog release"`)
	}
	addRow("Files:", "%d, in %s", status.Files, terminal.FormatCount(status.Allocations, "allocation"))
	addRow("Depots:", "%d of %d online, %s free of %s", status.OnlineDepots, status.Depots, terminal.FormatSize(status.FreeBytes), terminal.FormatSize(status.CapacityBytes))
	addRow("Policy:", "%s, minimum lease %s, repair window %s", terminal.FormatCount(status.DefaultReplicas, "replica"),
		terminal.FormatDuration(status.MinLease), terminal.FormatDuration(status.RepairWindow))
	if status.MinLeaseRemaining > 0 {
		addRow("Leases:", "%d lapsed; the first would end in %s if every manager stopped", status.LapsedLeases, terminal.FormatDuration(status.MinLeaseRemaining))
	} else {
		addRow("Leases:", "%d lapsed", status.LapsedLeases)
	}
	addRow("Extents:", "%d under-replicated, %d lost%s", status.UnderReplicatedExtents, status.LostExtents, describeDamageAge(status))
	addRow("Repair:", "%s left to copy", terminal.FormatSize(status.RepairBacklogBytes))
	addRepairRows(addRow, status.Repair)
	for _, file := range status.DamagedFiles {
		addRow("Damaged:", "%s (%d under-replicated, %d lost)", file.Path, file.UnderReplicatedExtents, file.LostExtents)
	}
	if omittedCount := status.DamagedFileCount - int64(len(status.DamagedFiles)); omittedCount > 0 {
		addRow("", `and %d more; "depotfs status --files" lists them all, and "depotfs verify --json /" every lost extent`, omittedCount)
	}
	return table.Flush()
}

func describeDamageAge(status client.ClusterStatus) string {
	switch {
	case status.DamageIsPartial:
		return " so far; the rest is still being counted"
	case status.DamageAge > 0:
		return fmt.Sprintf(", as of %s ago", terminal.FormatDuration(status.DamageAge))
	default:
		return ""
	}
}

func addRepairRows(addRow func(label, format string, values ...any), repair client.RepairStatus) {
	for _, delay := range repair.Delays {
		addRow("Waiting:", "%s (%s): %s", terminal.FormatCount(delay.Extents, "extent"), terminal.FormatSize(delay.Bytes), delay.Description)
	}
	if repair.RoomShortage != "" {
		addRow("Warning:", "%s", repair.RoomShortage)
	} else if repair.RepairableSiteLosses > 0 {
		addRow("Room:", "enough to repair the loss of any %s", terminal.FormatCount(repair.RepairableSiteLosses, "site"))
	}
	if repair.UploadRefusal != "" {
		addRow("Uploads:", "refused from 1 MiB: %s", repair.UploadRefusal)
	} else {
		addRow("Uploads:", "up to %s more would be admitted", terminal.FormatSize(repair.AdmissibleBytes))
	}
}
