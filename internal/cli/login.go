package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
)

const maxTokenLength = 64 << 10

type loginReport struct {
	Name         string        `json:"name"`
	Role         identity.Role `json:"role"`
	Site         exnode.Site   `json:"site"`
	Device       string        `json:"device"`
	Expires      time.Time     `json:"expires"`
	ClientConfig string        `json:"client_config"`
}

func (a *app) newLoginCommand() *cobra.Command {
	var device string
	command := &cobra.Command{
		Use:   "login [--device NAME] [TOKEN | -]",
		Short: "Join a cluster as a user, or renew a login",
		Long: `Exchange a token from "depotfs user add" or "depotfs user add-device" for a client
configuration, valid for one year. "-" reads the token from standard input.

Without a token, renew the current certificate and update the list of managers.
Other commands also do that, once a day.`,
		Example: "  depotfs login - < token.txt",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return a.renewLogin(command.Context())
			}
			return a.enrollUser(command.Context(), arguments[0], device)
		},
	}
	command.Flags().StringVar(&device, "device", "", "name by which this login can be revoked (default: the host name)")
	return command
}

func (a *app) enrollUser(ctx context.Context, tokenText, device string) error {
	if device == "" {
		device, _ = os.Hostname() // the managers replace a name that is empty or invalid
	} else if err := identity.ValidateName(device); err != nil {
		return newUsageError("--device: %v", err)
	}
	if tokenText == "-" {
		input, err := io.ReadAll(io.LimitReader(a.stdin, maxTokenLength))
		if err != nil {
			return err
		}
		tokenText = string(input)
	}
	token, err := jointoken.Parse(tokenText)
	if err != nil {
		return usageError{err}
	}
	path, err := a.chooseNewConfigPath()
	if err != nil {
		return err
	}
	membership, err := access.Enroll(ctx, access.Enrollment{Token: token, ExpectedRoles: userRoles, Name: device, Timeout: time.Duration(a.timeout)})
	if err != nil {
		return err
	}
	if err := membership.SaveClientConfig(path); err != nil {
		return err
	}
	return a.printLogin(membership.Credentials, path)
}

func (a *app) renewLogin(ctx context.Context) error {
	path, err := a.findConfigPath()
	if err != nil {
		return err
	}
	credentials, err := access.RenewClientConfig(ctx, path, time.Duration(a.timeout))
	if err != nil {
		return err
	}
	return a.printLogin(credentials, path)
}

func (a *app) printLogin(credentials *identity.Credentials, path string) error {
	self, expiry := credentials.Identity, credentials.Certificate().Leaf.NotAfter
	return a.printResult(loginReport{Name: self.Name, Role: self.Role, Site: self.Site, Device: self.GetDeviceName(), Expires: expiry, ClientConfig: path},
		"Logged in as %s until %s, on device %s; wrote %s", self, expiry.Format(time.DateOnly), self.GetDeviceName(), path)
}

func (a *app) newWhoamiCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "whoami",
		Short: "Show your name, site, groups, usage and quota",
		Args:  cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			account, err := c.GetAccount(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(account)
			}
			table := terminal.NewTable(a.stdout, "Name:", account.Name)
			table.AddRow("Role:", account.Role)
			table.AddRow("Site:", account.Site)
			table.AddRow("Device:", account.Device)
			table.AddRow("Groups:", cmp.Or(strings.Join(account.Groups, ", "), "none"))
			table.AddRow("Used:", terminal.FormatSize(account.UsedBytes))
			table.AddRow("Quota:", formatQuota(account.QuotaBytes))
			table.AddRow("Last week:", terminal.FormatSize(account.WeekSavedBytes)+" saved, "+terminal.FormatSize(account.WeekReadBytes)+" read")
			return table.Flush()
		}),
	}
}
