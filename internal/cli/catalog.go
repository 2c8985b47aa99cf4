package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node/access"
)

func (a *app) newCatalogCommand() *cobra.Command {
	return newParentCommand("catalog", "Back up and restore the catalog",
		a.newCatalogBackupCommand(), a.newCatalogRestoreCommand(), a.newCatalogInventoryCommand(), a.newCatalogReleaseCommand())
}

func (a *app) newCatalogBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write a consistent snapshot of the catalog",
		Long:    "Write a consistent snapshot of the catalog. It holds the key of every replica, so keep it secret.",
		Example: "  depotfs catalog backup catalog.snapshot",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			if arguments[0] == "-" {
				return newUsageError(`FILE is "-", but a backup cannot go to standard output; name a file`)
			}
			return nil
		}),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			backup, err := a.newGroupClient(connection).BackUpCatalog(ctx, groupclient.DeriveClusterID(connection.Dialer.Credentials.Authority), arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(backup, "Wrote revision %d to %s (%s)", backup.Revision, arguments[0], terminal.FormatSize(backup.Bytes))
		}),
	}
}

func (a *app) newCatalogRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Rebuild the group from a backup, on this stopped manager",
		Long: `Load a backup into this stopped manager and make it the only voter.

Every other manager replaces its catalog with this one when it next hears from it.
Changes made after the backup are lost, but users and devices stay revoked if running
depots at two sites have stored that. Another cluster's backup is refused, even with --force.`,
		Example: "  depotfs catalog restore --dir /var/lib/depotfs/manager catalog.snapshot",
		Args:    cobra.ExactArgs(1),
	}
	flags := addRebuildFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		backup, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		if _, err := backup.Seek(0, io.SeekCurrent); err != nil {
			if backup, err = copyToTemporaryFile(backup); err != nil {
				return err
			}
			defer backup.Close()
		}
		return a.rebuildGroup(command.Context(), flags, backup)
	}
	return command
}
