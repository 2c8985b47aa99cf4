package cli

import (
	"context"
	"errors"
	"path"
	"strings"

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
A large tree moves in batches; repeat an interrupted mv to complete it.`,
		Example: "  depotfs mv /scratch/run /runs/42\n  depotfs mv /runs/42 /archive/",
		Args:    cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			source := arguments[0]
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

// resolveMoveDestination returns the exact new path of source. A directory is not moved into an
// existing directory implicitly, because a repeated, interrupted move would then split the tree.
func resolveMoveDestination(ctx context.Context, c *client.Client, source, destination string) (string, error) {
	child := path.Join(destination, path.Base(path.Clean(source)))
	if strings.HasSuffix(destination, "/") {
		return child, nil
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
	return child, nil
}
