package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

type deviceReport struct {
	Device     string    `json:"device"`
	Site       string    `json:"site,omitempty"`
	LoggedInAt time.Time `json:"logged_in_at,omitzero"`
	State      string    `json:"state"`
}

func (a *app) newDevicesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "devices [NAME]",
		Short: "List the devices on which you, or for an admin any user, have logged in",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
			name := connection.Dialer.Credentials.Identity.Name
			if len(arguments) > 0 {
				name = arguments[0]
			}
			reports, err := listDevices(ctx, connection, name)
			if err != nil {
				return err
			}
			return printItems(a, reports, []any{"DEVICE", "SITE", "LOGGED IN", "STATE"}, func(report deviceReport) (any, []any) {
				loginTime := "-"
				if !report.LoggedInAt.IsZero() {
					loginTime = report.LoggedInAt.Local().Format(time.DateTime)
				}
				return report, []any{report.Device, cmp.Or(report.Site, "-"), loginTime, report.State}
			})
		}),
	}
}

func listDevices(ctx context.Context, connection *access.Connection, name string) (reports []deviceReport, _ error) {
	user, err := getPrincipal(ctx, connection, name)
	for _, device := range user.GetDevices() {
		report := deviceReport{Device: device.GetName(), Site: device.GetSite(), State: "active"}
		if seconds := device.GetLoginTimeSeconds(); seconds != 0 {
			report.LoggedInAt = time.Unix(seconds, 0).UTC()
		}
		if device.GetRevoked() || user.GetRevoked() {
			report.State = "revoked"
		}
		reports = append(reports, report)
	}
	return reports, err
}

func getPrincipal(ctx context.Context, connection *access.Connection, name string) (*pb.Principal, error) {
	if name == connection.Dialer.Credentials.Identity.Name {
		caller, err := connection.Service.GetCaller(ctx, &pb.GetCallerRequest{})
		return caller.GetPrincipal(), err
	}
	response, err := connection.Service.ListPrincipals(ctx, &pb.ListPrincipalsRequest{})
	for _, entry := range response.GetEntries() {
		if entry.GetPrincipal().GetName() == name {
			return entry.GetPrincipal(), nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: there is no user named %q", client.ErrNotFound, name))
}

func (a *app) newUserRevokeCommand() *cobra.Command {
	command := a.newRevokeCommand("user", userRoles, "The user's files stay.\n\nWith --device, revoke only that login. The user keeps name, groups, quota and files.")
	command.Use, command.Short = "revoke NAME [--device DEVICE]", "Revoke a user, or one lost device, permanently"
	command.Example = "  depotfs user revoke mira --device laptop"
	device, revokeUser := command.Flags().String("device", "", `revoke only this one of "depotfs user devices"`), command.RunE
	revokeDevice := a.withConnection(func(ctx context.Context, connection *access.Connection, arguments []string) error {
		name := arguments[0]
		// This keeps the request from a manager that knows no devices, and would revoke the whole user.
		if _, err := listDevices(ctx, connection, name); err != nil || *device == "" {
			return cmp.Or(err, fmt.Errorf(`%w: %s has no device named %q; see "depotfs user devices"`, client.ErrNotFound, name, *device))
		}
		if _, err := connection.Service.RevokePrincipal(ctx, &pb.RevokePrincipalRequest{Name: name, Device: *device, ExpectedRoles: pbconv.ConvertStrings[string](userRoles)}); err != nil {
			return err
		}
		return a.printResult(nameReport{name}, "Revoked device %s of %s", *device, name)
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("device") { // also if it is empty
			return revokeDevice(command, arguments)
		}
		return revokeUser(command, arguments)
	}
	return command
}
