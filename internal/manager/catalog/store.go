package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pacing"
	"github.com/suvela/depotfs/internal/manager/catalog/readlease"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// StoreConfig holds the parameters of a Store. Only Directory is required.
type StoreConfig struct {
	Directory  string
	FileSystem vfs.FS // nil selects the operating system's
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// ReadOnly opens an existing catalog without any write, so that a manager
	// whose disk is full can renew leases from it.
	ReadOnly bool
	// IgnoreDigest accepts the rows as they are, and computes their digest anew. It salvages a damaged last copy.
	IgnoreDigest bool
	// RequireConfirmedDigest refuses requests to the rows of an earlier release until [Store.ConfirmDigest] is called.
	RequireConfirmedDigest bool
	// OnCorruption is called by any goroutine that reads a damaged table. If it
	// returns, the read fails. If it is nil, the read panics.
	OnCorruption func(error)
	// OnReplicasAdded is called from Apply with the replicas that one command has listed, before
	// any view shows them. It must not block. confirmation is the command's, and may be nil.
	OnReplicasAdded func(depots *replication.DepotTable, replicas []replication.Replica, confirmation *pb.Confirmation)
	// OnReplicasLoaded is called instead when the store is opened or restored,
	// with the last revision that listed a replica on the depot.
	OnReplicasLoaded func(depot replication.Depot, lastAdded core.Revision)
	// OnRevisionReached is called before a view at revision is published. It must not block.
	OnRevisionReached func(revision core.Revision)
	// OnOwnCommand is called from Apply for each command that was proposed through this Store since it was
	// opened, and takes effect. So one manager reports a command, and no replay or retry does. It must not block.
	OnOwnCommand func(AppliedCommand)
}

// Store is one manager's copy of the catalog.
type Store struct {
	config  StoreConfig
	options *pebble.Options
	db      *pebble.DB
	metrics *storeMetrics

	proposerID uint64 // as in [pb.Command]

	readLeases readlease.Table
	pacer      pacing.Pacer

	// Only Apply, Restore and a verification use these, and they never run concurrently.
	verification *verification
	state        *reader // without rows
	changeLog    changelog.Log

	// mutex guards the fields below. It is never held during I/O, so a stalled write
	// cannot delay a reader such as lease renewal.
	mutex       sync.Mutex
	latest      *View
	checkpoints []*pb.CatalogCheckpoint
}

var _ consensus.StateMachine = (*Store)(nil)

// OpenStore opens the catalog in config.Directory, or creates an empty one.
func OpenStore(config StoreConfig) (*Store, error) {
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	options := newPebbleOptions(config)
	db, err := failstop.OpenDatabase(config.Directory, options)
	if err != nil {
		return nil, fmt.Errorf("open catalog in %s: %w", config.Directory, err)
	}
	store := &Store{config: config, options: options, db: db, proposerID: rand.Uint64()}
	if err := store.reloadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("load catalog in %s: %w", config.Directory, err), db.Close())
	}
	store.metrics = newStoreMetrics(store)
	return store, nil
}

// Close closes the database. Every view must be closed first.
func (s *Store) Close() error {
	s.stopVerification()
	s.latest.Close()
	return s.db.Close()
}

// OpenView returns the latest applied state, without blocking. The caller must close it.
func (s *Store) OpenView() *View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.references.Add(1)
	return s.latest
}

// AppliedIndex implements [consensus.StateMachine].
func (s *Store) AppliedIndex() uint64 {
	view := s.OpenView()
	defer view.Close()
	return uint64(view.Revision())
}

// Apply implements [consensus.StateMachine]. Each result is a *pb.CommandResult.
func (s *Store) Apply(entries []consensus.Entry) ([]any, error) {
	if err := s.verification.waitForResult(context.Background()); err != nil {
		return nil, err
	}
	defer prometheus.NewTimer(s.metrics.applyDuration).ObserveDuration()
	results := make([]any, len(entries))
	for index, entry := range entries {
		err := recoverPanic(func() (err error) {
			results[index], err = s.applyEntry(entry)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%w %d: %w", failstop.ErrUnappliedEntry, entry.Index, err)
		}
	}
	s.publishView()
	return results, nil
}

// Sync implements [consensus.StateMachine].
func (s *Store) Sync() error { return rowstore.WrapError(s.db.LogData(nil, pebble.Sync)) }

// reloadState reads the in-memory state from the database and publishes it.
func (s *Store) reloadState() error {
	loader := new(reader).withRows(s.db)
	loadErr := loader.loadState()
	if s.config.IgnoreDigest {
		loader.Digest = nil
	}
	residentErr := loader.VerifyTables(residentTables)
	// A read-only store is the last resort for renewal, so it opens with the rows that remain.
	if loadErr != nil || (residentErr != nil && !s.config.ReadOnly) {
		return cmp.Or(residentErr, loadErr)
	}
	s.verification = &verification{residentErr: residentErr, done: make(chan struct{})}
	s.state, s.changeLog = loader.withRows(nil), changelog.NewLog(loader.Revision())
	if err := s.loadReadLeases(loader); err != nil {
		return err
	}
	if s.state.Format == 1 && !s.config.ReadOnly {
		if err := s.runMigrationStep((*transaction).beginMigration); err != nil {
			return err
		}
	}
	if s.config.OnReplicasLoaded != nil {
		for _, depot := range s.state.Depots().List() {
			s.config.OnReplicasLoaded(depot, s.state.GetDepotUsage(depot.Number).LastAdded)
		}
	}
	s.publishView()
	s.startVerification()
	return nil
}

func (s *Store) publishView() {
	if s.config.OnRevisionReached != nil {
		s.config.OnRevisionReached(s.state.Revision())
	}
	view := &View{
		reader:    s.state.withRows(s.db.NewSnapshot()),
		changeLog: s.changeLog, verification: s.verification, outdated: make(chan struct{}),
	}
	view.references.Store(1)
	s.mutex.Lock()
	previous := s.latest
	s.latest = view
	s.mutex.Unlock()
	if previous != nil {
		close(previous.outdated)
		previous.Close()
	}
}
