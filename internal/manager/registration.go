package manager

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/depotquorum"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// registrationDelay batches the depots that start together into one command.
	registrationDelay = 50 * time.Millisecond
	// registrationRetryInterval covers a failed proposal and a catalog that was replaced.
	registrationRetryInterval = 2 * time.Second
)

// runDepotRegistration copies new and changed depots from the directory to the
// catalog until ctx ends. Every manager does, since a depot may reach only some.
// The leader also has the catalog forget the depots that are gone.
func (m *manager) runDepotRegistration(ctx context.Context) {
	var goneDepots []uint32
	for startedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-m.resolver.Directory.Arrivals():
			time.Sleep(registrationDelay)
		case <-time.After(registrationRetryInterval):
			goneDepots = m.forgetDepots(ctx, goneDepots, startedAt)
		}
		view := m.catalog.OpenLocalView()
		records, nonemptyIDs := listUnregisteredDepots(m.resolver.Directory.ListOnline(), view.Depots())
		view.Close()
		if len(records) == 0 {
			continue
		}
		command := &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: &pb.RegisterDepotsCommand{Depots: records, NonemptyDepotIds: nonemptyIDs}}}
		if _, err := m.catalog.Propose(ctx, command); err != nil && ctx.Err() == nil {
			slog.Warn("registering depots failed", "depot_count", len(records), "error", err)
		}
	}
}

func (m *manager) newAnnouncer(config Config) directory.Announcer {
	return directory.Announcer{
		Directory: m.resolver.Directory, Client: config.Dialer.NewClient(identity.RoleDepot), ListManagers: m.listManagerAddresses,
		ListDepots: func() (depots []exnode.Depot) {
			for _, depot := range m.prober.ListDepots() {
				depots = append(depots, depot.Depot)
			}
			return depots
		},
	}
}

func listUnregisteredDepots(entries []directory.Entry, table *catalog.DepotTable) (records []*pb.DepotRecord, nonemptyIDs [][]byte) {
	for _, entry := range entries {
		registered, _ := table.GetByID(entry.ID)
		if registered.Forgotten || registered.Depot != entry.Depot || registered.MaxLease != entry.MaxLease || registered.NodeName != entry.NodeName {
			records = append(records, catalog.Depot{Depot: entry.Depot, MaxLease: entry.MaxLease, NodeName: entry.NodeName}.EncodeRecord())
			if entry.AllocationCount > 0 {
				nonemptyIDs = append(nonemptyIDs, entry.ID[:])
			}
		}
	}
	return records, nonemptyIDs
}

// newAbsenceCommand returns the changes of [catalog.Depot.Absent] that are due.
func (m *manager) newAbsenceCommand(view *catalog.View, startedAt time.Time) *pb.ForgetDepotsCommand {
	command := &pb.ForgetDepotsCommand{}
	// A depot must stop counting before the next repair window's failures, but only on heartbeats that others have sent since.
	heardAfter := time.Now().Add(-max(view.Settings().RepairWindow/2, 2*depotquorum.GetSilenceLimit(m.quorum.GetSet())))
	// A drained depot must stop counting before it is switched off, but its heartbeats may be needed while others are silent.
	areOthersOnline := !slices.ContainsFunc(view.Depots().List(), func(depot catalog.Depot) bool {
		return !depot.Absent && !depot.Draining && m.resolver.Directory.Get(depot.ID).IsOffline()
	})
	for _, depot := range view.Depots().List() {
		switch isHeard := m.quorum.HasHeard(depot, heardAfter); {
		case depot.Draining && view.GetDepotUsage(depot.Number).Replicas == 0:
			if !depot.Absent && areOthersOnline {
				command.AbsentDepotNumbers = append(command.AbsentDepotNumbers, uint32(depot.Number))
			}
		case isHeard && depot.Absent:
			command.ReturnedDepotNumbers = append(command.ReturnedDepotNumbers, uint32(depot.Number))
		case !isHeard && !depot.Absent && startedAt.Before(heardAfter) && m.resolver.Directory.Get(depot.ID).IsOffline():
			command.AbsentDepotNumbers = append(command.AbsentDepotNumbers, uint32(depot.Number))
		}
	}
	return command
}

// forgetDepots forgets the depots that are gone now and were in previous, and returns those that are gone now.
// The delay lets the command that drains a depot see that it has finished. It also updates which depots are absent.
func (m *manager) forgetDepots(ctx context.Context, previous []uint32, startedAt time.Time) (gone []uint32) {
	view := m.catalog.OpenLocalView()
	isHeld, err := view.IsHeld()
	command, isNodeOnline := m.newAbsenceCommand(view, startedAt), map[string]bool{} // a node with a new disk has a new depot ID
	for _, entry := range m.resolver.Directory.ListOnline() {
		isNodeOnline[entry.NodeName] = true
	}
	for _, depot := range view.Depots().List() {
		entry := m.resolver.Directory.Get(depot.ID)
		hasExpired := time.Since(entry.OfflineSince) > max(depot.MaxLease, view.Settings().RepairWindow)
		// A held catalog may need what such a depot holds, although it lists none of it.
		isGone := entry.IsOffline() && (depot.Draining || hasExpired || isNodeOnline[depot.NodeName]) && !isHeld && err == nil
		if (isGone || m.resolver.Directory.IsRevoked(depot.NodeName)) && view.GetDepotUsage(depot.Number).Replicas == 0 {
			gone = append(gone, uint32(depot.Number))
			if slices.Contains(previous, uint32(depot.Number)) {
				command.DepotNumbers = append(command.DepotNumbers, uint32(depot.Number))
			}
		}
	}
	view.Close()
	if proto.Size(command) > 0 && m.catalog.IsLeader() && m.quorum.Check(time.Now()) == nil {
		if _, err := m.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_ForgetDepots{ForgetDepots: command}}); err != nil && ctx.Err() == nil {
			slog.Warn("forgetting depots failed", "depot_count", len(command.GetDepotNumbers()), "error", err)
		}
	}
	return gone
}
