package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// runningNode is what a depot and a manager have in common.
type runningNode struct {
	directory Directory
	config    Config
	dialer    transport.Dialer
	listener  net.Listener
	lock      *os.File // nil on a read-only disk
	logger    *slog.Logger
	// unsavedCredentials is the renewed bundle that dialer uses, until it is stored.
	unsavedCredentials []byte
}

// Run serves as the node until ctx ends or the node fails.
func (d Directory) Run(ctx context.Context, config Config, logger *slog.Logger) error {
	lock, err := d.lockDirectory()
	// A manager on a read-only disk still renews leases, and no other process can change its files.
	if err != nil && (config.Role != identity.RoleManager || !errors.Is(err, syscall.EROFS)) {
		return err
	}
	defer lock.Close()
	if config.Role == identity.RoleManager {
		d.recordProcess()
	} else {
		// The port stays closed during the wait, so that requests and health checks fail at once.
		if err := d.waitForDisk(ctx, config, logger); ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal way to stop.
		} else if err != nil {
			return err
		}
	}
	dialer, err := d.loadDialer(config)
	if err != nil {
		return err
	}
	listener, err := listenOn(config.getListenAddress())
	if err != nil {
		return err
	}
	defer listener.Close()

	self := dialer.Credentials.Identity
	logger.Info("node starting", "role", self.Role, "name", self.Name, "site", self.Site, "address", config.Address)
	defer logger.Info("node stopped")
	n := &runningNode{directory: d, config: config, dialer: dialer, listener: newAnnouncingListener(listener, lock), lock: lock, logger: logger}
	serve := n.runDepot
	if config.Role == identity.RoleManager {
		serve = n.runManager
		_ = n.updateCertificate(ctx) // it has logged a failure, and the certificate may still be valid
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer cancel()
		return serve(ctx)
	})
	n.keepCertificateValid(ctx)
	return group.Wait()
}

func (d Directory) loadDialer(config Config) (transport.Dialer, error) {
	credentials, err := identity.LoadCredentials(d.CredentialsPath())
	return transport.Dialer{Credentials: credentials, SourceAddress: config.SourceAddress}, err
}

// listenOn retries briefly. A killed process releases its lock before its port, and a
// closed listener stays open in a child process between its fork and its exec.
func listenOn(address string) (net.Listener, error) {
	const retryInterval, attemptCount = 50 * time.Millisecond, 60
	for attempt := 1; ; attempt++ {
		listener, err := (&net.ListenConfig{Control: transport.DeferAccept}).Listen(context.Background(), "tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || attempt == attemptCount {
			return listener, err
		}
		time.Sleep(retryInterval)
	}
}
