package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

var fileTypesByLetter = map[string]exnode.FileType{"f": exnode.TypeFile, "d": exnode.TypeDirectory, "l": exnode.TypeSymlink}

func (a *app) newFindCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "find REMOTE",
		Short: "List the entries below a directory that meet all given conditions",
		Long: `List the entries below a directory that meet all given conditions.

A directory stands for its whole tree: its size is the total, and every entry in it
must meet a condition on age or reads. Nothing inside a listed directory is listed.

Reads are recorded by day and directory. Saving, moving and restoring count as reads.`,
		Example: `  depotfs find /runs --name 'chk*' --older-than 90d
  depotfs find /runs --type d --unread-for 180d -0 | xargs -0r depotfs policy set --retention 30d`,
		Args: cobra.ExactArgs(1),
	}
	var options client.FindOptions
	var largerThan, smallerThan units.Size
	flags := command.Flags()
	flags.StringArrayVar(&options.Names, "name", nil, "the name matches `glob` (repeatable; any may match)")
	fileType := flags.String("type", "", "the `type` is f (file), d (directory) or l (symlink)")
	flags.Var(&largerThan, "larger-than", "the size is above this")
	flags.Var(&smallerThan, "smaller-than", "the size is below this")
	flags.Var((*units.Duration)(&options.OlderThan), "older-than", "last modified longer ago than this")
	flags.Var((*units.Duration)(&options.NewerThan), "newer-than", "last modified more recently than this")
	flags.Var((*units.Duration)(&options.UnreadFor), "unread-for", "not read for at least this long")
	endsWithNUL := flags.BoolP("null", "0", false, "end each path with a NUL byte, do not escape it, and print only once the search has ended")
	command.RunE = a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
		// An unset variable in a script must not select everything.
		for _, name := range []string{"type", "older-than", "newer-than", "unread-for"} {
			if flag := flags.Lookup(name); flag.Changed && (flag.Value.String() == "" || flag.Value.String() == "0s") {
				return newUsageError("--%s must not be zero or empty", name)
			}
		}
		if a.json && *endsWithNUL {
			return newUsageError("-0 and --json exclude each other")
		}
		if flags.Changed("larger-than") {
			options.LargerThan = new(int64(largerThan))
		}
		if flags.Changed("smaller-than") {
			options.SmallerThan = new(int64(smallerThan))
		}
		options.Type = cmp.Or(fileTypesByLetter[*fileType], exnode.FileType(*fileType))
		matches := c.Find(ctx, arguments[0], options)
		if *endsWithNUL {
			matches = collectPathsFirst(matches)
		}
		return a.printMatches(matches, *endsWithNUL)
	})
	return command
}

// collectPathsFirst yields the paths of matches once that has ended. A search fails if a directory is moved or removed while
// it runs, which the program that reads its results may well do.
func collectPathsFirst(matches iter.Seq2[client.Entry, error]) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var paths []string
		var searchErr error
		for entry, err := range matches {
			if searchErr = err; err != nil {
				break
			}
			paths = append(paths, entry.Path)
		}
		for _, path := range paths {
			if !yield(client.Entry{File: exnode.File{Path: path}}, nil) {
				return
			}
		}
		if searchErr != nil {
			yield(client.Entry{}, searchErr)
		}
	}
}

func (a *app) printMatches(matches iter.Seq2[client.Entry, error], endsWithNUL bool) (err error) {
	output := bufio.NewWriter(a.stdout)
	defer func() { err = cmp.Or(err, output.Flush()) }()
	for entry, err := range matches {
		line := []byte(entry.Path + "\x00")
		if err == nil && a.json {
			line, err = json.Marshal(newEntryReport(entry.File))
			line = append(line, '\n')
		} else if !endsWithNUL {
			line = fmt.Appendln(nil, terminal.EscapeText(entry.Path))
		}
		// A killed process must not leave a part of a path, which may be that of an ancestor.
		if err == nil && output.Available() < len(line) {
			err = output.Flush()
		}
		if err != nil {
			return err
		}
		_, _ = output.Write(line) // Flush returns the error
	}
	return nil
}
