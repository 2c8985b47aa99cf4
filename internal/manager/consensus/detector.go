package consensus

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
)

const (
	// Load comes in bursts, so a small delay announces one that is delayBurstFactor times as long. The timeout follows that
	// up to loadedTimeoutTicks, which still lets a failed leader be replaced in seconds, and from there is twice the delay.
	delayBurstFactor   = 8
	loadedTimeoutTicks = 50
	maxTimeoutTicks    = 600
	// delayDecayTicks is the time constant with which a measured delay is forgotten.
	delayDecayTicks = 600
	// echoSlackTicks is what the intervals between envelopes add to the age of an echo on an idle network.
	echoSlackTicks = 2*heartbeatTicks + 1
	// minBlockedTicks exceeds the time that a stalled stream takes to be replaced on an idle network.
	minBlockedTicks = int(2 * peerstream.IdleTimeout / tickInterval)
)

// failureDetector tells a slow peer from a failed one.
//
// Each envelope echoes the last tick that its sender has received. The age of the
// newest echo therefore includes every delay: of both directions, and of both processes.
type failureDetector struct {
	heardTick int
	// peerTick is the newest tick of the peer's clock, and echoedTick the newest of this node's that the peer has returned.
	peerTick, echoedTick int
	// sampledTick is echoedTick at the last sample.
	sampledTick                       int
	roundTripTicks, minRoundTripTicks int
	// delayTicks is the decaying peak of the delay beyond the shortest round trip.
	delayTicks float64
}

// recordEnvelope reports whether an envelope that arrived at tick is the newest one from the peer.
func (d *failureDetector) recordEnvelope(tick, peerTick, echoedTick int) bool {
	d.heardTick, d.peerTick = tick, max(d.peerTick, peerTick)
	if echoedTick <= tick {
		d.echoedTick = max(d.echoedTick, echoedTick)
	}
	return peerTick == d.peerTick
}

// sampleDelay must be called once for each tick.
func (d *failureDetector) sampleDelay(tick int) {
	d.delayTicks -= d.delayTicks / delayDecayTicks
	if d.echoedTick == d.sampledTick {
		return
	}
	d.roundTripTicks = tick - d.echoedTick
	if d.sampledTick == 0 || d.roundTripTicks < d.minRoundTripTicks {
		d.minRoundTripTicks = d.roundTripTicks
	}
	ageTicks := tick - d.sampledTick
	if d.sampledTick == 0 || d.echoedTick-d.sampledTick > d.getLivenessTicks() { // the gap was a failure
		ageTicks = d.roundTripTicks
	}
	// The limit keeps a single pause from raising the timeout beyond loadedTimeoutTicks.
	d.delayTicks = max(d.delayTicks, float64(min(ageTicks-d.minRoundTripTicks-echoSlackTicks, d.getTimeoutTicks()*3/4)))
	d.sampledTick = d.echoedTick
}

// recordMissedTicks takes the ticks that either process has missed as a delay. They show scarce cores before any echo is late.
func (d *failureDetector) recordMissedTicks(count int) {
	d.delayTicks = max(d.delayTicks, float64(min(count, loadedTimeoutTicks/delayBurstFactor)))
}

// getTimeoutTicks returns the silence that load does not explain.
func (d *failureDetector) getTimeoutTicks() int {
	return int(min(electionTicks+delayBurstFactor*d.delayTicks, max(loadedTimeoutTicks, 2*d.delayTicks), maxTimeoutTicks))
}

func (d *failureDetector) getLivenessTicks() int { return electionTicks + 2*d.getTimeoutTicks() }

// hasRecentEcho reports whether the peer hears this node.
func (d *failureDetector) hasRecentEcho(tick int) bool {
	return d.echoedTick > 0 && tick-d.echoedTick < d.roundTripTicks+d.getLivenessTicks()
}

// replicationLag measures for how long a peer's log has lacked an entry that this node has applied.
// What the peer has applied does not matter: its vote and its disk serve the group either way.
type replicationLag struct {
	// targetIndex was the applied index at targetTick. reachedTick is that of the last target that the peer has reached.
	targetIndex             uint64
	targetTick, reachedTick int
}

func (r *replicationLag) recordSyncedIndex(tick int, syncedIndex, appliedIndex uint64) {
	if syncedIndex < r.targetIndex {
		return
	}
	if r.reachedTick = r.targetTick; syncedIndex >= appliedIndex {
		r.reachedTick = tick
	}
	r.targetIndex, r.targetTick = appliedIndex, tick
}

// isSilent reports whether the peer has probably failed. A refused connection rules out load as the cause.
func (p *peer) isSilent(tick int) bool {
	silentTicks := tick - p.detector.heardTick
	return p.status == nil || silentTicks >= p.detector.getTimeoutTicks() || (silentTicks >= minSilenceTicks && p.control.sender.IsRefused())
}

func (p *peer) isLive(tick int) bool {
	return p.status != nil && tick-p.detector.heardTick < p.detector.getLivenessTicks()
}

func (p *peer) isCaughtUp(tick int) bool {
	maxLagTicks := 2 * (p.detector.getTimeoutTicks() + p.detector.roundTripTicks)
	return !p.isSilent(tick) && p.status.GetIsRecovered() && p.lag.reachedTick > 0 && tick-p.lag.reachedTick < maxLagTicks
}

// hasFailed reports whether the peer should lose its vote. One that still answers may only have a slow disk.
func (p *peer) hasFailed(tick int) bool {
	return p.failedTickCount > maxStallTicks || (!p.detector.hasRecentEcho(tick) && p.failedTickCount > replacementFactor*p.detector.getTimeoutTicks())
}

// isBlocked reports whether the peer is live but a stream to it delivers nothing, as on a path that drops large packets.
// The peer's heartbeats show that no burst of load is in progress, so the limit has no margin for one.
func (p *peer) isBlocked() bool {
	return p.stallTickCount > minBlockedTicks+4*p.detector.roundTripTicks+int(p.detector.delayTicks)
}

// tickPeers holds time against a peer only while this node hears a quorum, since the fault may otherwise be its own.
func (l *eventLoop) tickPeers() {
	hearsQuorum := l.formsQuorum(func(peer *peer) bool { return !peer.isSilent(l.tick) })
	for _, peer := range l.peers {
		peer.detector.sampleDelay(l.tick)
		peer.detector.recordMissedTicks(l.missedTickCount)
		if peer.control.sender.IsRefused() {
			peer.detector.delayTicks = 0
		}
		peer.failedTickCount++
		if !hearsQuorum || (peer.isCaughtUp(l.tick) && peer.detector.hasRecentEcho(l.tick)) {
			peer.failedTickCount = 0
		}
		if isStalled := peer.bulk.sender.IsStalled() || peer.control.sender.IsStalled(); !isStalled || !peer.isLive(l.tick) {
			peer.stallTickCount = 0
		} else if l.tick-peer.detector.heardTick < electionTicks {
			peer.stallTickCount++
		}
		idleTimeout := convertTicks(peer.detector.getLivenessTicks() + 2*peer.detector.roundTripTicks)
		peer.control.sender.SetIdleTimeout(idleTimeout)
		peer.bulk.sender.SetIdleTimeout(idleTimeout)
		peer.control.isDue = peer.control.isDue || l.tick%heartbeatTicks == 0 || l.missedTickCount > 0
	}
}

// formsQuorum reports whether this node and the peers that satisfy condition are a quorum of the newest membership.
func (l *eventLoop) formsQuorum(condition func(*peer) bool) bool {
	voterSets := listVoterSets(l.newestMembership)
	for _, voters := range voterSets {
		if !voters.hasMajority(func(name string) bool {
			peer := l.findPeer(name)
			return name == l.config.Self.Name || (peer != nil && condition(peer))
		}) {
			return false
		}
	}
	return true
}

func (l *eventLoop) measureDelay() time.Duration {
	delays := []float64{0} // to this node
	for _, peer := range l.peers {
		delays = append(delays, peer.detector.delayTicks)
	}
	slices.Sort(delays)
	return convertTicks(int(delays[len(delays)/2]))
}
