package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

const checkExitHelp = "The exit code is 5 if an extent has no good replica, and 1 if one has fewer than k."

func (a *app) newVerifyCommand() *cobra.Command {
	return a.newCheckCommand((*client.Client).Verify, "Verified", &cobra.Command{
		Use:     "verify REMOTE",
		Short:   "Re-read every replica of a file or tree on its depot",
		Long:    "Re-read every replica of a file or tree on its depot. Damaged ones are then replaced.\n\n" + checkExitHelp,
		Example: "  depotfs verify /runs/42",
	})
}

func (a *app) newRefreshCommand() *cobra.Command {
	return a.newCheckCommand((*client.Client).Refresh, "Refreshed", &cobra.Command{
		Use:     "refresh REMOTE",
		Short:   "Renew every lease of a file or tree now",
		Long:    "Renew every lease of a file or tree now. Managers also do this automatically.\n\n" + checkExitHelp,
		Example: "  depotfs refresh /    # before stopping every manager",
	})
}

type checkFunc func(*client.Client, context.Context, string, func(client.CheckResult)) (client.CheckResult, error)

type checkReport struct {
	client.CheckResult
	MinLeaseRemainingSeconds float64        `json:"min_lease_remaining_seconds"`
	Damage                   []damageReport `json:"damaged_depots,omitempty"`
	*errorReport
}

type damageReport struct {
	client.DepotDamage
	Name string `json:"name"`
}

func (a *app) newCheckCommand(checkFiles checkFunc, resultVerb string, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		bar := a.startProgressBar(command.Name())
		result, err := checkFiles(c, ctx, arguments[0], func(totals client.CheckResult) {
			bar.Update(transferapi.Progress{Files: totals.Files, Bytes: totals.Bytes})
		})
		bar.Stop()
		var names depotNames
		if len(result.Damage) > 0 {
			names = loadDepotNames(ctx, c)
		}
		return a.printCheckResult(resultVerb, result, names, err)
	})
	return command
}

// printCheckResult prints the totals and returns the command's error. With
// --json, one last line holds both.
func (a *app) printCheckResult(resultVerb string, result client.CheckResult, names depotNames, err error) error {
	if _, isMissing := errors.AsType[*client.MissingExtentsError](err); err != nil && !isMissing && !a.json {
		return err // the totals are incomplete
	}
	if err == nil && result.UnderReplicatedExtents > 0 {
		err = fmt.Errorf("%d of %d extents have good replicas at fewer than k sites", result.UnderReplicatedExtents, result.Extents)
	}
	report := checkReport{CheckResult: result, MinLeaseRemainingSeconds: result.MinLeaseRemaining.Seconds()}
	for _, damage := range result.Damage {
		report.Damage = append(report.Damage, damageReport{damage, names.getName(damage.ID)})
		if !a.json {
			fmt.Fprintf(a.stdout, "Depot %s at %s (%s): %s absent, corrupt or unreadable\n",
				names.getName(damage.ID), damage.Site, damage.Address, terminal.FormatCount(damage.ReplicaCount, "replica"))
		}
	}
	if err != nil {
		report.errorReport, err = new(newErrorReport(err)), resultPrintedError{err}
	}
	printErr := a.printResult(report, "%s %s, %s: %d under-replicated, %d lost, least lease left %s",
		resultVerb, terminal.FormatCount(result.Files, "file"), terminal.FormatCount(result.Extents, "extent"),
		result.UnderReplicatedExtents, result.LostExtents, terminal.FormatDuration(result.MinLeaseRemaining))
	return cmp.Or(err, printErr)
}
