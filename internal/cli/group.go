package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Manage groups of users, their owners and their quotas",
		&cobra.Command{
			Use:     "add GROUP USER...",
			Short:   "Add users to a group, as its owner or an admin; an admin thus creates a group",
			Example: "  depotfs group add flash mira jonas",
			Args:    cobra.MinimumNArgs(2),
			RunE:    a.changeMembers((*client.Client).AddGroupMembers, "Added %s to %s"),
		},
		&cobra.Command{
			Use:   "remove GROUP USER...",
			Short: "Remove users from a group, as its owner or an admin",
			Args:  cobra.MinimumNArgs(2),
			RunE:  a.changeMembers((*client.Client).RemoveGroupMembers, "Removed %s from %s"),
		},
		&cobra.Command{
			Use:   "owner GROUP USER|-",
			Short: `Let one user add and remove a group's members; "-" leaves that to the admins`,
			Args:  cobra.ExactArgs(2),
			RunE:  a.withClient(a.setGroupOwner),
		},
		&cobra.Command{
			Use:     "quota GROUP SIZE|unlimited",
			Short:   "Limit the total size of the members' files that have the group, before replication",
			Example: "  depotfs group quota flash 500TB",
			Args:    cobra.ExactArgs(2),
			RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
				return a.setQuota(arguments, func(quotaBytes int64) error { return c.SetGroupQuota(ctx, arguments[0], quotaBytes) })
			}),
		},
		&cobra.Command{
			Use:   "list",
			Short: "List the groups with their owners, usage, quotas and members",
			Args:  cobra.NoArgs,
			RunE:  a.withClient(a.listGroups),
		})
}

func (a *app) changeMembers(change func(*client.Client, context.Context, string, ...string) error, resultFormat string) runFunc {
	return a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := change(c, ctx, arguments[0], arguments[1:]...); err != nil {
			return err
		}
		return a.printResult(nameReport{arguments[0]}, resultFormat, strings.Join(arguments[1:], ", "), arguments[0])
	})
}

func (a *app) setGroupOwner(ctx context.Context, c *client.Client, arguments []string) error {
	group, owner := arguments[0], arguments[1]
	if owner == "-" {
		owner = ""
	}
	if err := c.SetGroupOwner(ctx, group, owner); err != nil {
		return err
	}
	return a.printResult(nameReport{group}, "The members of %s are now managed by %s", group, cmp.Or(owner, "the admins"))
}

func (a *app) listGroups(ctx context.Context, c *client.Client, _ []string) error {
	groups, err := c.ListGroups(ctx)
	if err != nil {
		return err
	}
	return printItems(a, groups, []any{"NAME", "OWNER", "USED", "QUOTA", "MEMBERS"}, func(group client.Group) (any, []any) {
		used := terminal.FormatSize(group.UsedBytes)
		if group.IsCounting {
			used += " (counting)"
		}
		return group, []any{group.Name, cmp.Or(group.Owner, "-"), used, formatQuota(group.QuotaBytes), strings.Join(group.Members, ", ")}
	})
}
