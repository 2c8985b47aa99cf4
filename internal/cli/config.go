package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const configVariable = "DEPOTFS_CONFIG"

// getUserDirectory returns depotfs's subdirectory of an XDG base directory.
func getUserDirectory(variable, homeRelativeDefault string) string {
	home, _ := os.UserHomeDir() // with no home directory, the path is relative to the working directory
	return filepath.Join(cmp.Or(os.Getenv(variable), filepath.Join(home, homeRelativeDefault)), "depotfs")
}

func getDefaultConfigPath() string {
	return filepath.Join(getUserDirectory("XDG_CONFIG_HOME", ".config"), "config.json")
}

func getUserDataDirectory() string { return getUserDirectory("XDG_DATA_HOME", ".local/share") }

func getDefaultClusterDirectory() string { return filepath.Join(getUserDataDirectory(), "cluster") }

// getExplicitConfigPath returns the path from --config or the environment, or "".
func (a *app) getExplicitConfigPath() string {
	return cmp.Or(a.configPath, os.Getenv(configVariable))
}

func (a *app) findConfigPath() (string, error) {
	if path := a.getExplicitConfigPath(); path != "" {
		return path, nil
	}
	for _, path := range []string{getDefaultConfigPath(), localcluster.GetAdminConfigPath(getDefaultClusterDirectory())} {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) { // a dangling link must not select another cluster
			return path, nil
		}
	}
	return "", errors.New(`no client configuration: pass --config, run "depotfs login TOKEN", or start a local cluster with "depotfs cluster up"`)
}

// chooseNewConfigPath returns where to write a client configuration. An existing one may hold the only admin key, so it is never replaced.
func (a *app) chooseNewConfigPath() (string, error) {
	path := cmp.Or(a.getExplicitConfigPath(), getDefaultConfigPath())
	if _, err := os.Stat(path); err == nil {
		return "", fmt.Errorf("the client configuration %s already exists; remove it, or choose another file with --config", path)
	}
	return path, os.MkdirAll(filepath.Dir(path), 0o700)
}

func (a *app) loadConfig() (client.Config, error) {
	path, err := a.findConfigPath()
	if err != nil {
		return client.Config{}, err
	}
	config, err := client.LoadConfig(path)
	config.Timeout, config.MaxRate, config.DiagnosesLimits = time.Duration(a.timeout), int64(a.transfer.maxRate), a.transfer.isVerbose
	if directory := getUserDirectory("XDG_CACHE_HOME", ".cache"); filepath.IsAbs(directory) {
		config.CacheDirectory = directory
	}
	return config, err
}

// loadUpdatedConfig is like loadConfig, but first renews the configuration if that is due.
func (a *app) loadUpdatedConfig(ctx context.Context) (client.Config, error) {
	config, err := a.loadConfig()
	path, _ := a.findConfigPath() // loadConfig reports the same error
	if err != nil || !access.UpdateClientConfig(ctx, config, path) {
		return config, err
	}
	return a.loadConfig()
}

// keepConfigUpdated renews the stored configuration until ctx ends, because a gateway or mount can outlive a certificate.
func (a *app) keepConfigUpdated(ctx context.Context) {
	for wait.Sleep(ctx, time.Hour) == nil {
		_, _ = a.loadUpdatedConfig(ctx) // a failure leaves months for further attempts
	}
}

// runFunc is the body of a command.
type runFunc = func(command *cobra.Command, arguments []string) error

// withClient returns a command body that calls run with a client for the selected configuration.
func (a *app) withClient(run func(ctx context.Context, c *client.Client, arguments []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		config, err := a.loadUpdatedConfig(command.Context())
		if err != nil {
			return err
		}
		if path, _ := a.findConfigPath(); access.MayUpdate(config, path) {
			config.OnNewManagers = func(managers []client.Manager) { _ = access.SaveManagers(path, managers, managers) } // the daily renewal tries again
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		updateCtx, stopUpdates := context.WithCancel(command.Context())
		defer stopUpdates()
		go a.keepConfigUpdated(updateCtx)
		return run(command.Context(), c, arguments)
	}
}

// withConnection is like withClient, for a command that calls the managers directly.
func (a *app) withConnection(run func(ctx context.Context, connection *access.Connection, arguments []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		config, err := a.loadUpdatedConfig(command.Context())
		if err != nil {
			return err
		}
		connection, err := access.Connect(config)
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(command.Context(), connection, arguments)
	}
}
