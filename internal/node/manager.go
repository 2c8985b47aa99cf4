package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/manager"
	"github.com/suvela/depotfs/internal/manager/consensus"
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
	for {
		if err := manager.Run(ctx, config); errors.Is(err, consensus.ErrLogDiscarded) {
			n.logger.Warn("restarting to copy the catalog from the other managers", "error", err)
		} else if !errors.Is(err, manager.ErrActivated) {
			return err
		}
		if config.Listener, err = listenOn(n.config.getListenAddress()); err != nil {
			return err
		}
		defer config.Listener.Close()
		config.Listener = newAnnouncingListener(config.Listener, n.lock) // an activation may precede the first Accept
	}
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

// StageRebuild runs [manager.StageRebuild] on the stopped manager in d. The resulting catalog may know none of
// the operator's logins, so it also writes the client configuration of an admin that it does know.
// newAddress, unless empty, becomes the manager's address, which can change only here.
func (d Directory) StageRebuild(ctx context.Context, newAddress string, options manager.RebuildOptions) (adminConfigPath string, _ error) {
	return d.resolvePath(adminConfigFile), d.WithStoppedManager(func(config manager.Config) error {
		isMoved := newAddress != "" && newAddress != config.Address
		if isMoved {
			if _, err := identity.ParseHost(newAddress); err != nil {
				return err
			}
			config.Address, config.Dialer.SourceAddress = newAddress, netip.Addr{}
		}
		// The other managers would refuse an expired certificate, and so seem to be down.
		if err := d.reissueCertificate(config.Dialer.Credentials, config.Address); err != nil {
			return err
		}
		var err error
		var admin identity.Identity
		if !isMoved {
			admin, err = manager.StageRebuild(ctx, config, options)
		}
		// The former host may return with its credentials, and two managers with one name would cast one vote twice.
		if isMoved || errors.Is(err, manager.ErrNameRevoked) {
			admin, err = d.rebuildUnderNewName(ctx, config, options)
		}
		if err == nil && newAddress != "" {
			err = d.saveNewAddress(newAddress)
		}
		if err != nil {
			return err
		}
		return d.saveAdminLogin(admin)
	})
}

func (d Directory) saveAdminLogin(admin identity.Identity) error {
	config, err := d.LoadConfig()
	if err == nil {
		err = d.writeAdminConfig(d.resolvePath(adminConfigFile), admin, config)
	}
	if err != nil {
		return fmt.Errorf("write the admin's login to %s: %w", d.resolvePath(adminConfigFile), err)
	}
	return nil
}

// saveNewAddress also issues a certificate for the address, and drops the settings that belonged to the former host.
func (d Directory) saveNewAddress(address string) error {
	config, err := d.LoadConfig()
	if err != nil || config.Address == address {
		return err
	}
	dialer, err := d.loadDialer(config)
	if err != nil {
		return err
	}
	renewed, err := d.issueManagerCredentials(dialer.Credentials.Identity, address)
	if err != nil {
		return err
	}
	config.Address, config.ListenAddress, config.SourceAddress = address, "", netip.Addr{}
	return errors.Join(d.writeSecret(credentialsFile, renewed.Bundle), d.SaveConfig(config))
}

// rebuildUnderNewName replaces the manager's credentials only if the rebuild is staged.
func (d Directory) rebuildUnderNewName(ctx context.Context, config manager.Config, options manager.RebuildOptions) (admin identity.Identity, _ error) {
	self := config.Dialer.Credentials.Identity
	options.FormerName, self.Name = self.Name, "restored-"+strings.ToLower(rand.Text()[:8])
	renamed, err := d.issueManagerCredentials(self, config.Address)
	if err != nil {
		return admin, err
	}
	config.Dialer.Credentials = renamed.Credentials
	if admin, err = manager.StageRebuild(ctx, config, options); err != nil {
		return admin, err
	}
	return admin, d.writeSecret(credentialsFile, renamed.Bundle)
}
