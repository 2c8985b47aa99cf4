package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export REMOTE FILE",
		Short: "Write the portable exNode of a file or tree",
		Long: `Write the portable exNode of a file or tree to FILE, or with "-" to standard output.

It holds read keys, digests and depot addresses. Anyone who has it can download the
data with "get --exnode", without an account or a manager, while those replicas exist.`,
		Example: "  depotfs export /runs/42 run-42.exnode",
		Args:    cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			if arguments[1] == "-" {
				_, err := c.Export(ctx, arguments[0], a.stdout)
				return err
			}
			return a.exportToFile(ctx, c, arguments[0], arguments[1])
		}),
	}
}

func (a *app) exportToFile(ctx context.Context, c *client.Client, remotePath, outputPath string) error {
	if info, err := os.Lstat(outputPath); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf(`%s exists and is not a regular file; use "-" for standard output`, outputPath)
	}
	output, err := renameio.NewPendingFile(outputPath, renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer output.Cleanup() //nolint:errcheck // it only removes the temporary file after another error
	result, err := c.Export(ctx, remotePath, output)
	if err == nil {
		err = output.CloseAtomicallyReplace()
	}
	if err != nil {
		return err
	}
	return a.printResult(result, "Exported %s (%s) to %s", terminal.FormatCount(result.Files, "file"), terminal.FormatSize(result.Bytes), outputPath)
}
