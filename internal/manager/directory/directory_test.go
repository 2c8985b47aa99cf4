package directory

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var (
	testSecret = exnode.DepotSecret{1}
	testID     = testSecret.DepotID()
	testLogger = slog.New(slog.DiscardHandler)
)

func newService() *Service {
	return &Service{Directory: New(testLogger, &identity.Revocations{}), ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return time.Minute }}
}

func newRequest() *pb.HeartbeatRequest {
	return &pb.HeartbeatRequest{DepotSecret: testSecret[:], Address: "depot.example:7101", Incarnation: 1, CapacityBytes: 100, MaxLeaseNanos: int64(time.Hour)}
}

func sendHeartbeat(t *testing.T, service *Service, request *pb.HeartbeatRequest) *pb.HeartbeatResponse {
	t.Helper()
	response, err := service.Heartbeat(t.Context(), request)
	require.NoError(t, err)
	return response
}

func TestSilentDepotGoesOfflineUntilItsNextHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, neverHeard := newService(), exnode.NewDepotID()
		directory := service.Directory
		go directory.Run(t.Context())
		sendHeartbeat(t, service, newRequest())
		time.Sleep(3 * time.Second)
		require.True(t, directory.Get(testID).Online)
		require.Zero(t, directory.Get(neverHeard))

		time.Sleep(2 * time.Second)
		require.True(t, directory.Get(testID).IsOffline())
		require.True(t, directory.Get(neverHeard).IsOffline())
		require.Empty(t, directory.ListOnline())

		offlineSince := directory.Get(testID).OfflineSince
		directory.ReportUnreachable(testID)
		require.Equal(t, offlineSince, directory.Get(testID).OfflineSince)

		sendHeartbeat(t, service, newRequest())
		require.Len(t, directory.ListOnline(), 1)
	})
}

func TestFailedRequestKeepsTheOutageStartOfADepotThatWasNeverHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, startedAt := newService().Directory, time.Now()
		go directory.Run(t.Context())
		time.Sleep(time.Minute)
		require.Equal(t, startedAt, directory.Get(testID).OfflineSince)
		directory.ReportUnreachable(testID)
		require.Equal(t, startedAt, directory.Get(testID).OfflineSince)
	})
}

func TestPausedManagerKeepsDepotsOnline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService()
		sendHeartbeat(t, service, newRequest())
		time.Sleep(time.Hour)
		service.Directory.advanceTick()
		require.True(t, service.Directory.Get(testID).Online)
	})
}

func TestOnlyTheLatestConnectionClosingMarksADepotOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, request := newService(), newRequest()
		request.ClusterDigest = sendHeartbeat(t, service, request).GetCluster().GetDigest()
		var disconnects []context.CancelFunc
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			disconnects = append(disconnects, cancel)
			go func() { _, _ = service.Heartbeat(ctx, request) }()
			synctest.Wait()
		}
		for index, disconnect := range disconnects {
			disconnect()
			synctest.Wait()
			require.Equal(t, index == 1, service.Directory.Get(testID).IsOffline())
		}
	})
}

func TestHeartbeatAbandonedDuringAPartitionDoesNotMarkADepotOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, request := newService(), newRequest()
		go service.Directory.Run(t.Context())
		request.ClusterDigest = sendHeartbeat(t, service, request).GetCluster().GetDigest()
		time.Sleep(heartbeatTimeout)

		// When the partition heals, the request and the end of its connection arrive together.
		ctx, disconnect := context.WithCancel(t.Context())
		disconnect()
		_, _ = service.Heartbeat(ctx, request)
		require.True(t, service.Directory.Get(testID).Online)

		time.Sleep(5 * time.Second)
		require.True(t, service.Directory.Get(testID).IsOffline())
	})
}

func TestOvertakenHeartbeatDoesNotMarkADepotOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, earlier, later := newService(), newRequest(), newRequest()
		earlier.UptimeNanos, later.UptimeNanos = int64(time.Second), int64(time.Minute)
		earlier.ClusterDigest = sendHeartbeat(t, service, later).GetCluster().GetDigest()
		ctx, disconnect := context.WithCancel(t.Context())
		go func() { _, _ = service.Heartbeat(ctx, earlier) }()
		synctest.Wait()
		disconnect()
		synctest.Wait()
		require.True(t, service.Directory.Get(testID).Online)
	})
}

func TestManagersReleaseADepotsHeartbeatsTogetherOncePerInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		depot, now := exnode.DepotID{byte(random.Uint32())}, time.Unix(0, random.Int64())
		interval := minHeartbeatInterval + time.Duration(random.IntN(900))*intervalPerDepot
		replyDelay := computeReplyDelay(depot, interval, now)
		require.Positive(t, replyDelay)
		require.LessOrEqual(t, replyDelay, interval)
		require.Equal(t, replyDelay-replyDelay/2, computeReplyDelay(depot, interval, now.Add(replyDelay/2)))
		require.Equal(t, interval, computeReplyDelay(depot, interval, now.Add(replyDelay)))
	}
}

func TestStartTimeChangesOnlyWithTheIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, request, startedAt := newService(), newRequest(), time.Now()
		sendHeartbeat(t, service, request)
		time.Sleep(time.Second)
		sendHeartbeat(t, service, request)
		require.Equal(t, startedAt, service.Directory.Get(testID).StartedAt)
		request.Incarnation++
		sendHeartbeat(t, service, request)
		require.Equal(t, time.Now(), service.Directory.Get(testID).StartedAt)
	})
}

func TestKnowingADepotIDIsNotEnoughToClaimIt(t *testing.T) {
	service, request := newService(), newRequest()
	request.DepotSecret = testID[:]
	sendHeartbeat(t, service, request)
	require.Zero(t, service.Directory.Get(testID))
}

func TestCopyOfADepotIsRefusedUntilTheOriginalFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, copied := newService(), newRequest()
		go service.Directory.Run(t.Context())
		copied.Address, copied.Incarnation = "copy.example:7101", 2
		sendHeartbeat(t, service, newRequest())
		_, err := service.Heartbeat(t.Context(), copied)
		require.ErrorContains(t, err, "already online at depot.example:7101")

		time.Sleep(5 * time.Second)
		sendHeartbeat(t, service, copied)
		require.Equal(t, copied.Address, service.Directory.Get(testID).Address)
	})
}

func TestInvalidHeartbeatIsRejected(t *testing.T) {
	for name, modify := range map[string]func(*pb.HeartbeatRequest){
		"short secret":        func(r *pb.HeartbeatRequest) { r.DepotSecret = []byte{1} },
		"no port":             func(r *pb.HeartbeatRequest) { r.Address = "depot.example" },
		"zero lease":          func(r *pb.HeartbeatRequest) { r.MaxLeaseNanos = 0 },
		"free above capacity": func(r *pb.HeartbeatRequest) { r.FreeBytes = 101 },
	} {
		request := newRequest()
		modify(request)
		_, err := newService().Heartbeat(t.Context(), request)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), name)
	}
}

func FuzzDecodeHeartbeat(f *testing.F) {
	seed, err := proto.Marshal(newRequest())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &pb.HeartbeatRequest{}
		if proto.Unmarshal(data, request) != nil {
			return
		}
		if beat, err := decodeHeartbeat(request, identity.Identity{Site: "site"}); err == nil {
			require.Positive(t, beat.status.MaxLease)
			require.GreaterOrEqual(t, beat.uptime, time.Duration(0))
		}
	})
}

func TestGrantsStandInForHeartbeatsOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService()
		directory := service.Directory
		go directory.Run(t.Context())
		for range 2 {
			sendHeartbeat(t, service, newRequest())
			time.Sleep(time.Minute)
			directory.ReportGrant(testID, time.Now())
			require.True(t, directory.Get(testID).Online)

			for range 60 {
				time.Sleep(time.Second)
				directory.ReportGrant(testID, time.Now())
			}
			require.Greater(t, time.Since(directory.Get(testID).OfflineSince), 45*time.Second)
			require.True(t, directory.Get(testID).IsOffline())
		}
	})
}
