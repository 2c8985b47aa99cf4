package cli

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newStatusCommand() *cobra.Command {
	var listsFiles, writesCSV, showsRates, checksFiles bool
	period := units.Duration(client.MaxRatePeriod)
	command := &cobra.Command{
		Use:   "status [--files [PATH]]",
		Short: "Show space, managers, lease margin, files at risk and repair progress",
		Long:  "Show space, managers, lease margin, files at risk and repair progress.\n\nWithout a quorum it still shows what one manager knows, and exits with code 7.",
		Example: "  depotfs status\n  depotfs status --check >/dev/null || echo 'files are at risk'\n" +
			"  depotfs status --files /runs/42 --csv >damaged.csv\n  depotfs status --rates --last 10m",
		Args: func(command *cobra.Command, args []string) error {
			switch {
			case writesCSV && (!listsFiles || a.json):
				return errors.New("--csv needs --files, and excludes --json")
			case command.Flags().Changed("last") && !showsRates:
				return errors.New("--last needs --rates")
			case listsFiles:
				return cobra.MaximumNArgs(1)(command, args)
			default:
				return cobra.NoArgs(command, args)
			}
		},
		RunE: a.withClient(func(ctx context.Context, c *client.Client, args []string) error {
			if listsFiles {
				return a.printDamagedFiles(ctx, c, append(args, "/")[0], writesCSV)
			} else if showsRates {
				return a.printRates(ctx, c, time.Duration(period))
			}
			groups := make(chan client.ManagerGroup, 1)
			go func() {
				group, err := c.GetManagerGroup(ctx) // a failure leaves the managers out of the report
				if err == nil && !group.HasLeader {
					a.printProgress("The managers have no leader; waiting up to %v for one", a.timeout)
				}
				groups <- group
			}()
			getStatus := c.GetStatus
			if checksFiles {
				getStatus = c.GetCountedStatus
			}
			status, err := getStatus(ctx)
			group := <-groups
			if err != nil && !status.Stale {
				return err
			}
			if err == nil && checksFiles {
				err = checkFileHealth(status)
			}
			if printErr := a.printStatus(status, group); printErr != nil || err == nil {
				return printErr
			}
			return resultPrintedError{err}
		}),
	}
	command.Flags().BoolVar(&listsFiles, "files", false, "list every file that is lost or at risk instead, or those at or below PATH")
	command.Flags().BoolVar(&writesCSV, "csv", false, "with --files, write CSV for a spreadsheet")
	command.Flags().BoolVar(&showsRates, "rates", false, "show each site's recent rates and the limiting links and disks instead")
	command.Flags().Var(&period, "last", "with --rates, cover this `duration`, of at most 1h")
	command.Flags().BoolVar(&checksFiles, "check", false, "exit with code 5 if a file is lost, and with 1 if one is at risk")
	command.MarkFlagsMutuallyExclusive("files", "rates", "check")
	return command
}

// errExtentsLost has the exit code of missing extents, without their list.
var errExtentsLost = errors.New("no replica is reachable")

func checkFileHealth(status client.ClusterStatus) error {
	switch {
	case status.LostExtents > 0:
		return fmt.Errorf("%w for %s", errExtentsLost, terminal.FormatCount(status.LostExtents, "extent"))
	case status.UnderReplicatedExtents > 0:
		return fmt.Errorf("at risk: %s at fewer than k sites", terminal.FormatCount(status.UnderReplicatedExtents, "extent"))
	case status.DamageIsPartial:
		return errors.New("the extents at risk are still being counted")
	default:
		return nil
	}
}

type statusReport struct {
	client.ClusterStatus
	client.RepairStatus
	LeasedDepots             int64                  `json:"leased_depots"`
	RenewedDepots            int64                  `json:"renewed_depots"`
	Managers                 []client.ManagerStatus `json:"managers,omitempty"`
	MinLeaseRemainingSeconds float64                `json:"min_lease_remaining_seconds"`
	DamageAgeSeconds         float64                `json:"damage_age_seconds"`
}

func (a *app) printStatus(status client.ClusterStatus, group client.ManagerGroup) error {
	if a.json {
		return a.printJSON(statusReport{
			ClusterStatus: status, RepairStatus: status.Repair,
			LeasedDepots: group.Renewal.LeasedDepots, RenewedDepots: group.Renewal.RenewedDepots, Managers: group.Managers,
			MinLeaseRemainingSeconds: status.MinLeaseRemaining.Seconds(), DamageAgeSeconds: status.DamageAge.Seconds(),
		})
	}
	table := terminal.NewTable(a.stdout)
	addRow := func(label, format string, values ...any) { table.AddRow(label, fmt.Sprintf(format, values...)) }
	if status.Stale {
		addRow("Warning:", "the catalog has no quorum, so these figures may be out of date")
	}
	if status.Held {
		addRow("Warning:", `the catalog was restored or recovered; no space is freed until "depotfs catalog release"`)
	}
	if status.HasUnconfirmedModes {
		addRow("Warning:", `the entries of some users admit nobody else until they run "depotfs catalog confirm-modes"`)
	}
	if status.UnusableDepots > 0 {
		addRow("Warning:", `%s cannot take uploads; "depotfs depots" says why`, terminal.FormatCount(status.UnusableDepots, "running depot"))
	}
	if len(group.Managers) > 0 {
		for _, problem := range group.ListProblems() {
			addRow("Warning:", "%s", problem.Description)
		}
		addRow("Managers:", "%d of %d ready", group.CountReady(), len(group.Managers))
	}
	addRow("Files:", "%d, in %s", status.Files, terminal.FormatCount(status.Allocations, "allocation"))
	addRow("Depots:", "%d of %d online, %s free of %s", status.OnlineDepots, status.Depots, terminal.FormatSize(status.FreeBytes), terminal.FormatSize(status.CapacityBytes))
	addRow("Policy:", "%s, minimum lease %s, repair window %s", terminal.FormatCount(status.DefaultReplicas, "replica"),
		terminal.FormatDuration(status.MinLease), terminal.FormatDuration(status.RepairWindow))
	addRow("Leases:", "%s", describeLeases(status, group.Renewal))
	addRow("Extents:", "%d at risk, %d lost%s", status.UnderReplicatedExtents-status.LostExtents, status.LostExtents, describeDamageAge(status))
	addRow("Repair:", "%s left to copy", terminal.FormatSize(status.RepairBacklogBytes))
	if status.OpenTasks > 0 {
		addRow("Tasks:", `%d open, with %s left to copy; "depotfs tasks ls" lists them`, status.OpenTasks, terminal.FormatSize(status.TaskBacklogBytes))
	}
	addRepairRows(addRow, status.Repair)
	for _, file := range status.DamagedFiles {
		if file.LostExtents > 0 {
			addRow("Lost:", "%s (%s with no reachable replica)", file.Path, terminal.FormatCount(file.LostExtents, "extent"))
		} else {
			addRow("At risk:", "%s (intact, with %s at fewer than k sites)", file.Path, terminal.FormatCount(file.UnderReplicatedExtents, "extent"))
		}
	}
	if omittedCount := status.DamagedFileCount - int64(len(status.DamagedFiles)); omittedCount > 0 {
		addRow("", `and %d more; "depotfs status --files" lists them all, and "depotfs verify --json /" every lost extent`, omittedCount)
	}
	return table.Flush()
}

func describeLeases(status client.ClusterStatus, renewal client.RenewalStatus) string {
	text := fmt.Sprintf("%d lapsed", status.LapsedLeases)
	if renewal.LeasedDepots > 0 {
		text = fmt.Sprintf("renewed on %d of %s, %s", renewal.RenewedDepots, terminal.FormatCount(renewal.LeasedDepots, "depot"), text)
	}
	if status.MinLeaseRemaining > 0 {
		text += fmt.Sprintf("; the first would end in %s if every manager stopped", terminal.FormatDuration(status.MinLeaseRemaining))
	}
	return text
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
		addRow("Uploads:", "refused: %s", repair.UploadRefusal)
	} else {
		addRow("Uploads:", "up to %s more would be admitted", terminal.FormatSize(repair.AdmissibleBytes))
	}
}

// printDamagedFiles lists every file at or below root that has extents below k, the worst first.
func (a *app) printDamagedFiles(ctx context.Context, c *client.Client, root string, writesCSV bool) error {
	files, isPartial, err := c.ListDamagedTree(ctx, root)
	if err != nil {
		return err
	}
	if entry, _ := c.Stat(ctx, root); entry.Path != "/" && (entry.Unreadable || entry.Tree.HasUncountedEntries) {
		fmt.Fprintf(a.stderr, "depotfs: the list may omit files in the directories at or below %q that you may not list\n", root)
	}
	if writesCSV {
		err = terminal.WriteDamagedFilesCSV(a.stdout, files)
	} else {
		err = printItems(a, files, []any{"LOST", "BELOW K", "PATH"}, func(file client.DamagedFile) (any, []any) {
			return file, []any{file.LostExtents, file.UnderReplicatedExtents, file.Path}
		})
	}
	if err == nil && isPartial {
		return errors.New("the damage is still being counted, so this list is incomplete; run the command again shortly")
	}
	lostCount := sort.Search(len(files), func(index int) bool { return files[index].LostExtents == 0 })
	a.printProgress("%s lost, %d at risk", terminal.FormatCount(lostCount, "file"), len(files)-lostCount)
	return err
}
