package access

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/identity"
	"github.com/suvela/depotfs/internal/jsonfile"
	"github.com/suvela/depotfs/internal/managerclient"
	"github.com/suvela/depotfs/internal/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transport"
)

// SaveClientConfig writes a client configuration to path, and its credentials beside it.
func (m Membership) SaveClientConfig(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	credentialsPath := strings.TrimSuffix(path, ".json") + ".pem"
	if err := renameio.WriteFile(credentialsPath, m.Bundle, 0o600); err != nil {
		return err
	}
	return client.Config{Managers: m.Managers, CredentialsFile: filepath.Base(credentialsPath)}.Save(path)
}

// UpdateClientConfig replaces the credentials and the manager list of an existing client configuration.
func (m Membership) UpdateClientConfig(path string) error {
	resolved, err := client.LoadConfig(path)
	if err != nil {
		return err
	}
	var stored client.Config // keeps a relative credentials path relative
	if err := jsonfile.Read(path, &stored); err != nil {
		return err
	}
	stored.Managers = m.Managers
	return errors.Join(renameio.WriteFile(resolved.CredentialsFile, m.Bundle, 0o600), stored.Save(path))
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
	c := &Connection{Dialer: transport.Dialer{Credentials: credentials, SourceAddress: config.SourceAddress}}
	c.Managers = managerclient.New(c.Dialer, config.Managers, config.Site, config.Timeout)
	c.Service = managerclient.NewService(c.Managers, pbconnect.NewAccessServiceClient)
	return c, nil
}

// Close closes idle connections.
func (c *Connection) Close() { c.Managers.Close() }
