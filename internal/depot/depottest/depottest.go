// Package depottest runs real depots inside a test process, and injects faults into them.
package depottest

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// Options describe a depot. The defaults are site "site-01", 1 GiB and one hour.
type Options struct {
	Site     exnode.Site
	Capacity int64
	MaxLease time.Duration
	// HidesPaths makes the depot treat its paths to other depots as wide-area paths.
	HidesPaths bool
	FileSystem disk.FileSystem // defaults to disk.OS
}

// Depot is a running depot. It keeps its address until the test ends. Stop,
// Restart and Wipe must not run concurrently with its other methods.
type Depot struct {
	exnode.Depot
	Directory string
	// Revocations is the depot's list of revoked names.
	Revocations *identity.Revocations

	t       testing.TB
	config  depot.Config
	network *network
	client  *depotclient.Client
	server  *depot.Server
	stop    func() // nil while stopped

	failingReads atomic.Int64
}

// Start starts a depot on a loopback port, and stops it when the test ends.
func Start(t testing.TB, authority *identity.Authority, options Options) *Depot {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	d := &Depot{
		Depot:     exnode.Depot{Site: cmp.Or(options.Site, "site-01"), Address: listener.Addr().String()},
		Directory: t.TempDir(), Revocations: &identity.Revocations{}, t: t, network: newNetwork(listener),
	}
	name := "depot-" + exnode.NewDepotID().String()
	d.config = depot.Config{
		Directory:   d.Directory,
		Capacity:    cmp.Or(options.Capacity, 1<<30),
		MaxLease:    cmp.Or(options.MaxLease, time.Hour),
		Dialer:      transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleDepot, name, d.Site), HidesPaths: options.HidesPaths},
		Revocations: d.Revocations,
		Logger:      slog.New(slog.DiscardHandler),
		FileSystem:  readFaultFileSystem{cmp.Or(options.FileSystem, disk.OS), &d.failingReads},
	}
	d.client = depotclient.New(d.config.Dialer)
	t.Cleanup(func() {
		d.Stop()
		_ = listener.Close()
	})
	d.Restart()
	return d
}

// Stop breaks every connection, as a crash would, and closes the depot.
func (d *Depot) Stop() {
	if d.stop != nil {
		d.client.Close()
		d.stop()
		d.stop = nil
	}
}

// Restart stops the depot if it is running, and starts it on the same directory and address.
func (d *Depot) Restart() {
	d.t.Helper()
	d.Stop()
	server, err := depot.Open(d.config)
	require.NoError(d.t, err)
	d.server = server
	if id := server.GetStatus().ID; id != d.ID {
		d.ID = id
	}
	ctx, cancel := context.WithCancel(context.Background())
	listener := d.network.attachListener()
	served := make(chan struct{})
	go func() {
		defer close(served)
		_ = server.Serve(ctx, listener)
	}()
	d.stop = func() {
		_ = listener.Close()
		cancel()
		<-served
		server.Close()
	}
}

// ClosePort refuses new connections for the rest of the test. Established ones keep working.
func (d *Depot) ClosePort() { require.NoError(d.t, d.network.port.Close()) }

// Wipe restarts the depot on an empty directory, which changes d.ID.
func (d *Depot) Wipe() {
	d.t.Helper()
	d.Stop()
	require.NoError(d.t, os.RemoveAll(d.Directory))
	d.Restart()
}

// Pause makes the depot accept connections but neither read from nor write to them.
func (d *Depot) Pause() { d.network.setPaused(true) }

// Resume ends a Pause.
func (d *Depot) Resume() { d.network.setPaused(false) }

// GetStatus returns the depot's status without a request.
func (d *Depot) GetStatus() depot.Status { return d.server.GetStatus() }

// CountWireBytes returns the bytes that have crossed the connections that the depot accepted.
func (d *Depot) CountWireBytes() (receivedBytes, sentBytes int64) {
	return d.network.receivedBytes.Load(), d.network.sentBytes.Load()
}

// Corrupt inverts the first stored byte of an allocation.
func (d *Depot) Corrupt(key exnode.ReadKey) {
	d.t.Helper()
	d.CorruptAt(key, 0)
}

// CorruptAt inverts one stored byte of an allocation. The block hashes follow its last byte.
func (d *Depot) CorruptAt(key exnode.ReadKey, offset int64) {
	d.t.Helper()
	path, start, err := d.server.LocateAllocation(key.AllocationID())
	require.NoError(d.t, err)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(d.t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], start+offset)
	require.NoError(d.t, err)
	_, err = file.WriteAt([]byte{^value[0]}, start+offset)
	require.NoError(d.t, err)
}

// Store stores data under key with the longest lease, and returns its digest.
func (d *Depot) Store(key exnode.ManageKey, data []byte) exnode.Digest {
	d.t.Helper()
	results, err := d.client.Store(context.Background(), depotclient.StoreRequest{
		Target:       d.Depot,
		Items:        []depotclient.StoreItem{{Key: key.WriteKey(), Length: int64(len(data)), Body: bytes.NewReader(data)}},
		StallTimeout: time.Minute,
	})
	require.NoError(d.t, err)
	require.NoError(d.t, results[0].Err)
	return results[0].Digest
}

// GetSecret returns the secret with which a heartbeat proves the depot's ID.
func (d *Depot) GetSecret() exnode.DepotSecret { return d.server.GetSecret() }
