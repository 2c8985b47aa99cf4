package reachability

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

const (
	watchInterval = 500 * time.Millisecond
	relayTimeout  = time.Second
	// A depot's port is checked once in portCheckIntervalPerDepot times the depot
	// count, which is 10 checks a second, and ten times as often after a failure.
	portCheckIntervalPerDepot = 100 * time.Millisecond
	minPortCheckInterval      = 5 * time.Second
	maxPortChecksPerRound     = 100
	// closedPortFailureCount checks in a row must fail at every manager, so that a busy depot stays online.
	closedPortFailureCount = 3
	// A depot counts as running for relayValidity after another manager has relayed its heartbeat.
	relayValidity = 15 * time.Second
	// unreadableFetchInterval is how soon a follower learns that the leader can load no block from a depot.
	unreadableFetchInterval = 5 * time.Second
)

// Watcher corrects a manager's directory for connections that work in only one direction.
// It fetches the heartbeats that reach only other managers, and finds the depots
// that send heartbeats but accept no connection. All exported fields are required.
type Watcher struct {
	Directory   *directory.Directory
	ListDepots  func() []catalog.Depot
	LocalProber Prober
	// ListPeers returns the other managers.
	ListPeers      func() []Peer
	GetGroupStatus func() consensus.Status
	Logger         *slog.Logger

	mutex sync.Mutex
	links map[exnode.DepotID]link
	// probedSites is the set of each exnode.Site whose relayed heartbeats wait for a probe.
	probedSites sync.Map
}

// link is what is known about the connections between one depot and this manager.
type link struct {
	relayedAt   time.Time
	nextCheckAt time.Time
	// isSilent means that the depot did not answer this manager's last check.
	isSilent bool
	// failureCount is the number of checks in a row in which it answered no manager, or only on established connections.
	failureCount int
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() {
		for wait.Sleep(ctx, watchInterval) == nil {
			w.fetchHeartbeats(ctx, &loops)
		}
	})
	loops.Go(func() {
		var unreadable []exnode.DepotID
		for wait.Sleep(ctx, unreadableFetchInterval) == nil {
			unreadable = w.fetchUnreadable(ctx, unreadable)
		}
	})
	for wait.Sleep(ctx, max(watchInterval, intervalDelayFactor*w.GetGroupStatus().Delay)) == nil {
		w.checkPorts(ctx)
		w.deleteUnlistedLinks()
	}
	loops.Wait()
}

// deleteUnlistedLinks runs once there are more links than depots.
func (w *Watcher) deleteUnlistedLinks() {
	depots := w.ListDepots()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if previous := w.links; len(previous) > len(depots) {
		w.links = make(map[exnode.DepotID]link, len(depots))
		for _, depot := range depots {
			w.links[depot.ID] = previous[depot.ID]
		}
	}
}

func (w *Watcher) getLink(id exnode.DepotID) link {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.links[id]
}

func (w *Watcher) updateLink(id exnode.DepotID, update func(*link)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.links == nil {
		w.links = map[exnode.DepotID]link{}
	}
	updated := w.links[id]
	update(&updated)
	w.links[id] = updated
}

func (w *Watcher) isRunning(id exnode.DepotID) bool {
	return w.Directory.IsHeard(id) || time.Since(w.getLink(id).relayedAt) < relayValidity
}

// fetchHeartbeats records the late heartbeats that a peer has, if their depots answer this manager.
// Each site is probed by its own goroutine of workers, so that a silent depot delays no other site's heartbeats.
func (w *Watcher) fetchHeartbeats(ctx context.Context, workers *sync.WaitGroup) {
	request, numbers := &pb.RelayHeartbeatsRequest{}, map[exnode.DepotID]uint32{}
	for _, depot := range w.ListDepots() {
		if w.Directory.NeedsRelay(depot.ID) {
			request.DepotIds, numbers[depot.ID] = append(request.DepotIds, depot.ID[:]), uint32(depot.Number)
		}
	}
	if len(numbers) == 0 {
		return
	}
	relaysBySite := map[exnode.Site]map[uint32]*pb.RelayedHeartbeat{}
	for _, response := range askPeers(ctx, w.ListPeers(), relayTimeout, Peer.RelayHeartbeats, request) {
		for _, relayed := range response.GetHeartbeats() {
			if depot, err := directory.DecodeRelay(relayed); err == nil {
				w.updateLink(depot.ID, func(l *link) { l.relayedAt = time.Now() })
				if !w.getLink(depot.ID).isSilent {
					if relaysBySite[depot.Site] == nil {
						relaysBySite[depot.Site] = map[uint32]*pb.RelayedHeartbeat{}
					}
					relaysBySite[depot.Site][numbers[depot.ID]] = relayed
				}
			}
		}
	}
	for site, relays := range relaysBySite {
		if _, isProbed := w.probedSites.LoadOrStore(site, nil); !isProbed {
			workers.Go(func() {
				defer w.probedSites.Delete(site)
				w.recordRelays(ctx, relays)
			})
		}
	}
}

// fetchUnreadable keeps the depots offline that a peer finds unreadable, and returns them. previous is its last result.
func (w *Watcher) fetchUnreadable(ctx context.Context, previous []exnode.DepotID) (unreadable []exnode.DepotID) {
	timeout := computePeerTimeout(w.GetGroupStatus().Delay)
	for _, response := range askPeers(ctx, w.ListPeers(), timeout, Peer.RelayHeartbeats, &pb.RelayHeartbeatsRequest{}) {
		for _, encodedID := range response.GetUnreadableDepotIds() {
			if id, err := exnode.ParseBytes[exnode.DepotID](encodedID); err == nil {
				unreadable = append(unreadable, id)
			}
		}
	}
	for _, id := range slices.Concat(previous, unreadable) {
		w.Directory.SetBlocker(id, directory.BlockerReportedUnreadable, slices.Contains(unreadable, id))
	}
	return unreadable
}

// recordRelays records those of relays, by depot number, whose depots answer this manager.
func (w *Watcher) recordRelays(ctx context.Context, relays map[uint32]*pb.RelayedHeartbeat) {
	response, _ := w.LocalProber.ProbeDepots(ctx, &pb.ProbeDepotsRequest{DepotNumbers: slices.Collect(maps.Keys(relays))}) // a failure leaves no answers
	for _, number := range response.GetAnsweredDepotNumbers() {
		if err := w.Directory.RecordRelay(relays[number]); err != nil {
			w.Logger.Debug("ignoring a relayed heartbeat", "depot_number", number, "error", err)
		}
	}
}

// excludeNumbers returns a copy of numbers without the excluded ones.
func excludeNumbers(numbers, excluded []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(numbers), func(number uint32) bool { return slices.Contains(excluded, number) })
}

// listOpenPorts returns the numbers of the depots that answered, and whose ports are not filtered.
func listOpenPorts(response *pb.ProbeDepotsResponse) []uint32 {
	return excludeNumbers(response.GetAnsweredDepotNumbers(), response.GetFilteredDepotNumbers())
}

// checkPorts probes the running depots that are due, and has the peers probe those that are silent or filtered.
func (w *Watcher) checkPorts(ctx context.Context) {
	depots, due := w.ListDepots(), map[uint32]exnode.DepotID{}
	for _, depot := range depots {
		if len(due) < maxPortChecksPerRound && w.isRunning(depot.ID) && !time.Now().Before(w.getLink(depot.ID).nextCheckAt) {
			due[uint32(depot.Number)] = depot.ID
		}
	}
	numbers := slices.Collect(maps.Keys(due))
	own, _ := w.LocalProber.ProbeDepots(ctx, &pb.ProbeDepotsRequest{DepotNumbers: numbers, DialsPort: true}) // a failure leaves no answers
	answered, open := own.GetAnsweredDepotNumbers(), listOpenPorts(own)
	silent, suspects := excludeNumbers(numbers, answered), excludeNumbers(numbers, open)
	if peers := w.ListPeers(); len(suspects) > 0 && len(peers) > 0 {
		responses := askPeers(ctx, peers, computePeerTimeout(w.GetGroupStatus().Delay), Peer.ProbeDepots, &pb.ProbeDepotsRequest{DepotNumbers: suspects, DialsPort: true})
		if len(open) == 0 && cmp.Or(responses...) == nil {
			return // this manager hears nobody, which says nothing about the depots
		}
		for _, response := range responses {
			answered, open = append(answered, response.GetAnsweredDepotNumbers()...), append(open, listOpenPorts(response)...)
		}
	}
	interval := max(minPortCheckInterval, time.Duration(len(depots))*portCheckIntervalPerDepot)
	for _, number := range silent {
		if id := due[number]; slices.Contains(answered, number) && !w.getLink(id).isSilent {
			w.scheduleSite(depots, w.Directory.Get(id).Site)
		}
	}
	for number, id := range due {
		// A depot that has stopped meanwhile is down, which says nothing about its port.
		hasFailed := !slices.Contains(open, number) && w.Directory.IsHeard(id) && ctx.Err() == nil
		w.updateLink(id, func(l *link) { l.recordCheck(slices.Contains(silent, number), hasFailed, interval) })
		isBlocked, hasAnswered := w.getLink(id).failureCount >= closedPortFailureCount, slices.Contains(answered, number)
		w.Directory.SetBlocker(id, directory.BlockerPortClosed, isBlocked && !hasAnswered)
		w.Directory.SetBlocker(id, directory.BlockerPortFiltered, isBlocked && hasAnswered)
	}
}

// scheduleSite makes the checks of a site's depots due, since a firewall that blocks one is likely to block all.
func (w *Watcher) scheduleSite(depots []catalog.Depot, site exnode.Site) {
	for _, depot := range depots {
		if depot.Site == site {
			w.updateLink(depot.ID, func(l *link) { l.nextCheckAt = time.Time{} })
		}
	}
}

func (l *link) recordCheck(isSilent, hasFailed bool, interval time.Duration) {
	l.failureCount++
	if !hasFailed {
		l.failureCount = 0
	}
	l.isSilent = isSilent
	if isSilent || hasFailed {
		interval /= 10
	}
	l.nextCheckAt = time.Now().Add(interval/2 + rand.N(interval)) // spreads the checks of a site
}

// ListBlockedSites returns the sites with running depots of which none answers this
// manager although one answers another, and those of which none sends it heartbeats.
func (w *Watcher) ListBlockedSites() (outbound, inbound []string) {
	isOutboundOpen, isInboundOpen := map[exnode.Site]bool{}, map[exnode.Site]bool{}
	for _, depot := range w.ListDepots() {
		if link := w.getLink(depot.ID); w.isRunning(depot.ID) && link.failureCount == 0 && w.Directory.Get(depot.ID).DescribeProblem(0) == "" {
			isOutboundOpen[depot.Site] = isOutboundOpen[depot.Site] || !link.isSilent
			isInboundOpen[depot.Site] = isInboundOpen[depot.Site] || w.Directory.IsHeard(depot.ID)
		}
	}
	listClosed := func(isOpen map[exnode.Site]bool) (sites []string) {
		for _, site := range slices.Sorted(maps.Keys(isOpen)) {
			if !isOpen[site] {
				sites = append(sites, string(site))
			}
		}
		return sites
	}
	return listClosed(isOutboundOpen), listClosed(isInboundOpen)
}

// askPeers calls every peer at once. The response of one that fails is nil.
func askPeers[Request, Response any](
	ctx context.Context, peers []Peer, timeout time.Duration, call func(Peer, context.Context, *Request) (*Response, error), request *Request,
) []*Response {
	return survey.QueryEach(ctx, peers, timeout, func(ctx context.Context, peer Peer) *Response {
		response, _ := call(peer, ctx, request)
		return response
	})
}
