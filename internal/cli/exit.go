package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
)

const (
	exitSuccess = iota
	exitFailure
	exitUsage
	exitNotFound
	exitRefused
	exitMissingExtents
	exitConflict
	exitUnavailable
)

const exitCodeHelp = `Exit codes:
  0  success
  1  any other failure
  2  wrong usage
  3  not found
  4  refused: too little space or quota, or too few sites
  5  extents are missing
  6  conflict: version mismatch, a trim below k, a concurrent change, or an unfinished tree
  7  the catalog is unavailable; a change may or may not have taken effect`

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, values ...any) error {
	return usageError{fmt.Errorf(format, values...)}
}

// errorReport is the JSON form of a failure.
type errorReport struct {
	Error          string                 `json:"error"`
	MissingExtents []client.MissingExtent `json:"missing_extents,omitempty"`
}

func newErrorReport(err error) errorReport {
	report := errorReport{Error: err.Error()}
	if missing, ok := errors.AsType[*client.MissingExtentsError](err); ok {
		report.MissingExtents = missing.Extents
	}
	return report
}

// resultPrintedError marks a failure whose JSON result must stay the last line of stdout.
type resultPrintedError struct{ error }

func (e resultPrintedError) Unwrap() error { return e.error }

var exitCodesByKind = map[error]int{
	client.ErrInvalid: exitUsage, client.ErrNotFound: exitNotFound, client.ErrRefused: exitRefused, client.ErrConflict: exitConflict,
}

// getExitCode returns the code of the most severe failure that err holds.
func getExitCode(err error) int {
	switch kind := errorkind.GetKind(err); {
	case errors.Is(kind, client.ErrUnavailable):
		return exitUnavailable
	case errors.As(err, new(*client.MissingExtentsError)), errors.Is(err, errExtentsLost):
		return exitMissingExtents
	case errors.As(err, &usageError{}):
		return exitUsage
	default:
		return cmp.Or(exitCodesByKind[kind], exitFailure)
	}
}

// reportError prints err on stderr, and with --json on stdout too, and returns its exit code.
func (a *app) reportError(command *cobra.Command, err error) int {
	err = errorkind.Classify(err)
	exitCode := getExitCode(err)
	for line := range strings.SplitSeq(err.Error(), "\n") {
		fmt.Fprintln(a.stderr, "depotfs:", terminal.EscapeText(line))
	}
	if errors.As(err, new(*client.UnfinishedError)) {
		fmt.Fprintln(a.stderr, `depotfs: "get --follow" waits for the rest, "--partial" accepts what is saved, and "uploads ls" shows the upload`)
	}
	if exitCode == exitUsage {
		fmt.Fprintf(a.stderr, "Usage: %s\nRun %q for details.\n", command.UseLine(), command.CommandPath()+" --help")
	}
	if a.json && !errors.As(err, &resultPrintedError{}) {
		_ = a.printJSON(newErrorReport(err)) // stderr already has the error
	}
	return exitCode
}
