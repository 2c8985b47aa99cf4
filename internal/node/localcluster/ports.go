package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// A stopped node must get its port back. Ports therefore lie below the kernel's
// ephemeral range, and clusters reserve them in blocks: a block's reservation
// is a symbolic link to its cluster's lock file, and lapses when that is deleted.
const (
	firstPort     = 10240
	portCount     = 16384 - firstPort // some hosts start their ephemeral range at 16384
	portBlockSize = 32

	// Each user has one registry, which the other users read.
	registryPrefix = "depotfs-ports-"
)

// PortAllocator assigns ports to the nodes of one cluster.
type PortAllocator struct {
	registry   string // the directory of reservations
	owner      string // the target of this cluster's reservations
	candidates []int  // the blocks that have not been tried
	reserved   []int  // the blocks that other clusters have reserved
	ports      []uint16
}

// NewPortAllocator returns an allocator whose reservations last as long as the path owner exists.
func NewPortAllocator(owner string) *PortAllocator {
	// Ports are machine-wide, so the registry must not follow $TMPDIR or $HOME.
	registry := filepath.Join("/tmp", registryPrefix+strconv.Itoa(os.Getuid()))
	_ = os.Mkdir(registry, 0o755) // without a registry, every block counts as reserved
	return &PortAllocator{registry: registry, owner: owner, candidates: rand.Perm(portCount / portBlockSize)}
}

// AllocateAddress returns a free host:port.
func (a *PortAllocator) AllocateAddress(host netip.Addr) (string, error) {
	if err := probeAddress(netip.AddrPortFrom(host, 0)); err != nil {
		return "", err
	}
	for {
		for len(a.ports) > 0 {
			address := netip.AddrPortFrom(host, a.ports[0])
			a.ports = a.ports[1:]
			if probeAddress(address) == nil {
				return address.String(), nil
			}
		}
		block, found := a.takeBlock()
		if !found {
			return "", fmt.Errorf("no free port on %s between %d and %d", host, firstPort, firstPort+portCount-1)
		}
		for offset := range portBlockSize {
			a.ports = append(a.ports, uint16(firstPort+block*portBlockSize+offset))
		}
	}
}

// takeBlock reserves a block. If none is left, it shares one with another cluster, which may be stopped.
func (a *PortAllocator) takeBlock() (block int, found bool) {
	for len(a.candidates) > 0 {
		block, a.candidates = a.candidates[0], a.candidates[1:]
		if a.reserveBlock(block) {
			return block, true
		}
		a.reserved = append(a.reserved, block)
	}
	if len(a.reserved) == 0 {
		return 0, false
	}
	block, a.reserved = a.reserved[0], a.reserved[1:]
	return block, true
}

func (a *PortAllocator) reserveBlock(block int) bool {
	lock := flock.New(filepath.Join(a.registry, "lock"))
	if lock.Lock() != nil {
		return false
	}
	defer lock.Close()
	link := filepath.Join(a.registry, strconv.Itoa(block))
	if isLiveReservation(link) || renameio.Symlink(a.owner, link) != nil {
		return false
	}
	// The lock does not exclude other users. Reading after writing lets at most one of them keep the block.
	links, _ := filepath.Glob(filepath.Join(filepath.Dir(a.registry), registryPrefix+"*", filepath.Base(link)))
	return !slices.ContainsFunc(links, func(other string) bool { return other != link && isLiveReservation(other) })
}

// isLiveReservation also counts a link whose target this user has no permission to see.
func isLiveReservation(link string) bool {
	_, err := os.Stat(link)
	return err == nil || errors.Is(err, os.ErrPermission)
}

func probeAddress(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	return listener.Close()
}
