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
	listener, socketPath, err := agent.Listen(agent.TemporaryDirectory, name+describeFileAccess(), string(controlGroups))
	if err != nil {
		return err
	}
	announcement := jsonObject{"socket": socketPath, "protocol": agent.ProtocolVersion}
	if err := a.printResult(announcement, "%s", socketPath); err != nil || listener == nil {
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
	name = fmt.Sprint(getBuildInfo(), agent.ProtocolVersion, config, credentials.Certificate().Certificate)
	return name, binary.BigEndian.Uint64(authorityHash[:]), nil
}

// describeFileAccess returns what decides the meaning of a local path, and the rights to it. The agent opens the paths of its callers,
// so a container that shares /tmp with its host, or a shell after newgrp, needs another.
func describeFileAccess() string {
	mountNamespace, _ := os.Readlink("/proc/self/ns/mnt") // only Linux has them
	groups, _ := os.Getgroups()
	return fmt.Sprint(mountNamespace, os.Getegid(), groups)
}
