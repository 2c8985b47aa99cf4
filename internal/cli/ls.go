package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

type listOptions struct {
	long, recursive bool
}

func (a *app) newListCommand() *cobra.Command {
	var options listOptions
	command := &cobra.Command{
		Use:     "ls [-l] [-r] [REMOTE]",
		Short:   "List a directory",
		Example: "  depotfs ls -l /runs/42\n  depotfs ls -r --json /runs",
		Args:    cobra.MaximumNArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			output := bufio.NewWriter(a.stdout)
			err := a.writeListing(ctx, c, output, getPathOrRoot(arguments), options)
			return cmp.Or(err, output.Flush())
		}),
	}
	command.Flags().BoolVarP(&options.long, "long", "l", false, "show mode, target replica count, owner, size and modification time")
	command.Flags().BoolVarP(&options.recursive, "recursive", "r", false, "list subdirectories too")
	return command
}

func getPathOrRoot(arguments []string) string {
	if len(arguments) == 0 {
		return "/"
	}
	return arguments[0]
}

func (a *app) writeListing(ctx context.Context, c *client.Client, output io.Writer, root string, options listOptions) error {
	prefix := exnode.DirectoryPrefix(path.Clean(root))
	for entry, err := range c.List(ctx, root, client.ListOptions{Recursive: options.recursive, FailOnMove: true}) {
		if err != nil {
			return err
		}
		if a.json {
			err = json.NewEncoder(output).Encode(newEntryReport(entry.File))
		} else {
			_, err = fmt.Fprintln(output, formatEntry(entry.File, prefix, options.long))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// formatEntry returns one escaped line of a listing, with prefix removed from the path.
func formatEntry(file exnode.File, prefix string, long bool) string {
	line, typeLetter, linkSuffix := strings.TrimPrefix(file.Path, prefix), "-", ""
	switch file.Type {
	case exnode.TypeDirectory:
		line, typeLetter = exnode.DirectoryPrefix(line), "d"
	case exnode.TypeSymlink:
		typeLetter, linkSuffix = "l", " -> "+file.LinkTarget
	}
	if long {
		line = fmt.Sprintf("%s%s %2d %-10s %9s %s %s%s", typeLetter, file.Mode.Perm().String()[1:], file.Policy.TargetReplicas,
			file.Owner, terminal.FormatSize(file.Size), file.ModTime.Local().Format(time.DateTime), line, linkSuffix)
	}
	return terminal.EscapeText(line)
}
