package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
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

func (a *app) newImportCommand() *cobra.Command {
	var flags uploadFlags
	var isPartial bool
	command := &cobra.Command{
		Use:   "import FILE REMOTE",
		Short: "Save a copy of an exported file or tree",
		Long: `Save a copy of an exported file or tree.

Depots copy the bytes into new allocations, so nothing passes through this
machine and the copy outlives the original. FILE "-" reads standard input.
A tree's contents go into REMOTE. A file goes to REMOTE, or into it if that is a
directory or ends in "/".`,
		Example: "  depotfs import run-42.exnode /archive/42 --replicas 4",
		Args:    cobra.ExactArgs(2),
		RunE: a.withRemoteArgument(lastArgument, func(ctx context.Context, c *client.Client, arguments []string) error {
			return withPortable(arguments[0], func(portable *exnode.Portable) error {
				return a.reportUpload(&flags, func(options client.PutOptions) (client.PutResult, error) {
					options.Partial = isPartial
					return c.Import(ctx, portable, arguments[1], options)
				})
			})
		}),
	}
	flags.register(command)
	command.Flags().BoolVar(&isPartial, "partial", false, "accept the export of an unfinished tree, and save it as finished")
	return command
}

// withPortable calls use with the portable exNode in the file at path, or on standard input if that is "-".
func withPortable(path string, use func(*exnode.Portable) error) (err error) {
	file := os.Stdin
	if path == "-" {
		path = "standard input"
	} else if file, err = os.Open(path); err != nil {
		return err
	}
	defer file.Close()
	if offset, err := file.Seek(0, io.SeekCurrent); err != nil || offset > 0 {
		if file, err = copyToTemporaryFile(file); err != nil {
			return fmt.Errorf("buffering %s: %w", path, err)
		}
		defer file.Close()
	}
	portable, err := exnode.OpenPortable(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return use(portable)
}

// copyToTemporaryFile returns a file without a name that has the rest of input. An exNode or backup is read
// several times, which a pipe does not allow, and may be larger than memory.
func copyToTemporaryFile(input io.Reader) (*os.File, error) {
	file, err := os.CreateTemp("", "depotfs-exnode-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.Copy(file, input)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
