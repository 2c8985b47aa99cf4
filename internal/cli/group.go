package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

type groupReport struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

func (a *app) newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Manage the groups of users that permissions refer to",
		&cobra.Command{
			Use:     "add GROUP USER...",
			Short:   "Add users to a group, which is created if it is new",
			Example: "  depotfs group add flash mira jonas",
			Args:    cobra.MinimumNArgs(2),
			RunE:    a.changeGroup(false, "Added %s to %s"),
		},
		&cobra.Command{
			Use:   "remove GROUP USER...",
			Short: "Remove users from a group",
			Args:  cobra.MinimumNArgs(2),
			RunE:  a.changeGroup(true, "Removed %s from %s"),
		},
		&cobra.Command{
			Use:   "list",
			Short: "List the groups and their members",
			Args:  cobra.NoArgs,
			RunE:  a.withConnection(a.listGroups),
		})
}

func (a *app) changeGroup(isRemoval bool, resultFormat string) runFunc {
	return a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
		request := &pb.ChangeUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: arguments[0], Users: arguments[1:], Remove: isRemoval}
		if _, err := connection.Service.ChangeUserGroup(ctx, request); err != nil {
			return err
		}
		return a.printResult(nameReport{request.GetGroup()}, resultFormat, strings.Join(request.GetUsers(), ", "), request.GetGroup())
	})
}

func (a *app) listGroups(ctx context.Context, connection *access.Connection, _ []string) error {
	response, err := connection.Service.ListUserGroups(ctx, &pb.ListUserGroupsRequest{})
	if err != nil {
		return err
	}
	return printItems(a, response.GetGroups(), []any{"NAME", "MEMBERS"}, func(group *pb.ListUserGroupsResponse_Group) (any, []any) {
		return groupReport{group.GetName(), group.GetMembers()}, []any{group.GetName(), strings.Join(group.GetMembers(), ", ")}
	})
}
