package link

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// A link counts as full only if all targets behind it show a queue. Several make it unlikely that each has one of its own.
	localTargetCount, remoteTargetCount = 3, 4
	// The probes of one round start probeSpacing apart, so that a brief stall of the network or the host does not delay them all.
	probeSpacing, locatorTimeout = 100 * time.Millisecond, 900 * time.Millisecond
	// A round trip without queues is remembered for one to two of these periods, after which a longer route is the new base.
	baseRetention = time.Hour
)

// QueueLocation says which link of a host has a queue, and so is full. journal/limiting-resource.md has the measurements.
type QueueLocation int

// These are the locations.
const (
	QueueUnknown QueueLocation = iota // no other site has answered
	QueueNowhere
	QueueAtHost // the host's own link; the state of its site's link is unknown
	QueueAtSite
)

// ChooseProbeTargets returns depots on other hosts than ownAddress: a few at site, and one at each of a few other sites.
// The choice differs among hosts, but is stable for each, so that it keeps the round trips that it has measured without load.
func ChooseProbeTargets(depots []exnode.Depot, site exnode.Site, ownAddress string) (targets []exnode.Depot) {
	ownHost, _, _ := net.SplitHostPort(ownAddress)
	countBySite := map[exnode.Site]int{}
	getRank := func(depot exnode.Depot) uint64 { return xxhash.Sum64String(ownAddress + depot.Address) }
	for _, depot := range slices.SortedFunc(slices.Values(depots), func(a, b exnode.Depot) int { return cmp.Compare(getRank(a), getRank(b)) }) {
		remoteCount := len(targets) - countBySite[site]
		if host, _, _ := net.SplitHostPort(depot.Address); host == ownHost || isOnLoopback(depot) {
			continue
		}
		if depot.Site == site && countBySite[site] < localTargetCount ||
			depot.Site != site && countBySite[depot.Site] == 0 && remoteCount < remoteTargetCount {
			targets = append(targets, depot)
			countBySite[depot.Site]++
		}
	}
	return targets
}

// QueueLocator finds the full link of a host from TCP handshakes. A queue on the host's own link delays those with every
// target, and one on its site's link only those with other sites. It is not safe for concurrent use.
type QueueLocator struct {
	Site             exnode.Site
	MeasureRoundTrip func(ctx context.Context, address string) (time.Duration, error)

	// bases has the least round trips of the current period, and of the previous one.
	bases     [2]RoundTrips
	rotatedAt time.Time
}

// RestoreRoundTrips takes round trips without queues, for a caller whose load starts with its first probe.
func (l *QueueLocator) RestoreRoundTrips(roundTrips RoundTrips) { l.bases[0] = roundTrips }

// LocateQueue probes targets in a random order, and skips those that cannot change the result.
// A site's first probe shows no queue, so it should precede the load.
func (l *QueueLocator) LocateQueue(ctx context.Context, targets []exnode.Depot) QueueLocation {
	spacing := probeSpacing
	if time.Since(l.rotatedAt) >= baseRetention { // as in the first round, which may have only a moment before the load
		l.bases, l.rotatedAt, spacing = [2]RoundTrips{{}, l.bases[0]}, time.Now(), 0
	}
	var mutex sync.Mutex
	var localQueues, remoteQueues []bool
	var probes sync.WaitGroup
	for order, index := range rand.Perm(len(targets)) {
		site, queues := targets[index].Site, &remoteQueues
		if site == l.Site {
			queues = &localQueues
		}
		if order > 0 && wait.Sleep(ctx, spacing) != nil {
			break
		}
		mutex.Lock()
		isDecided := slices.Contains(remoteQueues, false) || slices.Contains(*queues, false)
		mutex.Unlock()
		if isDecided && spacing > 0 {
			continue
		}
		probes.Go(func() {
			roundTrip := l.probeTarget(ctx, targets[index])
			mutex.Lock()
			defer mutex.Unlock()
			base := min(cmp.Or(l.bases[0][site], math.MaxInt64), cmp.Or(l.bases[1][site], math.MaxInt64))
			if roundTrip > 0 && roundTrip < locatorTimeout {
				l.bases[0][site] = min(cmp.Or(l.bases[0][site], roundTrip), roundTrip)
			}
			if roundTrip > 0 && base < math.MaxInt64 { // a firewall may drop every probe of a site
				*queues = append(*queues, roundTrip-base > queueThreshold)
			}
		})
	}
	probes.Wait()
	switch {
	case len(remoteQueues) == 0:
		return QueueUnknown
	case slices.Contains(remoteQueues, false):
		return QueueNowhere
	case len(localQueues) == 0 || slices.Contains(localQueues, false):
		return QueueAtSite
	default:
		return QueueAtHost
	}
}

// probeTarget returns locatorTimeout for a probe that timed out, as in a deep queue, and zero for one that was refused.
func (l *QueueLocator) probeTarget(ctx context.Context, target exnode.Depot) time.Duration {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, locatorTimeout)
	defer cancel()
	if roundTrip, err := l.MeasureRoundTrip(ctx, target.Address); err == nil {
		return roundTrip
	} else if time.Since(startedAt) >= locatorTimeout {
		return locatorTimeout
	}
	return 0
}
