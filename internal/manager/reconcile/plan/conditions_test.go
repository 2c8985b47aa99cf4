package plan

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepeatedOutagesAddUpUnlessTheDepotIsMostlyOnline(t *testing.T) {
	for uptime, expected := range map[time.Duration]Condition{time.Second: ConditionFailed, time.Hour: ConditionAwaited} {
		synctest.Test(t, func(t *testing.T) {
			resolver := &renewal.Resolver{Directory: directory.New(slog.New(slog.DiscardHandler), &identity.Revocations{}), Leases: lease.NewTable()}
			service := directory.Service{Directory: resolver.Directory, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
			secret := exnode.NewDepotSecret()
			sendHeartbeat := func() {
				_, err := service.Heartbeat(t.Context(), &pb.HeartbeatRequest{DepotSecret: secret[:], Address: "depot:1", MaxLeaseNanos: 1})
				require.NoError(t, err)
			}
			for range 10 {
				sendHeartbeat()
				time.Sleep(uptime)
				sendHeartbeat()
				resolver.Directory.ReportUnreachable(secret.DepotID())
				time.Sleep(5 * time.Minute)
			}
			require.Equal(t, expected, ClassifyOfflineDepot(resolver.Directory.Get(secret.DepotID()), secret.DepotID(), catalogtest.New(t).GetView(), resolver))
		})
	}
}

func TestOutageStartsWhenAHeartbeatWasDue(t *testing.T) {
	heardAt := time.Now()
	for name, test := range map[string]struct {
		entry    directory.Entry
		expected time.Duration
	}{
		"a timeout":           {directory.Entry{LastHealthyAt: heardAt, OfflineSince: heardAt.Add(5 * time.Second)}, time.Second},
		"a later grant":       {directory.Entry{LastHealthyAt: heardAt, LastGrantAt: heardAt.Add(2 * time.Second), OfflineSince: heardAt.Add(5 * time.Second)}, 2 * time.Second},
		"a closed connection": {directory.Entry{LastHealthyAt: heardAt, OfflineSince: heardAt.Add(time.Millisecond)}, time.Millisecond},
		"no heartbeat":        {directory.Entry{OfflineSince: heardAt}, 0},
	} {
		require.Equal(t, test.expected, findOutageStart(test.entry, time.Second).Sub(heardAt), name)
	}
}

func TestOutageIsWaitedOutForPartOfTheWindowAndTheLease(t *testing.T) {
	settings := catalog.DefaultSettings
	require.Equal(t, ConditionAwaited, classifyOutage(29*time.Minute, 48*time.Hour, settings))
	require.Equal(t, ConditionFailed, classifyOutage(30*time.Minute, 48*time.Hour, settings))
	require.Equal(t, ConditionFailed, classifyOutage(20*time.Minute, 40*time.Minute, settings))
	require.Equal(t, ConditionAwaited, classifyOutage(9*time.Minute, -1, settings))
}
