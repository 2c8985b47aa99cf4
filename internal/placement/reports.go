package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// A depot's own report is preferred to one that a peer passes on for directReportTime, within which a fill sends the next.
	directReportTime = 250 * time.Millisecond
	// typicalRatesInterval is the period after which the typical rates are computed again.
	typicalRatesInterval = 100 * time.Millisecond
	maxEstimate          = 24 * time.Hour
	slowDiskFactor       = 4
	// defaultDepotRate, in bytes per second, stands in for the rates of depots until one has reported its own.
	defaultDepotRate = 125e6
)

// depotState is what an upload knows of a depot apart from the directory.
type depotState struct {
	load                 *pb.DepotLoad // the last report, or nil
	receivedAt, directAt time.Time     // of that report, and of the last one from the depot itself
	// unreportedBytes are those of the upload's transfers that load does not include.
	unreportedBytes int64
	// placedWeight is the sum of the weights of the upload's replicas: see [Pool.RecordPlaced].
	placedWeight int64
}

// getLoad returns nil unless the depot's last report is younger than maxAge.
func (d *depotState) getLoad(now time.Time, maxAge time.Duration) *pb.DepotLoad {
	if d.load != nil && now.Sub(d.receivedAt) < maxAge {
		return d.load
	}
	return nil
}

// RecordLoad takes a depot's report, with those of its peers.
func (p *Pool) RecordLoad(now time.Time, depot exnode.DepotID, load *pb.DepotLoad) {
	reporter := p.depots[depot]
	if reporter == nil || load == nil {
		return
	}
	reporter.load, reporter.receivedAt, reporter.directAt = load, now, now
	isIdle := load.GetQueuedBytes()+load.GetOutboundBytes() == 0 && !load.GetHasReader() && !load.GetHasWriter()
	if isIdle && load.GetLinkRate() == 0 && reporter.site.findCoordinator(nil).ID == depot { // it has forgotten the site's rate
		reporter.site.linkRate = 0
	}
	p.raiseLinkRate(reporter.site, load.GetLinkRate())
	for _, peerLoad := range load.GetPeers() {
		id, _ := exnode.ParseBytes[exnode.DepotID](peerLoad.GetDepotId()) // no depot has the ID of a failure
		if peer := p.depots[id]; peer != nil && peer.site == reporter.site && now.Sub(peer.directAt) > directReportTime {
			peer.load, peer.receivedAt = peerLoad, now
		}
	}
}

// AddUnreportedBytes takes a change in the bytes on their way to depot that its reports do not include.
func (p *Pool) AddUnreportedBytes(depot exnode.DepotID, byteCount int64) {
	p.states[depot].unreportedBytes += byteCount
}

func (p *Pool) raiseLinkRate(site *sitePool, rate int64) {
	site.linkRate = max(site.linkRate, float64(rate))
	p.maxLinkRate = max(p.maxLinkRate, site.linkRate)
}

// GetLinkRate returns the bytes per second that the link of site is known to carry, or zero.
func (p *Pool) GetLinkRate(site exnode.Site) float64 {
	return cmp.Or(p.sitesByName[site], &sitePool{}).linkRate
}

// IsSaturated reports whether depot has lately been limited by its own disk or rate limit.
func (p *Pool) IsSaturated(now time.Time, depot exnode.DepotID) bool {
	return p.states[depot].getLoad(now, QueueTime).GetSaturated()
}

// typicalRates are bytes per second of one depot, or zero if no depot has reported them.
type typicalRates struct {
	// intake is the median at the site where that is highest. At the others, the sources may have been the limit.
	intake        float64
	disk          float64 // the median of the medians of diskSiteCount sites
	diskSiteCount int
	// diskSeconds and backlogSeconds are the medians of the sites' loads.
	diskSeconds, backlogSeconds float64
	// spareRelayRate is the sum of the link rates of the fast sites without a writer, less those of the sites with one.
	spareRelayRate float64
	computedAt     time.Time
}

func (p *Pool) getTypicalRates(now time.Time) typicalRates {
	if now.Sub(p.typical.computedAt) < typicalRatesInterval {
		return p.typical
	}
	p.typical = typicalRates{computedAt: now}
	var diskRates, intakeRates, siteDiskRates []int64
	for _, site := range p.sites {
		intakeRates, diskRates = intakeRates[:0], diskRates[:0]
		for _, depot := range site.depots {
			diskRates, intakeRates = append(diskRates, depot.load.GetDiskRate()), append(intakeRates, depot.load.GetIntakeRate())
		}
		site.intakeRate, siteDiskRates = findMedianRate(intakeRates), append(siteDiskRates, int64(findMedianRate(diskRates)))
		p.typical.intake = max(p.typical.intake, site.intakeRate)
	}
	siteDiskRates = slices.DeleteFunc(siteDiskRates, func(rate int64) bool { return rate == 0 })
	p.typical.disk, p.typical.diskSiteCount = findMedianRate(siteDiskRates), len(siteDiskRates)
	diskSeconds, backlogSeconds := []float64{0}, []float64{0}
	for _, site := range p.sites {
		load := p.sumLoads(now, site)
		if load.hasWriter {
			p.typical.spareRelayRate -= site.linkRate
		} else if !p.isSlow(site) {
			p.typical.spareRelayRate += site.linkRate
		}
		if load.diskSeconds > 0 {
			diskSeconds, backlogSeconds = append(diskSeconds, load.diskSeconds), append(backlogSeconds, load.backlogSeconds)
		}
	}
	p.typical.diskSeconds, p.typical.backlogSeconds = statistics.Percentile(diskSeconds, 50), statistics.Percentile(backlogSeconds, 50)
	return p.typical
}

// findMedianRate ignores the rates that are zero, and overwrites rates.
func findMedianRate(rates []int64) float64 {
	if rates = slices.DeleteFunc(rates, func(rate int64) bool { return rate <= 0 }); len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return float64(rates[len(rates)/2])
}

// GetIntakeRate returns the bytes per second that a typical depot is known to receive, or zero.
func (p *Pool) GetIntakeRate(now time.Time) float64 { return p.getTypicalRates(now).intake }

// GetIntakeRateAt is GetIntakeRate for the sites that isIncluded accepts.
func (p *Pool) GetIntakeRateAt(now time.Time, isIncluded func(exnode.Site) bool) (rate float64) {
	p.getTypicalRates(now)
	for _, site := range p.sites {
		if isIncluded(site.name) {
			rate = max(rate, site.intakeRate)
		}
	}
	return rate
}

// getDiskRate takes a depot that has reported no rate for a typical one.
func (t typicalRates) getDiskRate(depot *pooledDepot) float64 {
	return cmp.Or(float64(depot.getLoad(t.computedAt, diskRateRetention).GetDiskRate()), t.disk, t.intake, defaultDepotRate)
}

// siteLoad is the sum of the recent reports of a site's depots.
type siteLoad struct {
	queuedBytes, outboundBytes int64
	hasWriter, hasReader       bool
	// diskSeconds is how long its disks need for the fills in progress, if they share the work, and backlogSeconds for the bytes that
	// have arrived.
	diskSeconds, backlogSeconds float64
}

func (p *Pool) sumLoads(now time.Time, site *sitePool) (sum siteLoad) {
	var unsealedBytes, backlogBytes int64
	var diskRate float64
	typical := p.getTypicalRates(now)
	for _, depot := range site.depots {
		load := depot.getLoad(now, reportRetention)
		sum.queuedBytes, sum.outboundBytes = sum.queuedBytes+load.GetQueuedBytes(), sum.outboundBytes+load.GetOutboundBytes()
		sum.hasWriter, sum.hasReader = sum.hasWriter || load.GetHasWriter(), sum.hasReader || load.GetHasReader()
		backlogBytes += load.GetUnsealedBytes() - load.GetMissingBytes()
		unsealedBytes, diskRate = unsealedBytes+load.GetUnsealedBytes()+depot.unreportedBytes, diskRate+typical.getDiskRate(depot)
	}
	if typical.disk > 0 {
		sum.diskSeconds, sum.backlogSeconds = float64(unsealedBytes)/diskRate, float64(backlogBytes)/diskRate
	}
	return sum
}

// EstimateSendTime returns how long site would take to send its queue, which includes a replica of byteCount bytes.
// It is zero if that is unknown.
func (p *Pool) EstimateSendTime(now time.Time, site exnode.Site, byteCount int64) time.Duration {
	rate := p.GetLinkRate(site)
	if rate == 0 {
		return 0
	}
	return convertSeconds(float64(max(p.sumLoads(now, p.sitesByName[site]).outboundBytes, byteCount)) / rate)
}

// EstimateReceiveTime returns how long site would take to receive its queue, or zero if that is unknown.
func (p *Pool) EstimateReceiveTime(now time.Time, site exnode.Site) time.Duration {
	rate := p.GetLinkRate(site)
	if rate == 0 {
		return 0
	}
	return convertSeconds(float64(p.sumLoads(now, p.sitesByName[site]).queuedBytes) / rate)
}

// EstimateDiskTime returns how long a new replica of byteCount bytes would wait for a typical disk, or zero if that is unknown.
func (p *Pool) EstimateDiskTime(now time.Time, byteCount int64) time.Duration {
	typical := p.getTypicalRates(now)
	if typical.diskSiteCount < 2 { // the one may be the slow one
		return 0
	}
	return convertSeconds(typical.backlogSeconds + float64(byteCount)/typical.disk)
}

// EstimateSlowBacklogTime returns how long depot needs to store the fills that it has received, if its disk has under 1/slowDiskFactor
// of the typical rate. Otherwise it is zero: a long queue at an ordinary disk is load, which a duplicate would add to.
func (p *Pool) EstimateSlowBacklogTime(now time.Time, depot exnode.DepotID) time.Duration {
	load := p.states[depot].getLoad(now, reportRetention)
	rate, typical := float64(load.GetDiskRate()), p.getTypicalRates(now)
	if rate <= 0 || typical.diskSiteCount >= 2 && slowDiskFactor*rate > typical.disk { // a single site may be the slow one
		return 0
	}
	return convertSeconds(float64(load.GetUnsealedBytes()-load.GetMissingBytes()) / rate)
}

// AreDisksBehind reports whether the disks of most sites in use have enough work, which is twice QueueTime and five replicas of
// byteCount bytes.
func (p *Pool) AreDisksBehind(now time.Time, byteCount int64) bool {
	typical := p.getTypicalRates(now)
	return typical.backlogSeconds > 2*QueueTime.Seconds() && typical.backlogSeconds*typical.disk > float64(5*byteCount)
}

// HasFullHostLinks reports whether each depot of site has, on average, a replica of byteCount bytes yet to receive from that site, and
// needs long for that.
func (p *Pool) HasFullHostLinks(now time.Time, site exnode.Site, byteCount int64) bool {
	var missingBytes, intakeRate int64
	depots := cmp.Or(p.sitesByName[site], &sitePool{}).depots
	for _, depot := range depots {
		load := depot.getLoad(now, reportRetention)
		missingBytes += load.GetMissingBytes() - load.GetQueuedBytes() + depot.unreportedBytes
		intakeRate += cmp.Or(depot.load.GetIntakeRate(), int64(p.GetIntakeRate(now)))
	}
	return intakeRate > 0 && missingBytes >= byteCount*int64(len(depots)) &&
		convertSeconds(float64(missingBytes)/float64(intakeRate)) > QueueTime/4
}

// HasSlowDisks reports whether the disks of site have over QueueTime of work, and more than those of most sites in use.
func (p *Pool) HasSlowDisks(now time.Time, site exnode.Site) bool {
	return p.sitesByName[site] != nil &&
		p.sumLoads(now, p.sitesByName[site]).diskSeconds > max(QueueTime.Seconds(), p.getTypicalRates(now).diskSeconds)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, maxEstimate.Seconds()) * float64(time.Second))
}
