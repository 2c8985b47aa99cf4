package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/suvela/depotfs/internal/base/logqueue"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
)

const tokenVariable = "DEPOTFS_TOKEN"

var defaultPorts = map[identity.Role]string{identity.RoleManager: "7100", identity.RoleDepot: "7101"}

// nodeFlags describe a node. A flag that was not given is zero.
type nodeFlags struct {
	directory node.Directory
	name      string
	config    node.Config
	flagSet   *pflag.FlagSet
	// isUnsaved means that a full disk has kept updateStoredConfig from storing the flags.
	isUnsaved bool
}

func addNodeFlags(flags *pflag.FlagSet, role identity.Role) *nodeFlags {
	f := &nodeFlags{config: node.Config{Role: role}, flagSet: flags}
	flags.SortFlags = false
	addNodeDirectoryFlag(flags, role, &f.directory)
	flags.StringVar(&f.config.DataDirectory, "data-dir", "", "`directory` for the node's data (default DIR/data)")
	flags.StringVar(&f.name, "name", "", fmt.Sprintf("unique name of a new node (default %s-HOSTNAME)", role))
	flags.StringVar(&f.config.Address, "address", "", fmt.Sprintf("`host:port` at which other sites reach the node (default HOSTNAME:%s)", defaultPorts[role]))
	flags.StringVar(&f.config.ListenAddress, "listen", "", "`host:port` to bind (default --address if it is an IP address, else its port on all interfaces)")
	if role == identity.RoleDepot {
		flags.Var(&f.config.Capacity, "capacity", "space to lend; required for a new depot")
		flags.Var(&f.config.MaxLease, "max-lease", "longest lease to grant (default 72h)")
		flags.Var(&f.config.MaxRate, "bwlimit", "limit data to `rate` bytes per second in each direction, such as 50MB; 0 removes the limit")
	}
	return f
}

func addNodeDirectoryFlag(flags *pflag.FlagSet, role identity.Role, directory *node.Directory) {
	flags.StringVar((*string)(directory), "dir", filepath.Join(getUserDataDirectory(), string(role)), "`directory` for the node's configuration and credentials")
}

// buildConfig returns stored with the given flags applied, and defaults for what both leave out.
func (f *nodeFlags) buildConfig(stored node.Config) (_ node.Config, err error) {
	hostname, _ := os.Hostname() // an empty host fails validation
	config := stored
	config.Role = f.config.Role
	config.Address = cmp.Or(f.config.Address, stored.Address, net.JoinHostPort(hostname, defaultPorts[config.Role]))
	config.ListenAddress = cmp.Or(f.config.ListenAddress, stored.ListenAddress)
	if f.config.DataDirectory != "" {
		if config.DataDirectory, err = platform.MakeAbsolute(f.config.DataDirectory); err != nil {
			return node.Config{}, err
		}
	}
	if config.Role == identity.RoleDepot {
		config.Capacity = cmp.Or(f.config.Capacity, stored.Capacity)
		config.MaxLease = cmp.Or(f.config.MaxLease, stored.MaxLease, node.DefaultMaxLease)
		if f.flagSet.Changed("bwlimit") {
			config.MaxRate = f.config.MaxRate
		}
		if config.Capacity == 0 {
			return node.Config{}, newUsageError("a new depot needs --capacity")
		}
	}
	if err := config.Validate(); err != nil {
		return node.Config{}, usageError{err}
	}
	return config, nil
}

func (f *nodeFlags) getName() string {
	hostname, _ := os.Hostname() // the name is valid without it
	return cmp.Or(f.name, fmt.Sprintf("%s-%.56s", f.config.Role, hostname))
}

func (a *app) newDepotCommand() *cobra.Command {
	run := a.newNodeRunCommand(identity.RoleDepot)
	run.Example = "  depotfs depot run --token TOKEN --data-dir /srv/depotfs --capacity 10TB --max-lease 24h"
	return newParentCommand("depot", "Lend disk space to a cluster", run, a.newDepotRetireCommand())
}

func (a *app) newManagerCommand() *cobra.Command {
	run := a.newNodeRunCommand(identity.RoleManager)
	run.Example = "  depotfs manager run --token TOKEN --address manager.site-b.example:7100"
	return newParentCommand("manager", "Run and administer managers",
		run, a.newManagerListCommand(), a.newManagerRemoveCommand(), a.newManagerRecoverCommand())
}

func (a *app) newNodeRunCommand(role identity.Role) *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: fmt.Sprintf("Run a %s, joining the cluster first if necessary", role),
		Long: fmt.Sprintf(`Run a %s until it is interrupted, logging JSON lines to stderr.

The first run needs a token from "depotfs token create --role %s". Flags are
stored in DIR/node.json, so later runs need only --dir.`, role, role),
		Args: cobra.NoArgs,
	}
	token := command.Flags().String("token", "", "join token; ignored once the node has joined (default $"+tokenVariable+")")
	flags := addNodeFlags(command.Flags(), role)
	stopOnEOF := command.Flags().Bool("stop-on-eof", false, "stop when standard input ends, as it does when a supervising process exits")
	command.RunE = func(command *cobra.Command, _ []string) error {
		slog.SetDefault(slog.New(slog.NewJSONHandler(&logqueue.Writer{Destination: a.stderr}, nil)))
		ctx := command.Context()
		if *stopOnEOF {
			ctx = a.cancelAtEndOfInput(ctx)
		}
		config, err := flags.updateStoredConfig()
		if errors.Is(err, os.ErrNotExist) {
			config, err = a.joinCluster(command.Context(), flags, cmp.Or(*token, os.Getenv(tokenVariable)))
		}
		if err != nil {
			return failstop.RetryStart(ctx, err)
		}
		if flags.isUnsaved {
			go flags.directory.RetrySaveConfig(ctx, config, slog.Default())
		}
		return failstop.RetryStart(ctx, flags.directory.Run(ctx, config, slog.Default()))
	}
	return command
}

// updateStoredConfig applies the flags to the configuration of a node that has already joined.
func (f *nodeFlags) updateStoredConfig() (node.Config, error) {
	stored, err := f.directory.LoadConfig()
	if err != nil {
		return node.Config{}, err
	}
	if stored.Role != f.config.Role {
		return node.Config{}, fmt.Errorf("%s holds a %s, not a %s", f.directory, stored.Role, f.config.Role)
	}
	if process, _ := f.directory.InspectProcess(); process.Running {
		return node.Config{}, fmt.Errorf("the node in %s is already running as process %d; a second node needs its own --dir", f.directory, process.PID)
	}
	if err := f.directory.CheckFileOwner(); err != nil {
		return node.Config{}, err
	}
	config, err := f.buildConfig(stored)
	if err != nil || config == stored {
		return config, err
	}
	if config.Role == identity.RoleManager && config.Address != stored.Address {
		return node.Config{}, fmt.Errorf("the cluster knows this manager as %s; to use %s, add a new manager there and remove this one", stored.Address, config.Address)
	}
	err = f.directory.SaveConfig(config)
	if f.isUnsaved = node.MayRunUnsaved(stored, config, err); f.isUnsaved {
		return config, nil
	}
	return config, err
}

func (a *app) joinCluster(ctx context.Context, flags *nodeFlags, tokenText string) (node.Config, error) {
	if tokenText == "" {
		return node.Config{}, newUsageError("%s holds no node; pass --token to join a cluster", flags.directory)
	}
	token, err := jointoken.Parse(tokenText)
	if err != nil {
		return node.Config{}, usageError{err}
	}
	config, err := flags.buildConfig(node.Config{})
	if err != nil {
		return node.Config{}, err
	}
	return config, flags.directory.Join(ctx, node.JoinOptions{Token: token, Name: flags.getName(), Config: config, Timeout: time.Duration(a.timeout)})
}

// cancelAtEndOfInput returns a context that ends with standard input, as when a supervising process exits.
func (a *app) cancelAtEndOfInput(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, a.stdin) // a read error ends the input too
	}()
	return ctx
}
