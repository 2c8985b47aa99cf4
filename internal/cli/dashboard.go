package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/frontend/dashboard"
)

// dashboardTimeout replaces the default --timeout, so that a page reports an outage promptly. Pages retry by themselves.
const dashboardTimeout = 10 * time.Second

func (a *app) newDashboardCommand() *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Show sites, leases, repair and exNodes in a web browser",
		Long: `Serve a read-only dashboard on a loopback address, until interrupted.

Open the printed URL in a browser. It contains a secret that is new on each run.
--timeout defaults to ` + dashboardTimeout.String() + ` for this command.`,
		Example: `  depotfs dashboard
  ssh -t -L 7180:127.0.0.1:7180 HOST depotfs dashboard --listen 127.0.0.1:7180`,
		Args:   cobra.NoArgs,
		PreRun: a.newDefaultTimeoutHook(dashboardTimeout),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			server, err := dashboard.Listen(listenAddress)
			if err != nil {
				return err
			}
			if err := a.printResult(jsonObject{"url": server.URL()}, "%s", server.URL()); err != nil {
				return err
			}
			a.printProgress("Open this URL in a browser. Press Ctrl-C to stop.")
			return server.Serve(ctx, c)
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:0", "loopback `HOST:PORT` to serve on; port 0 selects a free port")
	return command
}
