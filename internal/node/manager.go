package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/manager"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// managerGarbageBytes keeps the heap, which includes the catalog's cache, from doubling during a burst.
const managerGarbageBytes = 384 << 20

func (n *runningNode) runManager(ctx context.Context) error {
	budget.Get().ConfigureServer(managerGarbageBytes)
	authority, err := n.directory.LoadAuthority()
	if err != nil {
		return err
	}
	config := n.directory.buildManagerConfig(n.config, n.dialer)
	config.Listener, config.Authority = n.listener, authority
	if err := manager.Run(ctx, config); !errors.Is(err, manager.ErrActivated) {
		return err
	}
	if config.Listener, err = listenOn(n.config.getListenAddress()); err != nil {
		return err
	}
	defer config.Listener.Close()
	return manager.Run(ctx, config)
}

// LoadAuthority reads a manager's copy of the certificate authority.
func (d Directory) LoadAuthority() (*identity.Authority, error) {
	encoded, err := os.ReadFile(d.resolvePath(authorityFile))
	if err != nil {
		return nil, err
	}
	return identity.ParseAuthority(encoded)
}

// WithStoppedManager runs an offline operation, during which the manager cannot start. It fails if the manager is running.
func (d Directory) WithStoppedManager(operation func(manager.Config) error) error {
	config, err := d.LoadConfig()
	if err != nil {
		return err
	}
	if err := d.CheckFileOwner(); err != nil {
		return err
	}
	return d.runOffline(config, operation)
}

func (d Directory) runOffline(config Config, operation func(manager.Config) error) error {
	if config.Role != identity.RoleManager {
		return fmt.Errorf("%s holds a %s, not a manager", d, config.Role)
	}
	lock, err := d.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	dialer, err := d.loadDialer(config)
	if err != nil {
		return err
	}
	return operation(d.buildManagerConfig(config, dialer))
}

func (d Directory) buildManagerConfig(config Config, dialer transport.Dialer) manager.Config {
	return manager.Config{
		Address: config.Address, Dialer: dialer, DataDirectory: d.resolveDataDirectory(config), MembershipPath: d.resolvePath(membershipFile),
		SaveAdminLogin: d.saveAdminLogin,
	}
}
