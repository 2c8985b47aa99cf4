package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/manager"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

func (a *app) newGroupClient(connection *access.Connection) groupclient.Client {
	return groupclient.Client{
		HTTP:      connection.Dialer.NewClient(identity.RoleManager),
		Addresses: connection.Managers.ListAddresses(),
		Timeout:   time.Duration(a.timeout),
	}
}

// "manager list" waits this long for a leader, so that it does not report an election as an outage.
const electionTimeout, electionPollInterval = 3 * time.Second, 200 * time.Millisecond

func (a *app) newManagerListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the managers and their state",
		Long:    "List the managers and their state. Without a leader it still lists them, and exits with code 7.",
		Example: "  depotfs manager list",
		Args:    cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			deadline := time.Now().Add(min(time.Duration(a.timeout), electionTimeout))
			group, err := c.GetManagerGroup(ctx)
			for err == nil && !group.HasLeader && time.Now().Before(deadline) {
				time.Sleep(electionPollInterval)
				group, err = c.GetManagerGroup(ctx)
			}
			if err != nil {
				return err
			}
			header := []any{"NAME", "SITE", "ADDRESS", "ROLE", "STATE", "LOG INDEX", "APPLIED", "DISK FREE", "VERSION"}
			err = printItems(a, group.Managers, header, func(status client.ManagerStatus) (any, []any) {
				diskFree := "-"
				if status.Version != "" {
					diskFree = terminal.FormatSize(status.DiskFreeBytes)
				}
				return status, []any{
					status.Name, status.Site, status.Address, status.Role, status.State,
					status.LogIndex, status.AppliedIndex, diskFree, cmp.Or(status.Version, "-"),
				}
			})
			if err == nil && !group.HasLeader {
				return resultPrintedError{groupclient.ErrNoLeader}
			}
			return err
		}),
	}
}

func (a *app) newManagerRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a manager from the group",
		Example: "  depotfs manager remove manager-03 && depotfs node revoke manager-03",
		Args:    cobra.ExactArgs(1),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			name := arguments[0]
			if err := a.removeManager(ctx, connection, name); err != nil {
				return err
			}
			return a.printResult(jsonObject{"removed": name}, "Removed %s. Stop it, and revoke its certificate with: depotfs node revoke %[1]s", name)
		}),
	}
}

// removeManager calls the other managers, because a manager cannot observe its own removal.
func (a *app) removeManager(ctx context.Context, connection *access.Connection, name string) error {
	leader, err := a.newGroupClient(connection).WaitForLeader(ctx)
	if err != nil {
		return err
	}
	var others []managerclient.Manager
	for _, member := range leader.Status.GetMembers() {
		if member.GetName() != name {
			others = append(others, managerclient.Manager{Address: member.GetAddress()})
		}
	}
	switch len(others) {
	case len(leader.Status.GetMembers()):
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("no manager is named %q", name))
	case 0:
		return errors.New("the last manager cannot be removed")
	}
	managers := managerclient.New(connection.Dialer, others, "", time.Duration(a.timeout))
	defer managers.Close()
	_, err = managerclient.NewService(managers, pbconnect.NewGroupServiceClient).RemoveManager(ctx, &pb.RemoveManagerRequest{Name: name})
	return err
}

// rebuildFlags are shared by "manager recover" and "catalog restore".
type rebuildFlags struct {
	directory node.Directory
	force     bool
	address   string
}

func addRebuildFlags(command *cobra.Command) *rebuildFlags {
	flags := &rebuildFlags{}
	addNodeDirectoryFlag(command.Flags(), identity.RoleManager, &flags.directory)
	command.Flags().BoolVar(&flags.force, "force", false,
		"proceed even if that discards a more recent copy of the catalog, or the depots of most sites do not answer")
	command.Flags().StringVar(&flags.address, "address", "", "new `host:port` of this manager, if its directory has moved to another host")
	return flags
}

func (a *app) rebuildGroup(ctx context.Context, flags *rebuildFlags, backup io.ReadSeeker) error {
	options := manager.RebuildOptions{Backup: backup, Force: flags.force, Timeout: time.Duration(a.timeout)}
	adminConfigPath, err := flags.directory.StageRebuild(ctx, flags.address, options)
	if err != nil {
		return err
	}
	return a.printResult(jsonObject{"dir": flags.directory, "client_config": adminConfigPath},
		`Start this manager. It becomes the only voter once depots at most sites answer it. Then check "depotfs catalog inventory", and run `+
			`"depotfs catalog release"; no space is freed until then. Entries are closed to all but their owners until `+
			`"depotfs catalog confirm-modes". If it refuses your login, use --config %s`, adminConfigPath)
}

func (a *app) newManagerRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the group from this stopped manager after a majority is permanently lost",
		Long: `Make this stopped manager the only voter, once it runs and depots at most sites answer it.
Run it on the survivor with the highest log index in "depotfs manager list".

Every other manager replaces its catalog with this one when it next hears from it.
Changes that only other managers held are lost, so entries are closed to all but
their owners until "depotfs catalog confirm-modes".`,
		Example: "  depotfs manager recover --dir /var/lib/depotfs/manager",
		Args:    cobra.NoArgs,
	}
	flags := addRebuildFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return a.rebuildGroup(command.Context(), flags, nil) }
	return command
}
