package cli

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/frontend/agent"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

func (a *app) newAgentCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "agent",
		Short: "Serve the Python package, which starts this command itself",
		Long: `Print the Unix socket of this user's agent for the configuration. If none is
running, serve that socket until the last Python process has disconnected.`,
		Example: "  depotfs agent --json",
		Args:    cobra.NoArgs,
		Hidden:  true,
		RunE:    a.withClient(a.runAgent),
	}
}

func (a *app) runAgent(ctx context.Context, c *client.Client, _ []string) error {
	configPath, err := a.findConfigPath()
	if err != nil {
		return err
	}
	// The agent outlives its parent, and must not keep that one's file system busy.
	if a.configPath, err = platform.MakeAbsolute(configPath); err != nil {
		return err
	}
	if err := os.Chdir("/"); err != nil {
		return err
	}
	name, clusterID, err := a.identifyAgent()
	if err != nil {
		return err
	}
	controlGroups, _ := os.ReadFile("/proc/self/cgroup") // only Linux has them
	// Each batch job has its own $TMPDIR, which can also be longer than a socket's path may be.
	listener, socketPath, err := agent.Listen("/tmp", name, string(controlGroups))
	if err != nil {
		return err
	}
	if err := a.printResult(jsonObject{"socket": socketPath}, "%s", socketPath); err != nil || listener == nil {
		return err
	}
	budget.ReduceGarbage()
	return (&agent.Server{Client: c, ClusterID: clusterID}).Serve(ctx, listener)
}

// identifyAgent returns a name that changes with the program, the configuration and the credentials.
func (a *app) identifyAgent() (name string, clusterID uint64, err error) {
	config, err := a.loadConfig()
	if err != nil {
		return "", 0, err
	}
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return "", 0, err
	}
	authorityHash := sha256.Sum256(credentials.Authority.Raw)
	return fmt.Sprint(getBuildInfo(), config, credentials.Certificate().Certificate), binary.BigEndian.Uint64(authorityHash[:]), nil
}
