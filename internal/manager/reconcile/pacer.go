package reconcile

import (
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	// busyHoldTime bridges the gaps between a user's transfers, and between heartbeats.
	busyHoldTime = 2 * time.Second
	// minRepairBytesPerSecond keeps a small loss from being spread over the whole window.
	minRepairBytesPerSecond = 512 << 10
	// lastReplicaStreams exceed a link's window, so that the most urgent copies wait for no others.
	lastReplicaStreams = 4
	// busyPolicyStreams limits augments and drains at a site with user transfers.
	busyPolicyStreams = 4
)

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
// limited only by its window. On a busy one, repair runs at the lowest rate
// that meets its deadline. It does no I/O and is not safe for concurrent use.
type pacer struct {
	now          time.Time
	bytesPerSite int64 // the repair backlog, if it were spread evenly

	links     map[link]*linkState
	busyUntil map[exnode.Site]time.Time
}

type linkState struct {
	window
	nextRepairAt time.Time
}

func newPacer() *pacer {
	return &pacer{links: map[link]*linkState{}, busyUntil: map[exnode.Site]time.Time{}}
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

func (p *pacer) getLinkState(over link) *linkState {
	if p.links[over] == nil {
		p.links[over] = &linkState{window: window{streamLimit: minStreams}}
	}
	return p.links[over]
}

func (p *pacer) isBusy(site exnode.Site) bool { return p.now.Before(p.busyUntil[site]) }

func (p *pacer) isPaced(over link, work urgency) bool {
	return work.priority > priorityLastReplica && work.priority.isRepair() && p.isBusy(over.site) && p.now.Before(work.deadline)
}

// admitsStream reports whether a link has room for another batch.
func (p *pacer) admitsStream(over link, work urgency) bool {
	state := p.getLinkState(over)
	limit := int(state.streamLimit)
	if work.priority == priorityLastReplica {
		limit += lastReplicaStreams
	} else if !work.priority.isRepair() && p.isBusy(over.site) {
		limit = busyPolicyStreams
	}
	return state.streamCount < limit && p.admitsCopy(over, work)
}

// admitsCopy reports whether a link's rate allows another copy now.
func (p *pacer) admitsCopy(over link, work urgency) bool {
	return !p.isPaced(over, work) || !p.now.Before(p.getLinkState(over).nextRepairAt)
}

// startCopy charges a link's rate with a copy of length bytes.
func (p *pacer) startCopy(over link, length int64, work urgency) {
	if !p.isPaced(over, work) {
		return
	}
	state := p.getLinkState(over)
	// A link that has more than its share falls behind, and the rate rises as the deadline nears.
	bytesPerSecond := max(float64(p.bytesPerSite)/work.deadline.Sub(p.now).Seconds(), minRepairBytesPerSecond)
	startAt := state.nextRepairAt
	if earliest := p.now.Add(-2 * pollInterval); startAt.Before(earliest) {
		startAt = earliest
	}
	state.nextRepairAt = startAt.Add(time.Duration(float64(length) / bytesPerSecond * float64(time.Second)))
}
