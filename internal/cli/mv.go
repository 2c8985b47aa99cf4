package cli

import (
	"context"
	"errors"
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
is merged into an existing directory, unless the name of a file clashes.`,
		Example: "  depotfs mv /scratch/run /runs/42\n  depotfs mv /runs/42 /archive/",
		Args:    cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			source, err := c.ResolveParent(ctx, arguments[0])
			if err != nil {
				return err
			}
			destination, err := resolveMoveDestination(ctx, c, source, arguments[1])
			if err != nil {
				return err
			}
			entryCount, err := c.Move(ctx, source, destination)
			if err != nil {
				return err
			}
			return a.printResult(entryCountReport{entryCount}, "Moved %s to %s", terminal.FormatCount(entryCount, "entry"), destination)
		}),
	}
}

// resolveMoveDestination returns the exact new path of source. A directory is not moved into an existing
// directory implicitly, so that two racing commands cannot nest one run inside the other.
func resolveMoveDestination(ctx context.Context, c *client.Client, source, argument string) (string, error) {
	if isDirectoryArgument(argument) {
		return c.ResolveParent(ctx, argument+"/"+path.Base(source))
	}
	destination, err := c.ResolveParent(ctx, argument)
	if err != nil {
		return "", err
	}
	destinationEntry, err := c.Stat(ctx, destination)
	if errors.Is(err, client.ErrNotFound) {
		return destination, nil
	}
	if err != nil || destinationEntry.Type != exnode.TypeDirectory {
		return destination, err
	}
	sourceEntry, err := c.Stat(ctx, source)
	if err != nil || sourceEntry.Type == exnode.TypeDirectory {
		return destination, err
	}
	return path.Join(destination, path.Base(source)), nil
}
