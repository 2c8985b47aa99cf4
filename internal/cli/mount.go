package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/frontend/mount"
)

func (a *app) newMountCommand() *cobra.Command {
	config := mount.Config{Logger: slog.New(slog.NewTextHandler(a.stderr, nil))}
	command := &cobra.Command{
		Use:   "mount REMOTE DIRECTORY",
		Short: "Mount a remote directory, read-only",
		Long: `Mount a remote directory, read-only, until interrupted. This needs FUSE.

Programs fetch only the parts of files that they read, verified. A missing extent
is an I/O error, and is named on standard error.

In an outage, programs wait until the cluster answers, or until they are killed.

A file that an upload has not finished is listed, but cannot be opened. So is
` + exnode.UnfinishedMarkerName + ` in its directory, so that a copy of a part does not succeed.`,
		Example: `  depotfs mount /runs/42 ~/run-42 &
  h5ls ~/run-42/chk_0001`,
		Args: cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			directory, err := platform.MakeAbsolute(arguments[1])
			if err != nil {
				return err
			}
			config.Client, config.RemotePath, config.Directory = c, arguments[0], directory
			budget.ReduceGarbage()
			return mount.Run(ctx, config)
		}),
	}
	// With this the mount takes no leases, so it never delays a writer, and the kernel caches lookups. It is off because it
	// lets a reader open a replaced file's old content; turn it on for trees that no longer change (journal/mount.md).
	command.Flags().Var((*units.Duration)(&config.NameCacheTime), "name-cache", "let changes take this long to appear; somewhat faster, and never delays a writer")
	command.Flags().BoolVar(&config.Partial, "partial", false, "show and read what is saved of unfinished trees")
	command.Flags().BoolVar(&config.Soft, "soft", false,
		"in an outage, fail with EIO after --timeout; programs may take that for a missing file")
	return command
}
