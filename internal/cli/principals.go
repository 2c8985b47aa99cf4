package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

var (
	userRoles = []identity.Role{identity.RoleUser, identity.RoleAdmin}
	nodeRoles = []identity.Role{identity.RoleDepot, identity.RoleManager}
)

type principalReport struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	Site       string `json:"site"`
	State      string `json:"state"`
	UsedBytes  int64  `json:"used_bytes"`
	QuotaBytes int64  `json:"quota_bytes"`

	WeekSavedBytes int64 `json:"week_saved_bytes"`
	WeekReadBytes  int64 `json:"week_read_bytes"`
}

// nameReport is the JSON result of a change to a principal.
type nameReport struct {
	Name string `json:"name"`
}

func (a *app) newUserCommand() *cobra.Command {
	return newParentCommand("user", "Add, list and revoke users and their devices, and set their quotas",
		a.newUserAddCommand(), a.newQuotaCommand(), a.newPrincipalListCommand("user", userRoles),
		a.newAddDeviceCommand(), a.newDevicesCommand(), a.newUserRevokeCommand())
}

func (a *app) newNodeCommand() *cobra.Command {
	return newParentCommand("node", "List and revoke the credentials of depots and managers",
		a.newPrincipalListCommand("node", nodeRoles), a.newRevokeCommand("node", nodeRoles, "Drain a depot first, or its replicas are repaired as after a failure."))
}

func (a *app) newUserAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add NAME --site SITE",
		Short:   "Print a login token for a new user, or for an existing user's other computer",
		Example: "  depotfs user add mira --site site-b",
		Args:    cobra.ExactArgs(1),
	}
	flags := addTokenFlags(command)
	isAdmin := command.Flags().Bool("admin", false, "allow the user to change every file and to administer the cluster")
	command.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
		flags.grant.Name, flags.grant.Role = arguments[0], string(identity.RoleUser)
		if *isAdmin {
			flags.grant.Role = string(identity.RoleAdmin)
		}
		return a.printNewToken(ctx, connection, flags, "depotfs login TOKEN")
	})
	return command
}

func (a *app) newQuotaCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "quota NAME SIZE|unlimited",
		Short:   "Limit the total size of a user's files, before replication",
		Example: "  depotfs user quota mira 50TB",
		Args:    cobra.ExactArgs(2),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			return a.setQuota(arguments, func(quotaBytes int64) error {
				request := &pb.SetQuotaRequest{RequestId: managerclient.NewRequestID(), Name: arguments[0], QuotaBytes: quotaBytes}
				_, err := connection.Service.SetQuota(ctx, request)
				return err
			})
		}),
	}
}

// setQuota takes the name of a user or group, and the quota.
func (a *app) setQuota(arguments []string, submit func(quotaBytes int64) error) error {
	name, quota := arguments[0], units.Size(0)
	if text := arguments[1]; text != formatQuota(0) && (quota.Set(text) != nil || quota == 0) {
		return newUsageError(`invalid quota %q: expected a positive size such as 50TB, or "unlimited"`, text)
	}
	if err := submit(int64(quota)); err != nil {
		return err
	}
	return a.printResult(nameReport{name}, "The quota of %s is now %s", name, formatQuota(int64(quota)))
}

func formatQuota(quotaBytes int64) string {
	if quotaBytes == 0 {
		return "unlimited"
	}
	return terminal.FormatSize(quotaBytes)
}

func (a *app) newRevokeCommand(kind string, roles []identity.Role, consequence string) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: fmt.Sprintf("Revoke every certificate of a %s, permanently", kind),
		Long:  fmt.Sprintf("Revoke every certificate of a %s. The name can never be used again.\n%s", kind, consequence),
		Args:  cobra.ExactArgs(1),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			name := arguments[0]
			if _, err := connection.Service.RevokePrincipal(ctx, &pb.RevokePrincipalRequest{Name: name, ExpectedRoles: pbconv.ConvertStrings[string](roles)}); err != nil {
				return err
			}
			return a.printResult(nameReport{name}, "Revoked %s", name)
		}),
	}
}

func (a *app) newPrincipalListCommand(kind string, roles []identity.Role) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: fmt.Sprintf("List the %ss", kind),
		Args:  cobra.NoArgs,
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, _ []string) error {
			response, err := connection.Service.ListPrincipals(ctx, &pb.ListPrincipalsRequest{})
			if err != nil {
				return err
			}
			var reports []principalReport
			for _, entry := range response.GetEntries() {
				if slices.Contains(roles, identity.Role(entry.GetPrincipal().GetRole())) {
					reports = append(reports, newPrincipalReport(entry))
				}
			}
			return a.printPrincipals(reports, !roles[0].IsNode())
		}),
	}
}

func newPrincipalReport(entry *pb.ListPrincipalsResponse_Entry) principalReport {
	principal, state := entry.GetPrincipal(), "active"
	if principal.GetRevoked() {
		state = "revoked"
	} else if !principal.GetEnrolled() {
		state = "invited"
	}
	return principalReport{
		Name: principal.GetName(), Role: principal.GetRole(), Site: principal.GetSite(), State: state,
		UsedBytes: entry.GetUsedBytes(), QuotaBytes: principal.GetQuotaBytes(),
		WeekSavedBytes: entry.GetWeekSavedBytes(), WeekReadBytes: entry.GetWeekReadBytes(),
	}
}

func (a *app) printPrincipals(reports []principalReport, showUsage bool) error {
	header := []any{"NAME", "ROLE", "SITE", "STATE"}
	if showUsage {
		header = append(header, "USED", "QUOTA", "SAVED 7D", "READ 7D")
	}
	return printItems(a, reports, header, func(report principalReport) (any, []any) {
		return report, []any{
			report.Name, report.Role, report.Site, report.State, terminal.FormatSize(report.UsedBytes), formatQuota(report.QuotaBytes),
			terminal.FormatSize(report.WeekSavedBytes), terminal.FormatSize(report.WeekReadBytes),
		}[:len(header)]
	})
}

func (a *app) newAddDeviceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-device --site SITE",
		Short:   "Print a login token for another computer of your own",
		Long:    "Print a login token for another computer of your own. Only your last 8 tokens are valid.",
		Example: "  depotfs user add-device --site site-c | ssh transfer.site-c.example depotfs login -",
		Args:    cobra.NoArgs,
	}
	flags := addTokenFlags(command)
	command.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, _ []string) error {
		self := connection.Dialer.Credentials.Identity
		flags.grant.Name, flags.grant.Role = self.Name, string(self.Role)
		return a.printNewToken(ctx, connection, flags, "depotfs login TOKEN")
	})
	return command
}

func (a *app) newDevicesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "devices [NAME]",
		Short: "List the devices on which you, or for an admin any user, have logged in",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			devices, err := c.ListDevices(ctx, cmp.Or(arguments...))
			if err != nil {
				return err
			}
			return printItems(a, devices, []any{"DEVICE", "SITE", "LOGGED IN", "ENROLLED BY", "STATE"}, func(device client.Device) (any, []any) {
				loginTime := "-"
				if !device.LoggedInAt.IsZero() {
					loginTime = device.LoggedInAt.Local().Format(time.DateTime)
				}
				return device, []any{device.Name, cmp.Or(device.Site, "-"), loginTime, cmp.Or(device.EnrolledBy, "-"), device.State}
			})
		}),
	}
}

func (a *app) newUserRevokeCommand() *cobra.Command {
	command := a.newRevokeCommand("user", userRoles, `The user's files stay.

With --device, revoke only that login and those that it has enrolled, except
for the one that you are using. The user keeps name, groups, quota and files.`)
	command.Use, command.Short = "revoke NAME [--device DEVICE]", "Revoke a user, or one lost device, permanently"
	command.Example = "  depotfs user revoke mira --device laptop"
	device, revokeUser := command.Flags().String("device", "", `revoke only this one of "depotfs user devices"`), command.RunE
	revokeDevice := a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		revoked, err := c.RevokeDevice(ctx, arguments[0], *device)
		if err != nil {
			return err
		}
		report, suffix := jsonObject{"name": arguments[0], "devices": append([]string{}, revoked...)}, ""
		if enrolled := slices.DeleteFunc(revoked, func(name string) bool { return name == *device }); len(enrolled) > 0 {
			suffix = ", and those that it had enrolled: " + strings.Join(enrolled, ", ")
		}
		return a.printResult(report, "Revoked device %s of %s%s", *device, arguments[0], suffix)
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("device") { // also if it is empty
			return revokeDevice(command, arguments)
		}
		return revokeUser(command, arguments)
	}
	return command
}
