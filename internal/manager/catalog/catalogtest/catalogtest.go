// Package catalogtest runs a catalog in memory for tests.
package catalogtest

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Log is a [catalog.Log] without replication. It applies each command at once.
type Log struct {
	// BeforeNextProposal, if set, is called once, before a command is applied.
	BeforeNextProposal atomic.Pointer[func()]

	// SiteCount is the result of LiveSites.
	SiteCount int

	// CommandFormat, if set, replaces the format of each command, as if an earlier release had proposed it.
	CommandFormat uint32

	mutex sync.Mutex
	store *catalog.Store
}

// Propose applies the command as the next entry.
func (l *Log) Propose(_ context.Context, command []byte) (consensus.Result, error) {
	if hook := l.BeforeNextProposal.Swap(nil); hook != nil {
		(*hook)()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.CommandFormat != 0 {
		decoded := &pb.Command{}
		err := proto.Unmarshal(command, decoded)
		if decoded.Format = l.CommandFormat; err == nil {
			command, err = proto.Marshal(decoded)
		}
		if err != nil {
			return consensus.Result{}, err
		}
	}
	index := l.store.AppliedIndex() + 1
	results, err := l.store.Apply([]consensus.Entry{{Index: index, Command: command}})
	if err != nil {
		return consensus.Result{}, err
	}
	return consensus.Result{Index: index, Value: results[0]}, nil
}

// ReadBarrier returns at once.
func (*Log) ReadBarrier(context.Context) error { return nil }

// WaitDurable returns at once.
func (*Log) WaitDurable(context.Context, uint64, int) error { return nil }

// LiveSites returns l.SiteCount.
func (l *Log) LiveSites() int { return l.SiteCount }

// Members returns no members.
func (*Log) Members() []consensus.Member { return nil }

// IsLeader returns true.
func (*Log) IsLeader() bool { return true }

// Fixture is a catalog that lasts for one test.
type Fixture struct {
	*catalog.Catalog
	Store *catalog.Store
	Log   *Log
	t     testing.TB
}

// New returns an empty catalog in memory, with the default settings.
func New(t testing.TB) *Fixture {
	return Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()})
}

// Open returns a catalog on the store that config describes.
func Open(t testing.TB, config catalog.StoreConfig) *Fixture {
	store, err := catalog.OpenStore(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	log := &Log{SiteCount: math.MaxInt32, store: store}
	return &Fixture{Catalog: catalog.New(store, log), Store: store, Log: log, t: t}
}

// StartEpoch has the effect of a restore of the current state.
func (f *Fixture) StartEpoch() {
	_, err := f.Store.Apply([]consensus.Entry{{Index: consensus.GetEpochStart(f.Store.AppliedIndex()) + consensus.EpochLength + 1}})
	require.NoError(f.t, err)
}
