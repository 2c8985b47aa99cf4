package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/access"
)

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
