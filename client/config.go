package client

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	// ConfigVersion is the version of the configuration file format.
	ConfigVersion = 1
	// DefaultTimeout is the Timeout of a Config that sets none.
	DefaultTimeout = time.Minute
)

// Manager says where to reach one manager. Its fields are Address, a host:port, and Site.
type Manager = managerclient.Manager

// Config selects a cluster and an identity in it.
type Config struct {
	Version  int       `json:"version"`
	Managers []Manager `json:"managers"`
	// CredentialsFile is a PEM bundle. In a file, it is relative to that file's directory.
	CredentialsFile string `json:"credentials_file"`
	// Site is where the client runs. It defaults to the site in the certificate.
	Site exnode.Site `json:"site,omitempty"`
	// SourceAddress, if set, is the local address that connections are made from.
	SourceAddress netip.Addr `json:"source_address,omitzero"`
	// AutoUpdate lets the command line keep Managers and the certificate up to date.
	AutoUpdate bool `json:"auto_update,omitempty"`
	// OnNewManagers, if set, receives all the managers that a client knows, whenever it has learned of another.
	OnNewManagers func([]Manager) `json:"-"`
	// MaxStreams, if positive, limits the number of streams that one upload or download runs at
	// once. By default the number follows the path, from a few on a congested link to hundreds on a long, lossy one.
	MaxStreams int `json:"max_streams,omitempty"`
	// MaxRate, if positive, limits the bytes per second that all uploads together send, and those that all downloads receive.
	MaxRate int64 `json:"-"`
	// DiagnosesLimits lets a [SpeedReport] name links and disks. That costs a few probes a second, and requests to the depots in use.
	DiagnosesLimits bool `json:"-"`
	// Timeout limits how long an operation waits without progress.
	Timeout time.Duration `json:"-"`
	// CacheDirectory, if set, is where a client leaves hints about the network when it is closed, which save
	// the next one several round trips. Any number of processes may share it, and it may be deleted at any time.
	CacheDirectory string `json:"-"`
}

// LoadConfig reads a configuration file, as written by "depotfs login" or "depotfs cluster up".
func LoadConfig(path string) (Config, error) {
	var config Config
	if err := jsonfile.ReadVersioned(path, ConfigVersion, &config); err != nil {
		return Config{}, fmt.Errorf("client configuration: %w", err)
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("client configuration: %s: %w", path, err)
	}
	if !filepath.IsAbs(config.CredentialsFile) {
		config.CredentialsFile = locateCredentials(path, config.CredentialsFile)
	}
	return config, nil
}

// locateCredentials looks beside the file that configPath leads to, and then beside configPath, which may be a symlink.
func locateCredentials(configPath, relativePath string) string {
	besideLink := filepath.Join(filepath.Dir(configPath), relativePath)
	target, err := filepath.EvalSymlinks(configPath)
	if err != nil {
		return besideLink
	}
	besideTarget := filepath.Join(filepath.Dir(target), relativePath)
	if _, err := os.Stat(besideTarget); errors.Is(err, fs.ErrNotExist) {
		return besideLink
	}
	return besideTarget
}

// Save writes the configuration to a file, atomically.
func (c Config) Save(path string) error {
	c.Version = ConfigVersion
	return jsonfile.Write(path, c)
}

func (c Config) validate() error {
	switch {
	case c.CredentialsFile == "":
		return errors.New(`"credentials_file" is missing`)
	case c.MaxStreams < 0:
		return fmt.Errorf(`"max_streams" is %d, expected 0 or more`, c.MaxStreams)
	case len(c.Managers) == 0:
		return errors.New(`"managers" is empty`)
	}
	for _, manager := range c.Managers {
		if _, _, err := net.SplitHostPort(manager.Address); err != nil {
			return fmt.Errorf(`"managers": %w`, err)
		}
	}
	return nil
}
