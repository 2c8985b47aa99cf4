package node

import (
	"cmp"
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// firstAdminName is the name of the admin that Init creates.
const firstAdminName = "admin"

// InitOptions describe a new cluster and its first manager.
type InitOptions struct {
	Name     string
	Site     exnode.Site
	Config   Config
	Settings Settings
	// AdminConfigPath is where the first admin's client configuration is written.
	AdminConfigPath string
}

// Init creates a cluster: its certificate authority, an admin, and a catalog whose
// only member is the manager in this directory. It does not start that manager.
func (d Directory) Init(options InitOptions) error {
	if options.Name == firstAdminName {
		return fmt.Errorf("the name %q is reserved for the first admin", firstAdminName)
	}
	if err := d.prepareDirectories(options.Config); err != nil {
		return err
	}
	if err := d.createAuthority(); err != nil {
		return err
	}
	self, err := d.issueManagerCredentials(identity.Identity{Role: identity.RoleManager, Name: options.Name, Site: options.Site}, options.Config.Address)
	if err != nil {
		return err
	}
	if err := d.writeSecret(credentialsFile, self.Bundle); err != nil {
		return err
	}
	admin := identity.Identity{Role: identity.RoleAdmin, Name: firstAdminName, Site: options.Site}
	if err := d.runOffline(options.Config, func(config manager.Config) error {
		return manager.Bootstrap(config, catalog.Settings(options.Settings).Encode(), admin)
	}); err != nil {
		return err
	}
	if err := d.writeAdminConfig(options.AdminConfigPath, admin, options.Config); err != nil {
		return err
	}
	return d.SaveConfig(options.Config)
}

func (d Directory) createAuthority() error {
	authority, err := identity.NewAuthority()
	if err != nil {
		return err
	}
	encoded, err := authority.EncodePEM()
	if err != nil {
		return err
	}
	return d.writeSecret(authorityFile, encoded)
}

// writeAdminConfig issues credentials for admin, and writes them to path with a client configuration that lists the manager in d.
func (d Directory) writeAdminConfig(path string, admin identity.Identity, config Config) error {
	self, selfErr := identity.LoadCredentials(d.CredentialsPath())
	authority, err := d.LoadAuthority()
	if err := cmp.Or(selfErr, err); err != nil {
		return err
	}
	login := access.Membership{Managers: []managerclient.Manager{{Address: config.Address, Site: self.Identity.Site}}}
	if login.Bundle, err = authority.IssueCredentials(admin, nil, identity.CertificateValidity); err != nil {
		return err
	}
	return login.SaveClientConfig(path)
}

// JoinOptions describe a node that joins an existing cluster.
type JoinOptions struct {
	Token jointoken.Token
	// Name is used unless the token names the node.
	Name    string
	Config  Config
	Timeout time.Duration
}

// Join obtains the node's credentials and writes its configuration. It does not start the node.
func (d Directory) Join(ctx context.Context, options JoinOptions) error {
	config := options.Config
	if err := d.prepareDirectories(config); err != nil {
		return err
	}
	key, err := d.ensureJoinKey()
	if err != nil {
		return err
	}
	membership, err := access.Enroll(ctx, access.Enrollment{
		Token: options.Token, ExpectedRoles: []identity.Role{config.Role}, Name: options.Name,
		Address: config.Address, SourceAddress: config.SourceAddress, Timeout: options.Timeout, Key: key,
	})
	if err != nil {
		return fmt.Errorf("join the cluster: %w", err)
	}
	if config.Role == identity.RoleManager {
		err = d.writeSecret(authorityFile, membership.AuthorityBundle)
	} else {
		err = errors.Join(d.removeClusterRecords(), d.savePeers(newPeers(membership.Managers)))
	}
	if err := errors.Join(err, d.writeSecret(credentialsFile, membership.Bundle)); err != nil {
		return err
	}
	if err := d.SaveConfig(config); err != nil { // it marks the node as set up
		return err
	}
	return os.Remove(d.resolvePath(joinKeyFile))
}

// removeClusterRecords deletes what a former depot in d has learned, perhaps from another cluster. Heartbeats replace it.
func (d Directory) removeClusterRecords() error {
	for _, name := range []string{epochFile, promiseFile, depotSetFile} {
		if err := os.Remove(d.resolvePath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ensureJoinKey stores the node's key before the token is used, so that a join that fails afterwards can be repeated.
func (d Directory) ensureJoinKey() (crypto.Signer, error) {
	if encoded, err := os.ReadFile(d.resolvePath(joinKeyFile)); !errors.Is(err, os.ErrNotExist) {
		stored, parseErr := x509.ParsePKCS8PrivateKey(encoded)
		if key, isSigner := stored.(crypto.Signer); isSigner {
			return key, nil
		}
		return nil, fmt.Errorf("read %s: %w", d.resolvePath(joinKeyFile), cmp.Or(err, parseErr, errors.ErrUnsupported))
	}
	key, err := identity.GenerateKey()
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, d.writeSecret(joinKeyFile, encoded)
}

// prepareDirectories finds local mistakes before a token is used up or a cluster is created.
func (d Directory) prepareDirectories(config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if _, err := d.LoadConfig(); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s already holds a node", d)
	}
	listener, err := listenOn(config.getListenAddress())
	if err != nil {
		return err
	}
	dataDirectory := d.resolveDataDirectory(config)
	if err := errors.Join(listener.Close(), os.MkdirAll(string(d), 0o700), os.MkdirAll(dataDirectory, 0o700)); err != nil {
		return err
	}
	lock, err := d.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	// A depot may join again with its data. A catalog belongs to the manager that wrote it.
	if entries, _ := os.ReadDir(dataDirectory); config.Role == identity.RoleManager && slices.ContainsFunc(entries, isData) {
		return fmt.Errorf("the data directory %s of a new manager must be empty", dataDirectory)
	}
	return nil
}

func isData(entry os.DirEntry) bool { return entry.Name() != "lost+found" }

const maxReplicas = 16

// Settings are fixed when a cluster is created.
type Settings catalog.Settings

// DefaultSettings suit depots whose maximum lease is one hour or more.
var DefaultSettings = DeriveSettings(time.Hour)

// DeriveSettings returns the default settings, scaled down if shortestMaxLease is under one hour.
func DeriveSettings(shortestMaxLease time.Duration) Settings {
	lease := min(shortestMaxLease, time.Hour)
	return Settings{DefaultReplicas: catalog.DefaultSettings.DefaultReplicas, MinLease: (lease / 3).Truncate(100 * time.Millisecond), RepairWindow: 4 * lease}
}

// Validate checks the range of each setting.
func (s Settings) Validate() error {
	switch {
	case s.DefaultReplicas < 1 || s.DefaultReplicas > maxReplicas:
		return fmt.Errorf("replica count is %d, expected 1 to %d", s.DefaultReplicas, maxReplicas)
	case s.MinLease < 100*time.Millisecond:
		return fmt.Errorf("minimum lease is %v, expected at least 100ms", s.MinLease)
	case s.RepairWindow < time.Second:
		return fmt.Errorf("repair window is %v, expected at least 1s", s.RepairWindow)
	default:
		return nil
	}
}
