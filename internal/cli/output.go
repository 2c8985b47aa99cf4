package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// printJSON prints value on stdout as one line of JSON.
func (a *app) printJSON(value any) error {
	return json.NewEncoder(a.stdout).Encode(value)
}

// printResult prints value with --json, and otherwise one formatted, escaped line.
func (a *app) printResult(value any, format string, values ...any) error {
	if a.json {
		return a.printJSON(value)
	}
	_, err := fmt.Fprintln(a.stdout, terminal.EscapeText(fmt.Sprintf(format, values...)))
	return err
}

// flushOutput fails if output is a file that has lost a write, which NFS may report only when a descriptor is closed.
func flushOutput(output io.Writer) error {
	if file, isFile := output.(*os.File); isFile {
		return atomicfile.Flush(file)
	}
	return nil
}

// printProgress prints one escaped line on stderr, unless --quiet is set.
func (a *app) printProgress(format string, values ...any) {
	fmt.Fprintln(a.getProgressOutput(), terminal.EscapeText(fmt.Sprintf(format, values...)))
}

// startProgressBar shows a transfer on stderr, unless --quiet is set. Stop it before printing the result.
func (a *app) startProgressBar(label string) *terminal.ProgressBar {
	bar := terminal.StartProgressBar(a.getProgressOutput(), label)
	a.bar.Store(bar)
	return bar
}

// printManagerWait says why a command is waiting, above the progress bar if there is one.
func (a *app) printManagerWait(reason error) {
	if bar, message := a.bar.Load(), "Waiting for a manager: "+reason.Error(); bar != nil {
		bar.PrintMessage(message)
	} else {
		a.printProgress("%s", message)
	}
}

func (a *app) getProgressOutput() io.Writer {
	if a.quiet {
		return io.Discard
	}
	return a.stderr
}

// printItems prints the report of each item as a line of JSON with --json, and otherwise the cells of all of them as a table.
func printItems[T any](a *app, items []T, header []any, describeItem func(T) (report any, cells []any)) error {
	table := terminal.NewTable(a.stdout)
	if !a.json {
		table.AddRow(header...)
	}
	for _, item := range items {
		if report, cells := describeItem(item); !a.json {
			table.AddRow(cells...)
		} else if err := a.printJSON(report); err != nil {
			return err
		}
	}
	return table.Flush()
}

// jsonObject is a JSON result that is too small to need a type of its own.
type jsonObject = map[string]any
