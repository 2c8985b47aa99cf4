package cli

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// entryCountReport is the JSON result of mv and rm.
type entryCountReport struct {
	Entries int64 `json:"entries"`
}

func (a *app) newMoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "mv FROM TO",
		Short: "Rename a file or tree",
		Long: `Rename a file or tree. No data is copied.

FROM moves into TO if TO ends in "/", or if FROM is a file and TO a directory.
The move is atomic. A file replaces a file, which goes to the trash. A directory
is merged into an existing directory, unless the name of a file clashes. What
leaves a private directory stays private until "depotfs chmod" opens it.`,
		Example: "  depotfs mv /scratch/run /runs/42\n  depotfs mv /runs/42 /archive/",
		Args:    cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			source, err := c.ResolveParent(ctx, arguments[0])
			if err != nil {
				return err
			}
			destination, moved, err := c.MoveToResolvedDestination(ctx, source, func() (string, bool, error) {
				return resolveMoveDestination(ctx, c, source, arguments[1])
			})
			if err != nil {
				return err
			}
			a.reportRestrictedEntries(moved.RestrictedEntries)
			return a.printResult(entryCountReport{moved.Entries}, "Moved %s to %s", terminal.FormatCount(moved.Entries, "entry"), destination)
		}),
	}
}

func (a *app) reportRestrictedEntries(entryCount int64) {
	if entryCount > 0 {
		fmt.Fprintf(a.stderr, "depotfs: %s from a private directory got a stricter mode, to stay private; \"depotfs chmod\" changes that\n", terminal.FormatCount(entryCount, "entry"))
	}
}

// resolveMoveDestination returns the exact new path of source. A directory is not moved into an existing
// directory implicitly, so that two racing commands cannot nest one run inside the other.
// isImplied means that the path is inside argument only because that is a directory now.
func resolveMoveDestination(ctx context.Context, c *client.Client, source, argument string) (destination string, isImplied bool, err error) {
	if isDirectoryArgument(argument) {
		destination, err = c.ResolveDestination(ctx, argument+"/"+path.Base(source), false)
		return destination, false, err
	}
	destination, err = c.ResolveDestination(ctx, argument, false)
	if err != nil {
		return "", false, err
	}
	destinationEntry, err := c.Stat(ctx, destination)
	if errors.Is(err, client.ErrNotFound) {
		return destination, false, nil
	}
	if err != nil || destinationEntry.Type != exnode.TypeDirectory {
		return destination, false, err
	}
	sourceEntry, err := c.Stat(ctx, source)
	if err != nil || sourceEntry.Type == exnode.TypeDirectory {
		return destination, false, err
	}
	return path.Join(destination, path.Base(source)), true, nil
}
