package wan

import (
	"net/netip"
	"net/rpc"
	"os"
	"path/filepath"
	"time"
)

// DirectoryVariable names the environment variable with the directory of the control socket and the disks' images.
const DirectoryVariable = "WAN_DIRECTORY"

// The entries of that directory.
const (
	SocketName     = "control"
	DisksDirectory = "disks"
)

// Usage is what one resource has done since the start.
type Usage struct {
	Bytes    int64
	BusyTime time.Duration
	// WrittenBytes and SeekCount are set for a disk.
	WrittenBytes, SeekCount int64
}

// ScaleRequest gives the resources whose names match Pattern a multiple of their rates in the layout.
type ScaleRequest struct {
	Pattern string // as in [path.Match]
	Factor  float64
}

// Control is a connection to the emulator that started this process.
type Control struct{ *rpc.Client }

// Connect fails unless the process runs under bench/wan.
func Connect() (Control, error) {
	client, err := rpc.Dial("unix", filepath.Join(os.Getenv(DirectoryVariable), SocketName))
	return Control{client}, err
}

// ScaleResources applies a [ScaleRequest]. A link with the factor 0 drops every packet; a disk needs a positive factor.
func (c Control) ScaleResources(pattern string, factor float64) error {
	return c.Call("Resources.Scale", ScaleRequest{pattern, factor}, nil)
}

// ReadUsage returns the usage of every resource, by name.
func (c Control) ReadUsage() (usage map[string]Usage, err error) {
	err = c.Call("Resources.ReadUsage", 0, &usage)
	return usage, err
}

// GetImagePath returns the file whose reads and writes have the timing of a host's disk.
func GetImagePath(address netip.Addr) string {
	return filepath.Join(os.Getenv(DirectoryVariable), DisksDirectory, address.String())
}
