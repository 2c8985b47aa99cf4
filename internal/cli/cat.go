package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/download"
)

func (a *app) newCatCommand() *cobra.Command {
	var offset, length units.Size
	command := &cobra.Command{
		Use:   "cat REMOTE",
		Short: "Write a file, or a range of it, to standard output",
		Long: `Write a file, or a range of it, to standard output.

Only verified bytes are written. If an extent is missing, the output stops before it.`,
		Example: `  depotfs cat /runs/42/flash.log | grep WARNING
  depotfs cat /runs/42/chk_0001 --offset 1GiB --length 4KiB | xxd`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
		file, err := c.OpenPartial(a.withWaitNotices(ctx), arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if !command.Flags().Changed("length") {
			length = units.Size(file.Entry().Size)
		}
		if _, err = file.WriteRange(a.stdout, int64(offset), int64(length)); err != nil || command.Flags().Changed("length") {
			return err
		}
		return client.CheckFinished(file.Entry())
	})
	command.Flags().Var(&offset, "offset", "first byte to write")
	command.Flags().Var(&length, "length", "number of bytes to write (default: to the end)")
	return command
}

// withWaitNotices returns a context under which reads of files say on stderr what they wait for.
func (a *app) withWaitNotices(ctx context.Context) context.Context {
	return fetch.WithWaitHandler(ctx, func(reason error) { a.printProgress("%s", download.FormatWaitNotice(reason)) })
}
