package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func (a *app) newImportCommand() *cobra.Command {
	var flags uploadFlags
	command := &cobra.Command{
		Use:   "import FILE REMOTE",
		Short: "Save a copy of an exported file or tree",
		Long: `Save a copy of an exported file or tree.

Depots copy the bytes into new allocations, so nothing passes through this
machine and the copy outlives the original. REMOTE is treated as by "put".`,
		Example: "  depotfs import run-42.exnode /archive/42 --replicas 4",
		Args:    cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return withPortable(arguments[0], func(portable *exnode.Portable) error {
				return a.reportUpload(&flags, func(options client.PutOptions) (client.PutResult, error) {
					return c.Import(ctx, portable, arguments[1], options)
				})
			})
		}),
	}
	flags.register(command)
	return command
}

// withPortable calls use with the portable exNode in the file at path.
func withPortable(path string, use func(*exnode.Portable) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	portable, err := exnode.OpenPortable(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return use(portable)
}
