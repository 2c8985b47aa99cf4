package renewal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	testMaxLease = time.Minute
	// requestLatency is the duration of a simulated request to a depot.
	requestLatency = 80 * time.Millisecond
)

var testSettings = catalog.Settings{DefaultReplicas: 1, MinLease: testMaxLease / 3, RepairWindow: 4 * testMaxLease}

// simulation runs real renewers, gossip and catalog copies against simulated
// depots. It must be used inside a synctest bubble.
type simulation struct {
	t           *testing.T
	depots      []*simulatedDepot
	managers    []*simulatedManager
	token       *pb.UploadToken
	revocations identity.Revocations // a depot's node name is its address
	// noQuorum makes the proposals of the renewers block.
	noQuorum atomic.Bool
	// hasRefreshAll is off by default. The simulated catalog has no clock and so looks
	// stalled, and RefreshAll would then hide the faults of the sweeps.
	hasRefreshAll atomic.Bool

	logMutex     sync.Mutex
	commandCount int
}

type simulatedDepot struct {
	exnode.Depot
	secret exnode.DepotSecret

	mutex        sync.Mutex
	deadlines    map[exnode.ManageKey]time.Time
	leastLease   time.Duration // that any allocation had left when it was refreshed
	refreshTimes []time.Time
	renewalCount int
	// fault, if set, runs before each request and may fail it.
	fault func(ctx context.Context, keys []exnode.ManageKey) error
}

type simulatedManager struct {
	name     string
	fixture  *catalogtest.Fixture
	resolver *Resolver
	renewer  *Renewer
	handler  http.Handler
	stop     func()
	// An isolated manager cannot poll or be polled. A lagging one applies no commands.
	isolated, lagging atomic.Bool
	tail              atomic.Pointer[[]consensus.Entry]
}

// startSimulation returns a running cluster with one replica on each depot.
func startSimulation(t *testing.T, managerCount, depotCount int) *simulation {
	s := &simulation{t: t}
	for index := range managerCount {
		s.managers = append(s.managers, s.newManager(fmt.Sprint("manager-", index)))
	}
	for index := range depotCount {
		depot := &simulatedDepot{secret: exnode.DepotSecret{byte(index)}, deadlines: map[exnode.ManageKey]time.Time{}, leastLease: testMaxLease}
		depot.Depot = exnode.Depot{ID: depot.secret.DepotID(), Site: exnode.Site(fmt.Sprint("site-", index)), Address: fmt.Sprint("depot:", index)}
		s.depots = append(s.depots, depot)
	}
	s.applyCommand(&pb.Command{Operation: &pb.Command_Configure{Configure: testSettings.Encode()}})
	s.registerDepots(testMaxLease)
	for _, manager := range s.managers {
		s.token = manager.fixture.MustOpenUpload(t.Context(), nil)
	}
	for _, depot := range s.depots {
		s.saveFile(s.managers[0], depot, 1)
	}
	for _, manager := range s.managers {
		manager.startLoops(t)
	}
	return s
}

func (s *simulation) registerDepots(maxLease time.Duration) {
	registration := &pb.RegisterDepotsCommand{}
	for _, depot := range s.depots {
		registration.Depots = append(registration.Depots, catalog.Depot{Depot: depot.Depot, MaxLease: maxLease, NodeName: depot.Address}.EncodeRecord())
	}
	s.applyCommand(&pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: registration}})
}

func (m *simulatedManager) startLoops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	m.isolated.Store(false)
	loops.Go(func() { m.renewer.Run(ctx) })
	loops.Go(func() { m.resolver.Gossip.Run(ctx) })
	m.stop = func() {
		m.isolated.Store(true)
		cancel()
		loops.Wait()
	}
	t.Cleanup(m.stop)
}

// restartManagers stops managers, calls whileDown, and starts them without their soft state.
func (s *simulation) restartManagers(managers []*simulatedManager, whileDown func()) {
	for _, manager := range managers {
		manager.stop()
	}
	whileDown()
	for _, manager := range managers {
		resolver := manager.resolver
		resolver.Leases.ObserveRevision(math.MaxUint64) // a change of epoch empties the table
		resolver.Leases.ObserveRevision(0)
		resolver.Directory, resolver.Gossip = directory.New(slog.New(slog.DiscardHandler), &s.revocations), NewGossip(resolver.Gossip.config)
		manager.renewer = New(manager.renewer.config)
		manager.startLoops(s.t)
	}
}

func (s *simulation) newManager(name string) *simulatedManager {
	logger, leases := slog.New(slog.DiscardHandler), lease.NewTable()
	manager := &simulatedManager{name: name}
	manager.tail.Store(new([]consensus.Entry))
	manager.fixture = catalogtest.Open(s.t, AttachLeaseTable(leases, catalog.StoreConfig{Directory: name, FileSystem: vfs.NewMem()}))
	_, manager.handler = pbconnect.NewLeaseServiceHandler(NewLeaseService(leases))
	replicated := catalog.New(manager.fixture.Store, replicatedLog{manager.fixture.Log, s})
	listPeers := func() (peers []consensus.Member) {
		for _, peer := range s.managers {
			if peer != manager {
				peers = append(peers, consensus.Member{Name: peer.name, Address: peer.name})
			}
		}
		return peers
	}
	manager.resolver = &Resolver{Directory: directory.New(logger, &s.revocations), Leases: leases, Depots: s, Gossip: NewGossip(GossipConfig{
		Leases: leases, Catalog: replicated, ListPeers: listPeers, Client: &http.Client{Transport: peerTransport{s, manager}}, Logger: logger,
	})}
	manager.renewer = New(Config{
		Name: name, ListPeers: listPeers, Catalog: replicated, Resolver: manager.resolver, Depots: s, Logger: logger,
		SweepsPath:  filepath.Join(s.t.TempDir(), "sweeps.json"),
		ReadLogTail: func(uint64) ([]consensus.Entry, error) { return *manager.tail.Load(), nil },
	})
	return manager
}

// replicatedLog applies each command on every manager that is not lagging.
type replicatedLog struct {
	catalog.Log
	simulation *simulation
}

func (l replicatedLog) Propose(ctx context.Context, command []byte) (consensus.Result, error) {
	for l.simulation.noQuorum.Load() {
		time.Sleep(time.Second)
		if ctx.Err() != nil {
			return consensus.Result{}, ctx.Err()
		}
	}
	return l.simulation.replicateCommand(command)
}

func (s *simulation) replicateCommand(command []byte) (result consensus.Result, err error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	for _, manager := range s.managers {
		if !manager.lagging.Load() && err == nil {
			result, err = manager.fixture.Log.Propose(s.t.Context(), command)
		}
	}
	return result, err
}

func (s *simulation) encodeCommand(command *pb.Command) []byte {
	s.commandCount++
	command.RequestId, command.Format = fmt.Append(nil, s.commandCount), catalog.FormatVersion
	encoded, err := proto.Marshal(command)
	require.NoError(s.t, err)
	return encoded
}

func (s *simulation) applyCommand(command *pb.Command) {
	result, err := s.replicateCommand(s.encodeCommand(command))
	require.NoError(s.t, err)
	require.Empty(s.t, result.Value.(*pb.CommandResult).GetErrorMessage())
}

type peerTransport struct {
	simulation *simulation
	source     *simulatedManager
}

func (p peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	managers := p.simulation.managers
	target := managers[slices.IndexFunc(managers, func(manager *simulatedManager) bool { return manager.name == request.URL.Host })]
	if p.source.isolated.Load() || target.isolated.Load() {
		return nil, errors.Join(errors.New("no route to host"), request.Body.Close())
	}
	recorder := httptest.NewRecorder()
	target.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// storeFile creates the allocations of a file on depot, and returns the command that lists them.
func (s *simulation) storeFile(depot *simulatedDepot, extentCount int) *pb.Command {
	path := fmt.Sprint("/file-", s.commandCount)
	update := &pb.FileUpdate{Path: []byte(path), Commit: catalogtest.NewCommit(int64(extentCount) * catalogtest.ExtentLength)}
	depot.mutex.Lock()
	defer depot.mutex.Unlock()
	for index := range extentCount {
		extent := catalogtest.NewExtent(index, uint32(slices.Index(s.depots, depot)+1))
		key := exnode.KeySeed(extent.GetReplicas()[0].GetKeySeed()).DeriveManageKey(s.token.GetGeneration(), path, extent.GetOffset())
		depot.deadlines[key] = time.Now().Add(testMaxLease)
		update.Extents = append(update.Extents, extent)
	}
	return s.managers[0].fixture.NewSaveCommand(s.t.Context(), s.token, update)
}

// saveFile stores and commits a file. A nil confirmer stands for a manager whose clock no other knows.
func (s *simulation) saveFile(confirmer *simulatedManager, depot *simulatedDepot, extentCount int) {
	s.applyCommand(s.confirmFile(confirmer, depot, extentCount))
}

// confirmFile returns the command of saveFile.
func (s *simulation) confirmFile(confirmer *simulatedManager, depot *simulatedDepot, extentCount int) *pb.Command {
	command := s.storeFile(depot, extentCount)
	if confirmer != nil {
		lease := confirmer.resolver.EncodeLease(catalog.DepotNumber(slices.Index(s.depots, depot)+1), time.Now().Add(testMaxLease))
		confirmation := command.GetSaveFiles().GetConfirmation()
		confirmation.Depots, confirmation.Clock = lease.GetDepots(), lease.GetClock()
	}
	return command
}

// deliverRequest returns the depot that a request reaches, after its latency and the depot's fault.
func (s *simulation) deliverRequest(ctx context.Context, target exnode.Depot, keys []exnode.ManageKey) (*simulatedDepot, error) {
	depot := s.depots[slices.IndexFunc(s.depots, func(depot *simulatedDepot) bool { return depot.ID == target.ID })]
	time.Sleep(requestLatency)
	depot.mutex.Lock()
	fault := depot.fault
	depot.mutex.Unlock()
	if fault != nil {
		if err := fault(ctx, keys); err != nil {
			return nil, errors.Join(depotclient.ErrUnreachable, err)
		}
	}
	return depot, nil
}

// Probe implements Prober.
func (s *simulation) Probe(ctx context.Context, target exnode.Depot, keys []exnode.ReadKey) ([]depotclient.Allocation, error) {
	depot, err := s.deliverRequest(ctx, target, nil)
	if err != nil {
		return nil, err
	}
	allocations := make([]depotclient.Allocation, len(keys))
	for index, key := range keys {
		if allocations[index].Deadline = depot.getDeadline(key.AllocationID()); !allocations[index].Deadline.After(time.Now()) {
			allocations[index] = depotclient.Allocation{Err: depotclient.ErrAbsent}
		}
	}
	return allocations, nil
}

// FindExpired implements Prober.
func (s *simulation) FindExpired(ctx context.Context, target exnode.Depot, ids []exnode.AllocationID) ([]bool, error) {
	depot, err := s.deliverRequest(ctx, target, nil)
	if err != nil {
		return nil, err
	}
	expired := make([]bool, len(ids))
	for index, id := range ids {
		deadline := depot.getDeadline(id)
		expired[index] = !deadline.IsZero() && !deadline.After(time.Now())
	}
	return expired, nil
}

// getDeadline returns the zero time for an allocation of which the depot has no record.
func (d *simulatedDepot) getDeadline(id exnode.AllocationID) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, deadline := range d.deadlines {
		if key.AllocationID() == id {
			return deadline
		}
	}
	return time.Time{}
}

// Refresh implements Refresher.
func (s *simulation) Refresh(ctx context.Context, target exnode.Depot, keys []exnode.ManageKey, _ time.Duration) (depotclient.RefreshResult, error) {
	result := depotclient.RefreshResult{Deadline: time.Now().Add(testMaxLease)}
	depot, err := s.deliverRequest(ctx, target, keys)
	if err != nil {
		return depotclient.RefreshResult{}, err
	}
	depot.mutex.Lock()
	defer depot.mutex.Unlock()
	now := time.Now()
	depot.refreshTimes, depot.renewalCount = append(depot.refreshTimes, now), depot.renewalCount+len(keys)
	for index, key := range keys {
		if deadline := depot.deadlines[key]; deadline.After(now) {
			depot.leastLease = min(depot.leastLease, deadline.Sub(now))
			depot.deadlines[key] = now.Add(testMaxLease)
		} else {
			result.Exceptions = append(result.Exceptions, depotclient.RefreshException{Index: index, Err: depotclient.ErrAbsent})
		}
	}
	return result, nil
}

// RefreshAll implements Refresher.
func (s *simulation) RefreshAll(ctx context.Context, target exnode.Depot, lease time.Duration) error {
	if !s.hasRefreshAll.Load() {
		return nil
	}
	depot, err := s.deliverRequest(ctx, target, nil)
	if err != nil {
		return err
	}
	depot.mutex.Lock()
	defer depot.mutex.Unlock()
	for key, deadline := range depot.deadlines {
		if remaining := time.Until(deadline); remaining > 0 {
			depot.deadlines[key] = time.Now().Add(max(remaining, lease))
		}
	}
	return nil
}

func (d *simulatedDepot) setFault(fault func(context.Context, []exnode.ManageKey) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fault = fault
}

func (d *simulatedDepot) deleteAllocations() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.deadlines)
}

// takeSnapshot returns a function that rolls the depot back to its present state.
func (d *simulatedDepot) takeSnapshot() (rollBack func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	deadlines := maps.Clone(d.deadlines)
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.deadlines = deadlines
	}
}

func listRefreshTimes(depots ...*simulatedDepot) (times []time.Time) {
	for _, depot := range depots {
		depot.mutex.Lock()
		times = append(times, depot.refreshTimes...)
		depot.mutex.Unlock()
	}
	return times
}

// requireLeaseMargin checks that no allocation on depots has ever had less than expected left.
func requireLeaseMargin(t *testing.T, expected time.Duration, depots ...*simulatedDepot) {
	t.Helper()
	for _, depot := range depots {
		depot.mutex.Lock()
		leastLease := depot.leastLease
		for _, deadline := range depot.deadlines {
			leastLease = min(leastLease, time.Until(deadline))
		}
		depot.mutex.Unlock()
		require.GreaterOrEqual(t, leastLease, expected, "depot at %s", depot.Site)
	}
}

// listReplicas resolves the replicas that the manager lists on the first depot.
func (m *simulatedManager) listReplicas(t *testing.T) (replicas []exnode.Replica) {
	view := m.fixture.GetView()
	for row, err := range view.ScanDepotIndex(1, catalog.IndexRow{}) {
		require.NoError(t, err)
		extent, _, err := view.GetExtent(row.ExtentID)
		require.NoError(t, err)
		replicas = append(replicas, m.resolver.FetchExtents(t.Context(), view, []catalog.Extent{extent})[0].Replicas...)
	}
	return replicas
}

func (m *simulatedManager) receiveHeartbeat(t *testing.T, depot *simulatedDepot, incarnation uint64) {
	service := directory.Service{Directory: m.resolver.Directory, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
	_, err := service.Heartbeat(transport.WithPeer(t.Context(), identity.Identity{Name: depot.Address}), &pb.HeartbeatRequest{
		DepotSecret: depot.secret[:], Address: depot.Address, Incarnation: incarnation, MaxLeaseNanos: int64(testMaxLease),
	})
	require.NoError(t, err)
}
