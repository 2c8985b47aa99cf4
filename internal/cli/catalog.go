package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

func (a *app) newCatalogCommand() *cobra.Command {
	return newParentCommand("catalog", "Back up and restore the catalog",
		a.newCatalogBackupCommand(), a.newCatalogRestoreCommand(), a.newCatalogInventoryCommand(), a.newCatalogReleaseCommand(),
		a.newConfirmModesCommand())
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
		Long: `Load a backup into this stopped manager. It becomes the only voter once it runs
and depots at most sites answer it.

Every other manager replaces its catalog with this one when it next hears from it.
Changes made after the backup are lost, but revocations stay, and entries are closed to
all but their owners until "depotfs catalog confirm-modes".
Another cluster's backup is refused, even with --force.`,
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

func (a *app) newConfirmModesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-modes [USER]",
		Short: "Open your entries to others again, after a restore or recovery of the catalog",
		Long: `Let others use your entries as their modes allow. After "catalog restore" or "manager recover"
they cannot, because the last chmod and chown commands may be lost. Repeat those first.

An admin may confirm for another USER, or with --all for everybody.`,
		Example: "  depotfs chmod 700 /runs/embargoed && depotfs catalog confirm-modes",
		Args:    cobra.MaximumNArgs(1),
	}
	isForAll := command.Flags().Bool("all", false, "confirm the modes of every user")
	command.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
		request := &pb.ConfirmModesRequest{RequestId: managerclient.NewRequestID(), AllOwners: *isForAll}
		request.Owner = connection.Dialer.Credentials.Identity.Name
		if len(arguments) > 0 && *isForAll {
			return newUsageError("USER and --all exclude each other")
		} else if len(arguments) > 0 {
			request.Owner = arguments[0]
		}
		if _, err := managerclient.NewService(connection.Managers, pbconnect.NewGroupServiceClient).ConfirmModes(ctx, request); err != nil {
			return err
		}
		if *isForAll {
			return a.printResult(jsonObject{"all": true}, "The modes of all entries apply.")
		}
		return a.printResult(jsonObject{"user": request.GetOwner()}, "The modes of the entries of %s apply.", request.GetOwner())
	})
	return command
}
