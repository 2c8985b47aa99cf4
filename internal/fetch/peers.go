package fetch

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// After caches at minWideSiteCount other sites, each of the two replicas outside the writer's site would send an extent three times.
	// With fewer, relaying costs the depots' links more than peers save (journal/following-a-delivery.md).
	minWideSiteCount = 5
	// wideReadRetention is how long one such extent speaks for the others.
	wideReadRetention = 30 * time.Second
)

// AnnounceFunc is [depotclient.Client.Announce].
type AnnounceFunc func(ctx context.Context, tracker exnode.Replica, cache exnode.Depot) (peers []exnode.Depot, err error)

// announcement is a cache's one call to the tracker of an extent: the depot that has its usable replica with the least key.
type announcement struct {
	startedAt time.Time
	done      chan struct{}
	peers     atomic.Pointer[[]exnode.Depot]
}

// getPeers accepts nil, and returns nothing until the tracker has answered.
func (a *announcement) getPeers() []exnode.Depot {
	if a == nil || a.peers.Load() == nil {
		return nil
	}
	return *a.peers.Load()
}

// IsWidelyRead announces a range with AnnouncedCache, without waiting. It reports whether
// recent announcements have found so many caches that the replicas need their help.
func (f *Fetcher) IsWidelyRead(ctx context.Context, announced *Range) bool {
	(&job{Fetcher: f, operation: getOperation(ctx)}).startAnnouncement(ctx, &task{Range: *announced})
	foundAt := f.widelyReadAt.Load()
	return foundAt != nil && time.Since(*foundAt) < wideReadRetention
}

// announceTasks waits for the peers only if there are likely to be some, so a lone reader waits only once.
// The wait is short, since the replicas can serve an extent without any peer. A later reply serves later requests.
func (j *job) announceTasks(ctx context.Context) {
	for _, t := range j.tasks {
		if t.AnnouncedCache != (exnode.Depot{}) && len(t.Extent.Replicas) > 0 {
			t.announcement = j.startAnnouncement(ctx, t)
		}
	}
	for _, t := range j.tasks {
		// Only followers avoid sites, and all of them learn of an extent at the same time.
		if t.announcement != nil && (len(t.AvoidedSites) > 0 || !j.isAlone.Load()) {
			j.health.WaitForReply(ctx, t.announcement.done, t.announcement.startedAt, link.BaseStallTimeout)
		}
	}
}

func (j *job) startAnnouncement(ctx context.Context, t *task) *announcement {
	trackers := j.listUntriedReplicas(t, time.Now())
	trackers = slices.DeleteFunc(trackers, func(candidate source) bool { return j.rankSource(candidate, t) >= rankAvoided })
	if len(trackers) == 0 {
		return nil
	}
	tracker := slices.MinFunc(trackers, func(a, b source) int { return compareReadKeys(a.Replica, b.Replica) }).Replica
	started := &announcement{startedAt: time.Now(), done: make(chan struct{})}
	if earlier, exists, _ := j.announcements.PeekOrAdd(tracker.ReadKey, started); exists {
		return earlier
	}
	go func() {
		defer close(started.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), j.config.Timeout)
		defer cancel()
		peers, _ := j.config.Announce(ctx, tracker, t.AnnouncedCache)
		started.peers.Store(&peers)
		j.isAlone.Store(len(peers) == 0)
		// A site has several of them if its reader has left a slow one.
		sites := map[exnode.Site]bool{t.AnnouncedCache.Site: true}
		for _, peer := range peers {
			sites[peer.Site] = true
		}
		if len(sites) > minWideSiteCount {
			j.widelyReadAt.Store(new(time.Now()))
		}
	}()
	return started
}
