package link

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	// minProfileTime is the shortest time from which anything is concluded.
	minProfileTime = 2 * time.Second
	// dominantShare of the time must go to one cause for it to be named.
	dominantShare = 0.6
	// saturatedShare of a rate limit or of the cores counts as all of it.
	saturatedShare = 0.85
	// A path is judged from minProbeCount probes. It is full if fullPathShare of them met a queue, and clear below clearPathShare.
	minProbeCount                 = 4
	fullPathShare, clearPathShare = 0.6, 0.25
	// Paths that share one queue have delays within this factor.
	sharedQueueFactor = 2
	// The streams of a slow site get less than this share of the other streams' rate.
	slowSiteRateShare = 0.33
)

// Cause is a kind of bottleneck.
type Cause int

// The causes that [FindBottleneck] can tell apart.
const (
	CauseUnknown Cause = iota
	CauseRateLimit
	CauseCPU
	CauseLocalDisk
	CauseManagers
	CauseDepotRateLimit
	CauseDepotDisk
	// CauseLocalLink is an equal queue on all paths. It is on the link of this host or its site, unless the links of all others are alike and full.
	CauseLocalLink
	CauseSiteLink
	// CauseSlowSite is a site that is slow without a queue on its path.
	CauseSlowSite
)

// Bottleneck is what limits a flow. The zero value means that the measurements do not show it.
type Bottleneck struct {
	Cause Cause
	// Depot is set for a depot's cause, unless that is spread over several depots.
	Depot exnode.Depot
	// Sites, which are sorted, are set for CauseSiteLink and CauseSlowSite.
	Sites []exnode.Site
}

// FindBottleneck names the cause that accounts for most of a profile's time. Direct evidence comes
// first, because a full CPU also delays probes, and a slow depot also makes its site look slow.
func FindBottleneck(p Profile) Bottleneck {
	switch {
	case p.Seconds < minProfileTime.Seconds():
		return Bottleneck{}
	case p.MaxRate > 0 && p.ChargedBytes >= saturatedShare*p.MaxRate*p.Seconds:
		return Bottleneck{Cause: CauseRateLimit}
	case p.CoreCount > 0 && p.CPUSeconds >= saturatedShare*p.CoreCount*p.Seconds:
		return Bottleneck{Cause: CauseCPU}
	case p.LocalDiskSeconds >= dominantShare*p.Seconds:
		return Bottleneck{Cause: CauseLocalDisk}
	case p.ManagerSeconds >= dominantShare*p.Seconds:
		return Bottleneck{Cause: CauseManagers}
	case p.ActiveSeconds < dominantShare*p.Seconds:
		return Bottleneck{} // the streams were mostly idle, so nothing beyond this host was the limit
	}
	if depot, isDominant := findDominantDepot(p.ThrottledSeconds, p.StreamSeconds); isDominant {
		return Bottleneck{Cause: CauseDepotRateLimit, Depot: depot}
	}
	if depot, isDominant := findDominantDepot(p.DepotDiskSeconds, p.StreamSeconds); isDominant {
		return Bottleneck{Cause: CauseDepotDisk, Depot: depot}
	}
	if found := findFullLink(p); found.Cause != CauseUnknown {
		return found
	}
	return findSlowSite(p)
}

// findDominantDepot reports whether the waits are most of streamSeconds, and returns the depot that has most of them, if one does.
func findDominantDepot(waitSeconds map[exnode.Depot]float64, streamSeconds float64) (dominant exnode.Depot, isDominant bool) {
	var totalSeconds float64
	for _, seconds := range waitSeconds {
		totalSeconds += seconds
	}
	for depot, seconds := range waitSeconds {
		if seconds >= dominantShare*totalSeconds {
			dominant = depot
		}
	}
	return dominant, totalSeconds > 0 && totalSeconds >= dominantShare*streamSeconds
}

func findFullLink(p Profile) Bottleneck {
	var fullSites []exnode.Site
	var delays []float64
	var streamSeconds float64
	hasClearPath := false
	for _, site := range slices.Sorted(maps.Keys(p.Sites)) {
		switch measured := p.Sites[site]; {
		case measured.ProbeCount < minProbeCount:
		case measured.QueuedCount >= fullPathShare*measured.ProbeCount:
			fullSites, delays = append(fullSites, site), append(delays, measured.QueueSeconds/measured.QueuedCount)
			streamSeconds += measured.StreamSeconds
		case measured.QueuedCount < clearPathShare*measured.ProbeCount:
			hasClearPath = true
		}
	}
	switch {
	case len(fullSites) == 0 || streamSeconds < dominantShare*p.StreamSeconds:
		return Bottleneck{}
	case len(fullSites) > 1 && !hasClearPath && slices.Max(delays) <= sharedQueueFactor*slices.Min(delays):
		return Bottleneck{Cause: CauseLocalLink}
	default:
		return Bottleneck{Cause: CauseSiteLink, Sites: fullSites}
	}
}

// findSlowSite looks for one site that holds most streams, each at a small part of the rate of those that avoid it.
func findSlowSite(p Profile) Bottleneck {
	var slowSites []exnode.Site
	for site, measured := range p.Sites {
		otherSeconds, otherBytes := p.Remote.StreamSeconds-measured.StreamSeconds, p.Remote.StreamBytes-measured.StreamBytes
		if measured.StreamSeconds >= dominantShare*p.StreamSeconds && otherBytes >= maxMinUnitBytes &&
			measured.StreamBytes*otherSeconds < slowSiteRateShare*otherBytes*measured.StreamSeconds {
			slowSites = append(slowSites, site)
		}
	}
	if len(slowSites) != 1 {
		return Bottleneck{}
	}
	return Bottleneck{Cause: CauseSlowSite, Sites: slowSites}
}
