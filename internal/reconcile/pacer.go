package reconcile

import (
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Work in flight is measured in cost: an extent's length, limited to the range
// below. One batch, which is one TCP stream, holds up to streamCost.
const (
	minCopyCost = 8 << 10
	streamCost  = 4 << 20
)

// The streams allowed in each direction of a site's link. At 80 ms, about 40 fill 10 Gbit/s.
const (
	lastReplicaStreams = 64
	defaultStreams     = 32
	busyPolicyStreams  = 4 // for augment and drain, while users transfer at the site
)

const (
	// busyHoldTime bridges the gaps between a user's transfers, and between heartbeats.
	busyHoldTime = 2 * time.Second
	// minRepairBytesPerSecond keeps a small loss from being spread over the whole window.
	minRepairBytesPerSecond = 512 << 10
)

func getCopyCost(length int64) int64 { return min(max(length, minCopyCost), streamCost) }

// link is one direction of a site's wide-area link.
type link struct {
	site      exnode.Site
	isInbound bool
}

func getOutboundLink(site exnode.Site) link { return link{site: site} }
func getInboundLink(site exnode.Site) link  { return link{site: site, isInbound: true} }

// urgency says how a copy may compete with users.
type urgency struct {
	priority priority
	deadline time.Time // by which a repair should be finished
}

// pacer shares site links between users and the reconciler. An idle link is
// limited only by a stream count. On a busy one, repair runs at the lowest rate
// that meets its deadline. It does no I/O and is not safe for concurrent use.
type pacer struct {
	now          time.Time
	bytesPerSite int64 // the repair backlog, if it were spread evenly

	inFlightCost map[link]int64
	nextRepairAt map[link]time.Time
	busyUntil    map[exnode.Site]time.Time
}

func newPacer() *pacer {
	return &pacer{inFlightCost: map[link]int64{}, nextRepairAt: map[link]time.Time{}, busyUntil: map[exnode.Site]time.Time{}}
}

// update sets the time, the repair backlog, and the count of user transfers at each online site.
func (p *pacer) update(now time.Time, backlogBytes int64, userTransfers map[exnode.Site]int) {
	p.now, p.bytesPerSite = now, backlogBytes/int64(max(len(userTransfers), 1))
	for site, transferCount := range userTransfers {
		if transferCount > 0 {
			p.busyUntil[site] = now.Add(busyHoldTime)
		}
	}
}

func (p *pacer) isBusy(site exnode.Site) bool { return p.now.Before(p.busyUntil[site]) }

func (p *pacer) isPaced(over link, work urgency) bool {
	return work.priority > priorityLastReplica && work.priority.isRepair() && p.isBusy(over.site) && p.now.Before(work.deadline)
}

// admits reports whether a copy may start on a link now.
func (p *pacer) admits(over link, work urgency) bool {
	streams := int64(defaultStreams)
	if work.priority == priorityLastReplica {
		streams = lastReplicaStreams
	} else if !work.priority.isRepair() && p.isBusy(over.site) {
		streams = busyPolicyStreams
	}
	return p.inFlightCost[over] < streams*streamCost && (!p.isPaced(over, work) || !p.now.Before(p.nextRepairAt[over]))
}

// startCopy charges a link with a copy of length bytes.
func (p *pacer) startCopy(over link, length int64, work urgency) {
	p.inFlightCost[over] += getCopyCost(length)
	if !p.isPaced(over, work) {
		return
	}
	// A link that has more than its share falls behind, and the rate rises as the deadline nears.
	bytesPerSecond := max(float64(p.bytesPerSite)/work.deadline.Sub(p.now).Seconds(), minRepairBytesPerSecond)
	startAt := p.nextRepairAt[over]
	if earliest := p.now.Add(-2 * pollInterval); startAt.Before(earliest) {
		startAt = earliest
	}
	p.nextRepairAt[over] = startAt.Add(time.Duration(float64(length) / bytesPerSecond * float64(time.Second)))
}

// finishCopies releases the cost of finished copies.
func (p *pacer) finishCopies(over link, cost int64) { p.inFlightCost[over] -= cost }
