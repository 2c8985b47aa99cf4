package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newExportCommand() *cobra.Command {
	var isPartial bool
	command := &cobra.Command{
		Use:   "export REMOTE FILE",
		Short: "Write the portable exNode of a file or tree",
		Long: `Write the portable exNode of a file or tree to FILE, or with "-" to standard output.

It holds read keys, digests and depot addresses. Anyone who has it can download the
data with "get --exnode", without an account or a manager, while those replicas exist.`,
		Example: "  depotfs export /runs/42 run-42.exnode",
		Args:    cobra.ExactArgs(2),
		RunE: a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
			if arguments[1] == "-" {
				_, err := c.Export(ctx, arguments[0], a.stdout)
				return ignoreUnfinished(err, isPartial)
			}
			return a.exportToFile(ctx, c, arguments[0], arguments[1], isPartial)
		}),
	}
	command.Flags().BoolVar(&isPartial, "partial", false, "succeed even if an upload has not finished the tree")
	return command
}

func ignoreUnfinished(err error, isIgnored bool) error {
	if isIgnored && errors.As(err, new(*client.UnfinishedError)) {
		return nil
	}
	return err
}

func (a *app) exportToFile(ctx context.Context, c *client.Client, remotePath, outputPath string, isPartial bool) error {
	if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf(`%s exists and is not a regular file; use "-" for standard output`, outputPath)
	}
	var result client.GetResult
	var exportErr error
	err := atomicfile.Replace(outputPath, func(output *os.File) error {
		result, exportErr = c.Export(ctx, remotePath, output)
		return ignoreUnfinished(exportErr, true)
	})
	if err = cmp.Or(err, ignoreUnfinished(exportErr, isPartial)); err != nil {
		return err
	}
	return a.printResult(result, "Exported %s (%s) to %s", terminal.FormatCount(result.Files, "file"), terminal.FormatSize(result.Bytes), outputPath)
}
