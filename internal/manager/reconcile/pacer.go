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
	// lastReplicaStreams exceed a link's limit, so that the most urgent copies wait for no others.
	lastReplicaStreams = 4
	// busyPolicyStreams limits augments and drains at a site with user transfers.
	busyPolicyStreams = 4
)

// siteLink is one direction of a site's wide-area link.
type siteLink struct {
	site      exnode.Site
	isInbound bool
}

func getOutboundLink(site exnode.Site) siteLink { return siteLink{site: site} }
func getInboundLink(site exnode.Site) siteLink  { return siteLink{site: site, isInbound: true} }

// urgency says how a copy may compete with users.
type urgency struct {
	priority priority
	deadline time.Time // by which a repair should be finished
}

// pacer shares site links between users and the reconciler. An idle link is
// limited only by its stream limit. On a busy one, repair runs at the lowest rate
// that meets its deadline. It does no I/O and is not safe for concurrent use.
type pacer struct {
	now          time.Time
	roundTrip    time.Duration // between sites; zero until it is measured
	bytesPerSite int64         // the repair backlog, if it were spread evenly

	links     map[siteLink]*linkState
	busyUntil map[exnode.Site]time.Time
}

type linkState struct {
	*streamLimiter
	nextRepairAt time.Time
}

func newPacer() *pacer {
	return &pacer{links: map[siteLink]*linkState{}, busyUntil: map[exnode.Site]time.Time{}}
}

// update sets the time, the repair backlog, and the count of user transfers at each online site.
func (p *pacer) update(now time.Time, backlogBytes int64, userTransfers map[exnode.Site]int) {
	p.advanceTime(now)
	p.bytesPerSite = backlogBytes / int64(max(len(userTransfers), 1))
	for site, transferCount := range userTransfers {
		if transferCount > 0 {
			p.busyUntil[site] = now.Add(busyHoldTime)
		}
	}
}

// advanceTime must precede each change of a link's streamCount.
func (p *pacer) advanceTime(now time.Time) {
	for _, state := range p.links {
		state.setRoundTrip(p.roundTrip)
		state.advanceTime(now.Sub(p.now))
	}
	p.now = now
}

func (p *pacer) getLinkState(over siteLink) *linkState {
	if p.links[over] == nil {
		p.links[over] = &linkState{streamLimiter: newStreamLimiter()}
		p.links[over].setRoundTrip(p.roundTrip)
	}
	return p.links[over]
}

func (p *pacer) isBusy(site exnode.Site) bool { return p.now.Before(p.busyUntil[site]) }

func (p *pacer) isPaced(over siteLink, work urgency) bool {
	return work.priority > priorityLastReplica && work.priority.isRepair() && p.isBusy(over.site) && p.now.Before(work.deadline)
}

// admitsStream reports whether a link has room for another batch.
func (p *pacer) admitsStream(over siteLink, work urgency) bool {
	state := p.getLinkState(over)
	limit := state.limit.Get()
	if work.priority == priorityLastReplica {
		limit += lastReplicaStreams
	} else if !work.priority.isRepair() && p.isBusy(over.site) {
		limit = busyPolicyStreams
	}
	return state.streamCount < limit && p.admitsCopy(over, work)
}

// admitsCopy reports whether a link's rate allows another copy now.
func (p *pacer) admitsCopy(over siteLink, work urgency) bool {
	return !p.isPaced(over, work) || !p.now.Before(p.getLinkState(over).nextRepairAt)
}

// startCopy charges a link's rate with a copy of length bytes.
func (p *pacer) startCopy(over siteLink, length int64, work urgency) {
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
