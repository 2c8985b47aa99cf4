package audit

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

func TestFollowerKeepsTheShardsOfADepotOutage(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	depots := directory.New(logger, &identity.Revocations{})
	auditor := New(Config{Resolver: &renewal.Resolver{Directory: depots}, Logger: logger})
	depot := catalog.Depot{Number: 1, Depot: exnode.Depot{ID: exnode.NewDepotID()}}
	depots.ReportUnreachable(depot.ID)

	for _, periodNumber := range []uint64{10, 11, 12} {
		auditor.scheduleDepot(t.Context(), &sync.WaitGroup{}, depot, cycle{periodNumber: periodNumber, shardCount: 8}, false, false)
	}

	require.EqualValues(t, 10, auditor.getTasks(depot.Number).firstPeriod.Load())
}
