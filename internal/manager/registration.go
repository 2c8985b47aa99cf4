package manager

import (
	"context"
	"log/slog"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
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
func (m *manager) runDepotRegistration(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.resolver.Directory.Arrivals():
			time.Sleep(registrationDelay)
		case <-time.After(registrationRetryInterval):
		}
		view := m.catalog.OpenLocalView()
		records := listUnregisteredDepots(m.resolver.Directory.ListOnline(), view.Depots())
		view.Close()
		if len(records) == 0 {
			continue
		}
		command := &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: &pb.RegisterDepotsCommand{Depots: records}}}
		if _, err := m.catalog.Propose(ctx, command); err != nil && ctx.Err() == nil {
			slog.Warn("registering depots failed", "depot_count", len(records), "error", err)
		}
	}
}

func listUnregisteredDepots(entries []directory.Entry, table *catalog.DepotTable) []*pb.DepotRecord {
	var records []*pb.DepotRecord
	for _, entry := range entries {
		registered, _ := table.GetByID(entry.ID)
		if registered.Depot != entry.Depot || registered.MaxLease != entry.MaxLease || registered.NodeName != entry.NodeName {
			records = append(records, catalog.Depot{Depot: entry.Depot, MaxLease: entry.MaxLease, NodeName: entry.NodeName}.EncodeRecord())
		}
	}
	return records
}
