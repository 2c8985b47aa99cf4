package directory

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// heartbeatTimeout grows by the duration of the last successful request, because a timeout costs the manager a handshake.
	heartbeatTimeout = maxHeartbeatInterval + heartbeatGracePeriod
	minRetryDelay    = 100 * time.Millisecond
	// maxRetryDelay is below the silence timeout, so that a restarted manager
	// hears from every live depot before it declares any offline.
	maxRetryDelay    = 2 * minHeartbeatInterval
	maxResponseBytes = 4 << 20
)

// Sender sends one depot's heartbeats to every manager. All fields but Announcements, OnEpoch, OnDepotSet, OnLiveEpoch and Links are required.
type Sender struct {
	Dialer  transport.Dialer
	Secret  exnode.DepotSecret
	Address string // at which others reach the depot
	// GetStatus returns a new request with the figures of the depot itself. The Sender adds the other fields.
	GetStatus func() *pb.HeartbeatRequest
	// Managers are the addresses to start with. Replies add the others.
	Managers []string
	// Announcements delivers the lists that an [Announcer] has sent.
	Announcements <-chan []string
	// OnManagersChanged, OnRevocations, OnEpoch and OnDepotSet receive what the replies say. They are
	// never called concurrently. OnRevocations gets the names that may be new.
	OnManagersChanged func(addresses []string)
	OnRevocations     func(names []string)
	OnEpoch           func(epoch uint64)
	OnDepotSet        func(*pb.DepotSet)
	// OnLiveEpoch receives the highest epoch of the managers that answer, or zero if none does.
	OnLiveEpoch func(epoch uint64)
	// Links, if set, applies the limits of a late repair. Its methods are called concurrently.
	Links interface {
		ListUsedLinks() []*pb.SiteLink
		SetLinkLimits([]*pb.LinkLimit)
	}
	Logger *slog.Logger
}

// clusterUpdate is one manager's latest ClusterInfo.
type clusterUpdate struct {
	manager string
	cluster *pb.ClusterInfo // nil once the manager has stopped answering
}

// senderSession is the state of one call to Sender.Run.
type senderSession struct {
	Sender
	client      *http.Client
	incarnation uint64
	startedAt   time.Time
	updates     chan clusterUpdate
	problems    problemLog
	stops       stopMonitor
	revoked     identity.Revocations // as the replies have named them

	epochMutex   sync.Mutex
	highestEpoch uint64
	epochHeardAt time.Time

	workers sync.WaitGroup
	cancels map[string]context.CancelFunc // by manager address
	replies map[string]*pb.ClusterInfo    // the last of each manager, or nil if it does not answer
}

// Run sends heartbeats until ctx ends. It retries an unreachable manager forever.
func (s Sender) Run(ctx context.Context) {
	session := &senderSession{
		Sender:      s,
		client:      s.Dialer.NewClient(identity.RoleManager),
		incarnation: rand.Uint64(),
		startedAt:   time.Now(),
		updates:     make(chan clusterUpdate),
		problems:    problemLog{problems: make(map[string]string)},
		cancels:     make(map[string]context.CancelFunc),
		replies:     make(map[string]*pb.ClusterInfo),
	}
	defer session.client.CloseIdleConnections()
	defer session.workers.Wait()
	session.workers.Go(func() { session.stops.run(ctx) })
	session.setManagers(ctx, slices.Sorted(slices.Values(s.Managers)))
	for {
		select {
		case update := <-session.updates:
			session.applyUpdate(ctx, update)
		case addresses := <-s.Announcements:
			session.updateManagers(ctx, addresses...)
		case <-ctx.Done():
			return
		}
	}
}

func (s *senderSession) applyUpdate(ctx context.Context, update clusterUpdate) {
	if names := update.cluster.GetRevokedNames(); len(names) > 0 {
		s.OnRevocations(names)
		s.revoked.Add(names...)
	}
	if s.cancels[update.manager] != nil {
		s.replies[update.manager] = update.cluster
	}
	s.updateManagers(ctx)
	if update.cluster != nil && s.OnEpoch != nil {
		s.OnEpoch(update.cluster.GetEpoch())
	}
	if set := update.cluster.GetDepotSet(); set != nil && s.OnDepotSet != nil {
		s.OnDepotSet(set)
	}
}

func (s *senderSession) updateManagers(ctx context.Context, announced ...string) {
	lists, liveEpoch := map[string][]string{}, s.findLiveEpoch()
	for manager, reply := range s.replies {
		if reply.GetEpoch() == liveEpoch { // the managers of a replaced catalog must not outvote those of its successor
			lists[manager] = reply.GetManagerAddresses()
		}
	}
	managers := mergeManagerLists(s.Managers, lists, announced...)
	if !slices.Equal(managers, s.Managers) {
		s.setManagers(ctx, managers)
		s.OnManagersChanged(managers)
	}
	if s.OnLiveEpoch != nil {
		s.OnLiveEpoch(s.findLiveEpoch())
	}
}

func (s *senderSession) findLiveEpoch() (epoch uint64) {
	for _, reply := range s.replies {
		epoch = max(epoch, reply.GetEpoch())
	}
	return epoch
}

// mergeManagerLists returns, in order, every address that is in current, announced or
// one of lists, except those that a majority of current omits. So a stale list
// from a lagging manager cannot disconnect the depot from the others.
func mergeManagerLists(current []string, lists map[string][]string, announced ...string) []string {
	merged := slices.Concat(append(slices.Collect(maps.Values(lists)), current, announced)...)
	slices.Sort(merged)
	return slices.DeleteFunc(slices.Compact(merged), func(address string) bool {
		omissionCount := 0
		for _, list := range lists {
			if len(list) > 0 && !slices.Contains(list, address) {
				omissionCount++
			}
		}
		return omissionCount > len(current)/2
	})
}

func (s *senderSession) setManagers(ctx context.Context, managers []string) {
	s.Managers = managers
	for address, cancel := range s.cancels {
		if !slices.Contains(managers, address) {
			cancel()
			delete(s.cancels, address)
			delete(s.replies, address)
		}
	}
	for _, address := range managers {
		if s.cancels[address] == nil {
			var workerCtx context.Context
			workerCtx, s.cancels[address] = context.WithCancel(ctx)
			s.workers.Go(func() { s.sendHeartbeats(workerCtx, address) })
		}
	}
}

// sendHeartbeats needs no timer while it succeeds: the manager paces it by delaying each reply.
func (s *senderSession) sendHeartbeats(ctx context.Context, manager string) {
	client := pbconnect.NewDirectoryServiceClient(s.client, "https://"+manager,
		connect.WithReadMaxBytes(maxResponseBytes), transport.WithoutCompression())
	var clusterDigest []byte
	failureCount, timeout := 0, heartbeatTimeout
	for ctx.Err() == nil {
		sentAt := time.Now()
		requestCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err := client.Heartbeat(requestCtx, s.buildRequest(clusterDigest))
		cancel()
		if err != nil {
			if failureCount == 0 && ctx.Err() == nil {
				s.Logger.Warn("heartbeat failed", "manager", manager, "error", err)
				clusterDigest = nil
				s.sendUpdate(ctx, clusterUpdate{manager: manager}) // its last list must not outvote those of its successors
			}
			retryDelay := wait.ComputeBackoff(minRetryDelay, failureCount, maxRetryDelay)
			_ = wait.Sleep(ctx, retryDelay/2+rand.N(retryDelay/2)) // the loop checks ctx
			failureCount, timeout = failureCount+1, heartbeatTimeout
			continue
		}
		failureCount, timeout = 0, heartbeatTimeout+min(time.Since(sentAt), heartbeatTimeout)
		s.problems.recordReply(s.Logger, manager, response.GetProblem())
		if s.Links != nil {
			s.Links.SetLinkLimits(response.GetLinkLimits())
		}
		if cluster := response.GetCluster(); cluster != nil {
			clusterDigest = cluster.GetDigest()
			s.recordEpoch(cluster.GetEpoch())
			s.sendUpdate(ctx, clusterUpdate{manager, cluster})
		}
	}
}

func (s *senderSession) sendUpdate(ctx context.Context, update clusterUpdate) {
	select {
	case s.updates <- update:
	case <-ctx.Done():
	}
}

func (s *senderSession) recordEpoch(epoch uint64) {
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	if epoch > s.highestEpoch {
		s.highestEpoch, s.epochHeardAt = epoch, time.Now()
	}
}

func (s *senderSession) buildRequest(clusterDigest []byte) *pb.HeartbeatRequest {
	request := s.GetStatus()
	request.DepotSecret, request.Address = s.Secret[:], s.Address
	request.Incarnation, request.UptimeNanos = s.incarnation, int64(time.Since(s.startedAt))
	request.ClusterDigest, request.IsMostlyStopped = clusterDigest, s.stops.isMostlyStopped.Load()
	_, request.RevokedNamesDigest = s.revoked.GetLog()
	if s.Links != nil {
		request.UsedLinks = s.Links.ListUsedLinks()
	}
	s.epochMutex.Lock()
	defer s.epochMutex.Unlock()
	if request.Epoch = s.highestEpoch; s.highestEpoch > 0 {
		request.EpochAgeNanos = int64(time.Since(s.epochHeardAt))
	}
	return request
}
