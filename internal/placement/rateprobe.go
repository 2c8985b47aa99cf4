package placement

import (
	"math"
	"time"
)

// A site's measured rate is only a lower bound, and a site that seems slow gets too little to show more. So a long upload assumes
// a rising rate for each site whose queue is short, until the queue grows or the site is as fast as an unknown one.
const (
	// The assumed rate doubles in probePeriod. That doubles for each probe in a row that has raised the rate by less than minProbeGain.
	probePeriod, minProbeGain = time.Second, 1.5
	// A queue is short up to shortQueueFactor times the mean of the sites, in seconds at their measured rates. While disks are the limit,
	// that mean is mostly the wait for the source and says nothing of the links, so diskLimitedQueueFactor applies.
	shortQueueFactor, diskLimitedQueueFactor = 0.5, 1.5
	// An upload probes only while it has time to wait for what a slow site has then queued.
	minProbingTime = 2 * maxQueueSeconds * time.Second
)

// rateProbe is the state of that for one site.
type rateProbe struct {
	doublings    float64
	failureCount int
	earlierRate  float64 // the measured rate at the end of the last probe
}

// advanceProbes sets the sites' assumed rates for an upload that has remainingTime left.
func (p *Pool) advanceProbes(now time.Time, remainingTime time.Duration) {
	elapsed := min(now.Sub(p.probedAt), QueueTime)
	if remainingTime < minProbingTime || p.probedAt.IsZero() {
		p.probedAt = now
		clear(p.probes)
		return
	} else if elapsed < typicalRatesInterval {
		return
	}
	p.probedAt = now
	queuedBytes := make([]float64, len(p.sites))
	var totalBytes, totalRate float64
	for index, site := range p.sites {
		load := p.sumLoads(now, site)
		if queuedBytes[index] = float64(load.queuedBytes); load.queuedBytes > 0 && !load.hasWriter {
			totalBytes, totalRate = totalBytes+queuedBytes[index], totalRate+site.linkRate
		}
	}
	factor := shortQueueFactor
	if p.areDisksTheLimit(now) {
		factor = diskLimitedQueueFactor
	}
	shortSeconds := factor * max(totalBytes/max(totalRate, 1), QueueTime.Seconds())
	for index, site := range p.sites {
		probe := p.probes[site.name]
		switch {
		case site.linkRate == 0:
		case !p.areDisksTheLimit(now) && p.sumLoads(now, site).hasReader: // a trial would take their link, and gain no disks
			probe.doublings = 0
		case queuedBytes[index] <= shortSeconds*site.linkRate:
			probe.doublings += elapsed.Seconds() / probePeriod.Seconds() / math.Exp2(float64(probe.failureCount))
		case probe.doublings >= 1:
			if probe.failureCount++; site.linkRate >= minProbeGain*probe.earlierRate {
				probe.failureCount = 0
			}
			probe.doublings, probe.earlierRate = 0, site.linkRate
		default:
			probe.doublings = 0
		}
		p.probes[site.name] = probe
	}
}

// getAssumedRate takes a site without a rate for just fast enough to be tried.
func (p *Pool) getAssumedRate(site *sitePool) float64 {
	unknownRate := max(p.maxLinkRate/maxSlowdown, 1)
	if site.linkRate == 0 {
		return unknownRate
	}
	return max(site.linkRate, min(site.linkRate*math.Exp2(p.probes[site.name].doublings), unknownRate))
}
