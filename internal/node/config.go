// Package node sets up and runs a depot or manager process.
//
// A node directory holds the node's configuration and credentials. The data
// directory is separate, so a node keeps its identity when its data is lost.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// The files of a node directory.
const (
	configFile      = "node.json"
	credentialsFile = "credentials.pem"
	lockFile        = "node.pid"
	joinKeyFile     = "join.key"      // until a join is complete
	retirementFile  = "retiring"      // depots only; empty
	authorityFile   = "authority.pem" // managers only
	membershipFile  = "membership"    // managers only
	processFile     = "process.json"  // managers only
	adminConfigFile = "admin.json"    // managers only, after a restore or recovery
	peersFile       = "peers.json"    // depots only
	promiseFile     = "promise.json"  // depots only
	epochFile       = "epoch.json"    // depots only
	depotSetFile    = "depots.json"   // depots only
)

const (
	formatVersion = 1
	// DefaultMaxLease is a depot's maximum lease unless its owner sets one.
	DefaultMaxLease = units.Duration(72 * time.Hour)
	// DefaultDataDirectory is relative to the node directory.
	DefaultDataDirectory = "data"
	shortestMaxLease     = units.Duration(time.Second)
	// Below minDepotRate, in bytes per second, the concurrent requests of a few readers would time out.
	minDepotRate = 1e6
)

// Directory is the path of a node directory.
type Directory string

// Config is the content of node.json. An operator may edit it while the node is stopped.
type Config struct {
	Version int           `json:"version"`
	Role    identity.Role `json:"role"`
	// Address is the host:port at which other sites reach the node.
	Address string `json:"address"`
	// ListenAddress, if set, is bound instead of Address.
	ListenAddress string `json:"listen_address,omitempty"`
	// SourceAddress, if set, is the local address that connections are made from.
	SourceAddress netip.Addr `json:"source_address,omitzero"`
	// DataDirectory is absolute, or relative to the node directory.
	DataDirectory string `json:"data_dir,omitempty"`
	// Capacity and MaxLease are set for depots only.
	Capacity units.Size     `json:"capacity,omitempty"`
	MaxLease units.Duration `json:"max_lease,omitempty"`
	// MaxRate, if positive, limits a depot's bytes of data per second in each direction.
	MaxRate units.Size `json:"bwlimit,omitempty"`
}

// Validate checks the settings that a person chooses.
func (c Config) Validate() error {
	if _, err := identity.ParseHost(c.Address); err != nil {
		return err
	}
	switch {
	case !c.Role.IsNode():
		return fmt.Errorf("role is %q, expected depot or manager", c.Role)
	case c.MaxRate != 0 && c.MaxRate < minDepotRate:
		return fmt.Errorf("bwlimit is %d bytes per second, expected at least 1MB, or 0 for no limit", c.MaxRate)
	case c.Role == identity.RoleDepot:
		return ValidateDepotLimits(c.Capacity, c.MaxLease)
	default:
		return nil
	}
}

// ValidateDepotLimits checks a depot's capacity and maximum lease.
func ValidateDepotLimits(capacity units.Size, maxLease units.Duration) error {
	switch {
	case capacity <= 0:
		return errors.New("a depot's capacity must be positive")
	case maxLease < shortestMaxLease:
		return fmt.Errorf("maximum lease is %v, expected at least %v", maxLease, shortestMaxLease)
	default:
		return nil
	}
}

// getListenAddress selects all interfaces for a host name, which often resolves to a loopback address on the host itself.
func (c Config) getListenAddress() string {
	if host, port, _ := net.SplitHostPort(c.Address); net.ParseIP(host) == nil && host != "localhost" {
		return cmp.Or(c.ListenAddress, ":"+port)
	}
	return cmp.Or(c.ListenAddress, c.Address)
}

// LoadConfig reads node.json. The error matches [os.ErrNotExist] if the node has not joined a cluster.
func (d Directory) LoadConfig() (Config, error) {
	var config Config
	if err := jsonfile.ReadVersioned(d.resolvePath(configFile), formatVersion, &config); err != nil {
		return Config{}, err
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", d.resolvePath(configFile), err)
	}
	return config, nil
}

// SaveConfig replaces node.json, and makes every file of the node directory durable.
func (d Directory) SaveConfig(config Config) error {
	config.Version = formatVersion
	return d.saveRecord(configFile, config)
}

// loadRecord leaves record unchanged if the file is absent.
func (d Directory) loadRecord(fileName string, record any) error {
	if err := jsonfile.ReadVersioned(d.resolvePath(fileName), formatVersion, record); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d Directory) saveRecord(fileName string, record any) error {
	return errors.Join(jsonfile.Write(d.resolvePath(fileName), record), platform.SyncDirectory(string(d)))
}

// CredentialsPath returns the path of the node's key and certificates.
func (d Directory) CredentialsPath() string { return d.resolvePath(credentialsFile) }

func (d Directory) resolveDataDirectory(config Config) string {
	return d.resolvePath(cmp.Or(config.DataDirectory, DefaultDataDirectory))
}

func (d Directory) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(d), path)
}

func (d Directory) writeSecret(name string, data []byte) error {
	return atomicfile.WritePrivate(d.resolvePath(name), data)
}

const configRetryInterval = 10 * time.Second

// MayRunUnsaved reports whether a node may run with config although saveErr kept that from replacing stored.
// A lower capacity is how a lender empties a full disk. Nothing but limits may differ, since a restart would undo the change.
func MayRunUnsaved(stored, config Config, saveErr error) bool {
	stored.Capacity, stored.MaxLease, stored.MaxRate = config.Capacity, config.MaxLease, config.MaxRate
	return stored == config && (errors.Is(saveErr, syscall.ENOSPC) || errors.Is(saveErr, syscall.EDQUOT))
}

// RetrySaveConfig calls SaveConfig until it succeeds or ctx ends.
func (d Directory) RetrySaveConfig(ctx context.Context, config Config, logger *slog.Logger) {
	logger.Warn("the disk is full, so the changed flags are stored only once it has space", "file", d.resolvePath(configFile))
	for wait.Sleep(ctx, configRetryInterval) == nil {
		if d.SaveConfig(config) == nil {
			return
		}
	}
}

// CheckFileOwner fails if this process is root and would leave private files that the node's own account cannot open.
// It examines a new file, because some file systems give root's files another owner.
func (d Directory) CheckFileOwner() error {
	var config, created unix.Stat_t
	if err := unix.Stat(d.resolvePath(configFile), &config); err != nil || os.Geteuid() != 0 || config.Uid == 0 {
		return err
	}
	file, err := os.CreateTemp(string(d), ".owner-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := unix.Fstat(int(file.Fd()), &created); err != nil || created.Uid == config.Uid {
		return err
	}
	return fmt.Errorf(`%s belongs to user ID %d, who could not open the files that root writes; run this command with "sudo -u '#%[2]d'", `+
		`or first give the directory to the account that will run the node, with "chown -R"`, d.resolvePath(configFile), config.Uid)
}
