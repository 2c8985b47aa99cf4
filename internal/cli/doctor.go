package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// The states of a check.
const (
	checkPassed  = "ok"
	checkFailed  = "problem"
	checkSkipped = "not checked"
)

type doctorReport struct {
	Check       client.Check `json:"check"`
	State       string       `json:"state"`
	Description string       `json:"description,omitempty"`
	Remedy      string       `json:"remedy,omitempty"`
}

func (a *app) newDoctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check this host and the cluster, and say what to do about each problem",
		Long: `Check this host and the cluster, and say what to do about each problem.

It changes nothing, needs no quorum, and exits 0 only if it finds no problem.`,
		Example: "  depotfs doctor",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			var diagnosis client.Diagnosis
			if err := a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
				diagnosis = c.Diagnose(ctx)
				return nil
			})(command, arguments); err != nil {
				remedy := `Ask an admin for a token, and run "depotfs login TOKEN". If the certificate should be valid, check this host's clock.`
				diagnosis.Problems = []client.Problem{{Check: client.CheckLogin, Description: err.Error(), Remedy: remedy}}
			}
			if err := cmp.Or(command.Context().Err(), a.printDoctorReports(newDoctorReports(diagnosis))); err != nil || len(diagnosis.Problems) == 0 {
				return err
			}
			return resultPrintedError{fmt.Errorf("found %s", terminal.FormatCount(len(diagnosis.Problems), "problem"))}
		},
	}
}

// newDoctorReports returns one report for each problem, and one for each check without any.
func newDoctorReports(diagnosis client.Diagnosis) (reports []doctorReport) {
	for _, check := range client.ListChecks() {
		previousCount := len(reports)
		for _, problem := range diagnosis.Problems {
			if problem.Check == check {
				reports = append(reports, doctorReport{check, checkFailed, problem.Description, problem.Remedy})
			}
		}
		switch {
		case len(reports) > previousCount:
		case slices.Contains(diagnosis.Completed, check):
			reports = append(reports, doctorReport{Check: check, State: checkPassed})
		default:
			reports = append(reports, doctorReport{Check: check, State: checkSkipped})
		}
	}
	return reports
}

func (a *app) printDoctorReports(reports []doctorReport) error {
	if a.json {
		return printItems(a, reports, nil, func(report doctorReport) (any, []any) { return report, nil })
	}
	table := terminal.NewTable(a.stdout)
	for _, report := range reports {
		if report.State == checkFailed {
			table.AddRow(report.Check, "PROBLEM: "+report.Description)
			table.AddRow("", report.Remedy)
		} else {
			table.AddRow(report.Check, report.State)
		}
	}
	return table.Flush()
}
