package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
)

// SaveClientConfig writes a client configuration to path, and its credentials beside it.
// A new configuration replaces no credentials, because a renamed one may still refer to them.
func (m Membership) SaveClientConfig(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	path, err := atomicfile.ResolveLinks(path)
	if err != nil {
		return err
	}
	credentialsPath := strings.TrimSuffix(path, ".json") + ".pem"
	for number := 2; hasEntry(credentialsPath) && !hasEntry(path); number++ {
		credentialsPath = fmt.Sprintf("%s-%d.pem", strings.TrimSuffix(path, ".json"), number)
	}
	if err := errors.Join(atomicfile.WritePrivate(credentialsPath, m.Bundle), m.Relays.Save(credentialsPath)); err != nil {
		return err
	}
	return client.Config{Managers: m.Managers, CredentialsFile: filepath.Base(credentialsPath), AutoUpdate: true}.Save(path)
}

func hasEntry(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// RenewClientConfig replaces the credentials and the manager list of a client configuration.
func RenewClientConfig(ctx context.Context, path string, timeout time.Duration) (*identity.Credentials, error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, err
	}
	config.Timeout = timeout
	connection, err := Connect(config)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	membership, err := connection.RenewCertificate(ctx, "")
	if err != nil {
		return nil, err
	}
	return membership.Credentials, errors.Join(
		atomicfile.WritePrivate(config.CredentialsFile, membership.Bundle), SaveManagers(path, config.Managers, membership.Managers), membership.Relays.Save(config.CredentialsFile))
}

// SaveManagers replaces the manager list of a client configuration, unless it shares none with known: a login may since have replaced it by that of another cluster.
func SaveManagers(path string, known, managers []client.Manager) error {
	var stored client.Config // keeps a relative credentials path relative
	if err := jsonfile.Read(path, &stored); err != nil || !slices.ContainsFunc(stored.Managers, func(m client.Manager) bool { return slices.Contains(known, m) }) {
		return err
	}
	stored.Managers = managers
	return stored.Save(path)
}

// MayUpdate reports whether this process may rewrite config, which was read from path. Replacing another account's files would make them unreadable to it.
func MayUpdate(config client.Config, path string) bool {
	var file unix.Stat_t
	return config.AutoUpdate && unix.Stat(path, &file) == nil && int(file.Uid) == os.Geteuid()
}

// UpdateClientConfig renews config, which was read from path, if that is due, and reports whether it did. The stored one stays usable otherwise.
func UpdateClientConfig(ctx context.Context, config client.Config, path string) bool {
	const (
		updateInterval, retryInterval = 24 * time.Hour, time.Hour
		updateTimeout                 = 10 * time.Second // allows for a relay or a silent proxy
		// A short manager list dates from a cluster that was still being set up, and losing those managers would disconnect the client.
		minManagerCount, shortListTimeout = 3, 2 * time.Second
	)
	file, err := os.Stat(path)
	timeout := shortListTimeout
	switch {
	case err != nil || !MayUpdate(config, path):
		return false
	case clock.Wall().Sub(file.ModTime()) > updateInterval:
		timeout = updateTimeout
		_ = os.Chtimes(path, time.Time{}, clock.Wall().Add(retryInterval-updateInterval)) // a success rewrites the file
	case len(config.Managers) >= minManagerCount:
		return false
	}
	_, err = RenewClientConfig(ctx, path, min(timeout, config.Timeout))
	return err == nil
}

// Connection is a principal's connection to the managers, for the calls that package client does not offer.
type Connection struct {
	Dialer   transport.Dialer
	Managers *managerclient.Client
	Service  pbconnect.AccessServiceClient
}

// Connect returns the connection that config describes. It connects on first use.
func Connect(config client.Config) (*Connection, error) {
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return nil, err
	}
	if err := credentials.CheckExpiry(); err != nil {
		return nil, err
	}
	c := &Connection{Dialer: transport.Dialer{Credentials: credentials, SourceAddress: config.SourceAddress}}
	if !credentials.Identity.Role.IsNode() {
		c.Dialer.Router = relaylist.NewTracker(config.CredentialsFile, cmp.Or(config.Site, credentials.Identity.Site), config.Managers).Router
	}
	c.Managers = managerclient.New(c.Dialer, config.Managers, config.Site, config.Timeout)
	c.Service = managerclient.NewService(c.Managers, pbconnect.NewAccessServiceClient)
	return c, nil
}

// Close closes idle connections.
func (c *Connection) Close() { c.Managers.Close() }
