package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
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
		RunE: a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
			output := bufio.NewWriter(a.stdout)
			err := a.writeListing(ctx, c, output, getPathOrRoot(arguments), options)
			return cmp.Or(err, output.Flush())
		}),
	}
	command.Flags().BoolVarP(&options.long, "long", "l", false, "show mode, target replica count, owner, group, size, modification time, expiry and unfinished uploads")
	command.Flags().BoolVarP(&options.recursive, "recursive", "r", false, "list subdirectories too")
	acceptHumanReadableFlag(command)
	return command
}

func getPathOrRoot(arguments []string) string {
	if len(arguments) == 0 {
		return "/"
	}
	return arguments[0]
}

func (a *app) writeListing(ctx context.Context, c *client.Client, output io.Writer, root string, options listOptions) error {
	entries := c.List(ctx, root, client.ListOptions{
		Recursive: options.recursive, IncludeRoot: true, Brief: !options.long && !a.json, Prefetch: true, FailOnMove: true, ResolveSymlinks: true,
	})
	// As with ls(1), a listing of attributes shows a symlink itself, unless a "/" follows its name.
	if (options.long || a.json) && !isDirectoryArgument(root) {
		if entry, err := statArgument(ctx, c, root); err != nil || entry.Type != exnode.TypeDirectory {
			entries = func(yield func(client.Entry, error) bool) { yield(entry, err) }
		}
	}
	root = path.Clean(root)
	prefix, encoder := exnode.DirectoryPrefix(root), json.NewEncoder(output)
	for entry, err := range entries {
		switch {
		case err != nil:
		case entry.Path == root && entry.Type == exnode.TypeDirectory:
			a.warnIfUnfinished(entry.File, options.recursive)
		case a.json:
			err = encoder.Encode(newEntryReport(entry.File))
		default:
			_, err = fmt.Fprintln(output, formatEntry(entry.File, prefix, options.long))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// warnIfUnfinished says on stderr that a listing is not the whole of what an upload has for it.
func (a *app) warnIfUnfinished(directory exnode.File, isRecursive bool) {
	marks := slices.DeleteFunc(directory.Tree.Unfinished, func(mark exnode.UnfinishedMark) bool { return !isRecursive && !mark.IsDirect })
	if len(marks) > 0 {
		a.printProgress("depotfs: %v", &client.UnfinishedError{Path: directory.Path, Marks: marks})
	}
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
		line = fmt.Sprintf("%s%s %2d %-10s %-10s %9s %s %s%s", typeLetter, filemode.Format(file.Mode), file.Policy.TargetReplicas,
			file.Owner, cmp.Or(file.Group, "-"), terminal.FormatSize(file.Size), file.ModTime.Local().Format(time.DateTime), line, linkSuffix)
		if file.Policy.Retention > 0 {
			line += " (expires " + time.Now().Add(file.Policy.Retention).Format(time.DateTime) + ")"
		}
		if marks := file.Tree.Unfinished; len(marks) > 0 {
			line += " [unfinished: " + marks[0].String() + strings.Repeat(", ...", min(len(marks)-1, 1)) + "]"
		}
	}
	return terminal.EscapeText(line)
}
