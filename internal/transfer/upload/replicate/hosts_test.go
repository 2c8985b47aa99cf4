package replicate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/placement"
)

// hostPool is sites whose depots have their own links and disks, and writing hosts at site-0. Rates are bytes per second.
type hostPool struct {
	siteRates                      []float64
	depotCount, writerCount        int
	writerRate, hostRate, diskRate float64
	// unevenness is the factor by which a depot's rates may be lower than hostRate and diskRate, minus 1.
	unevenness        float64
	hasNoLocalDepots  bool
	minRoundTrip      time.Duration
	maxExtraRoundTrip time.Duration
	// startFault, if set, is called after a third of the bound.
	startFault func(*fakeDepots)
	// prepare, if set, is called before the run.
	prepare func(*fakeDepots)
}

// hostPoolResult has shares: of the bound, of the run that the writers sent and that their site holds,
// and of the fullest depot over its site's mean.
type hostPoolResult struct{ boundShare, sentShare, localShare, fullestShare float64 }

func (p hostPool) newDepots(random *rand.Rand) *fakeDepots {
	c := collaboration{depotCount: p.depotCount}
	if p.hasNoLocalDepots {
		c.depotlessIndexes = []int{0}
	}
	for _, rate := range p.siteRates {
		c.links = append(c.links, siteLink{rate, (p.minRoundTrip + time.Duration(random.Float64()*float64(p.maxExtraRoundTrip))) / 2})
	}
	depots := c.newDepots()
	for _, candidate := range depots.candidates {
		depots.network.rates[getHost(candidate.Depot)] = p.hostRate / (1 + random.Float64()*p.unevenness)
		depots.disks[candidate.ID] = &fakeDisk{rate: p.diskRate / (1 + random.Float64()*p.unevenness)}
	}
	return depots
}

// computeMaxRate returns the most bytes per second at which the writers can save three replicas.
func (p hostPool) computeMaxRate(depots *fakeDepots) float64 {
	intakes := map[exnode.Site]float64{}
	for _, candidate := range depots.candidates {
		intakes[candidate.Site] += min(depots.network.rates[getHost(candidate.Depot)], depots.disks[candidate.ID].rate)
	}
	for rate := min(p.siteRates[0], float64(p.writerCount)*p.writerRate); ; rate *= 0.999 {
		var totalIntake float64
		for index, siteRate := range p.siteRates {
			totalIntake += min(intakes[formatSite(index)], siteRate, rate)
		}
		if totalIntake >= 3*rate*0.9999 {
			return rate
		}
	}
}

// saveRun has the writers save what the healthy pool could take in boundTime.
func (p hostPool) saveRun(t *testing.T, seed uint64, boundTime time.Duration) (result hostPoolResult) {
	depots := p.newDepots(rand.New(rand.NewPCG(seed, 1)))
	totalBytes, startedAt := p.computeMaxRate(depots)*boundTime.Seconds(), time.Now()
	if p.prepare != nil {
		p.prepare(depots)
	}
	if p.startFault != nil {
		time.AfterFunc(boundTime/3, func() { p.startFault(depots) })
	}
	var writers sync.WaitGroup
	for index := range p.writerCount {
		writer := host{formatSite(0), fmt.Sprint("client-", index)}
		depots.network.setRate(writer, p.writerRate)
		writers.Go(func() { depots.saveRun(t, writer, seed<<8+uint64(index), int64(totalBytes)/int64(p.writerCount), nil) })
	}
	writers.Wait()
	result.boundShare, result.sentShare = boundTime.Seconds()/time.Since(startedAt).Seconds(), float64(depots.sentBytes.Load())/totalBytes
	siteBytes := map[exnode.Site]float64{}
	for _, candidate := range depots.candidates {
		siteBytes[candidate.Site] += float64(depots.disks[candidate.ID].storedBytes)
	}
	result.localShare = siteBytes[formatSite(0)] / totalBytes
	for _, candidate := range depots.candidates {
		if meanBytes := siteBytes[candidate.Site] / float64(p.depotCount); meanBytes >= 32<<20 {
			result.fullestShare = max(result.fullestShare, float64(depots.disks[candidate.ID].storedBytes)/meanBytes)
		}
	}
	return result
}

// slowDownDisk leaves the disk of the depot at index 2% of its rate.
func (f *fakeDepots) slowDownDisk(index int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.disks[f.candidates[index].ID].rate /= 50
}

func listHostPools() map[string]hostPool {
	slowHosts := hostPool{
		siteRates: slices.Repeat([]float64{300 * megabit}, 6), depotCount: 8, writerCount: 1,
		writerRate: 300 * megabit, hostRate: 50 * megabit, diskRate: 1e9, minRoundTrip: 60 * time.Millisecond,
	}
	hardDisks := hostPool{
		siteRates: slices.Repeat([]float64{5000 * megabit}, 8), depotCount: 25, writerCount: 4, writerRate: 1250 * megabit,
		hostRate: 250 * megabit, diskRate: 10 << 20, minRoundTrip: 40 * time.Millisecond, maxExtraRoundTrip: 210 * time.Millisecond,
	}
	fewFastSites := hardDisks
	fewFastSites.siteRates = slices.Concat(slices.Repeat([]float64{1000 * megabit}, 4), slices.Repeat([]float64{100 * megabit}, 8))
	pools := map[string]hostPool{"slow hosts": slowHosts, "hard disks": hardDisks, "few fast sites": fewFastSites}
	addVariant := func(name string, pool hostPool, change func(*hostPool)) {
		change(&pool)
		pools[name] = pool
	}
	addVariant("no local depots", slowHosts, func(p *hostPool) { p.hasNoLocalDepots = true })
	addVariant("few fast sites, no local depots", fewFastSites, func(p *hostPool) { p.hasNoLocalDepots, p.writerCount = true, 1 })
	addVariant("very slow hosts", slowHosts, func(p *hostPool) { p.depotCount, p.hostRate = 25, 15*megabit })
	addVariant("slow local site", hardDisks, func(p *hostPool) { p.depotCount, p.hostRate, p.diskRate = 12, 200*megabit, 1e9 })
	addVariant("uneven depots", hardDisks, func(p *hostPool) { p.unevenness = 2 })
	addVariant("a site slows and one is lost", hardDisks, func(p *hostPool) {
		p.writerCount, p.startFault = 2, func(depots *fakeDepots) {
			depots.network.setRate(host{site: formatSite(1)}, p.siteRates[1]/500)
			for index := range p.depotCount {
				depots.setFault(paused, 2*p.depotCount+index)
				depots.network.setRate(getHost(depots.candidates[2*p.depotCount+index].Depot), 1)
			}
		}
	})
	addVariant("depots slow", hardDisks, func(p *hostPool) {
		p.writerCount, p.startFault = 2, func(depots *fakeDepots) {
			for _, index := range []int{0, p.depotCount} {
				depots.slowDownDisk(index)
				depots.network.setRate(getHost(depots.candidates[index+1].Depot), p.hostRate/50)
			}
		}
	})
	return pools
}

// TestSimulatedHosts prints its figures with -v.
func TestSimulatedHosts(t *testing.T) {
	if *networkCount == 0 {
		t.Skip("needs -networks")
	}
	pools := listHostPools()
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		for seed := range uint64(*networkCount) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					short, long := pools[name].saveRun(t, seed, 15*time.Second), pools[name].saveRun(t, seed, time.Minute)
					t.Logf("%s: share of the bound: %.3f for 15 s, %.3f for 60 s; sent %.3f; fullest depot %.3f",
						name, short.boundShare, long.boundShare, long.sentShare, long.fullestShare)
					require.Greater(t, long.boundShare, 0.5)
				})
			})
		}
	}
}

// The times are simulated, so they do not depend on the machine.
func TestUploadUsesTheSumOfASitesHosts(t *testing.T) {
	for _, name := range []string{"slow hosts", "no local depots"} {
		synctest.Test(t, func(t *testing.T) {
			result := listHostPools()[name].saveRun(t, 1, time.Minute)
			t.Logf("%s: %+v", name, result)
			require.Greater(t, result.boundShare, 0.8, name)
			require.Less(t, result.fullestShare, 2.0, name)
			require.Less(t, result.sentShare, 1.2, name)
		})
	}
}

func TestWriterSiteIsPassedOverOnlyIfItsDepotsAreTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := listHostPools()["slow hosts"]
		pool.depotCount, pool.hostRate, pool.writerRate, pool.writerCount = 2, 1000*megabit, 70*megabit, 4
		result := pool.saveRun(t, 1, 15*time.Second)
		t.Logf("slow clients: %+v", result)
		require.Greater(t, result.localShare, 0.95)

		pool.depotCount, pool.hostRate, pool.writerRate, pool.writerCount = 3, 50*megabit, 300*megabit, 1
		pool.siteRates = slices.Repeat(pool.siteRates, 2)
		result = pool.saveRun(t, 1, 2*time.Minute)
		t.Logf("slow depots: %+v", result)
		require.Greater(t, result.boundShare, 0.7, "the writer's site can take only half")
	})
}

func TestSlowSiteOrDepotDoesNotSetThePace(t *testing.T) {
	for name, startFault := range map[string]func(*fakeDepots){
		"site": func(depots *fakeDepots) { depots.network.setRate(host{site: formatSite(1)}, 6*megabit) },
		"host": func(depots *fakeDepots) { depots.network.setRate(getHost(depots.candidates[0].Depot), megabit) },
		"disk": func(depots *fakeDepots) { depots.slowDownDisk(0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := listHostPools()["slow hosts"]
			pool.hostRate, pool.diskRate, pool.startFault = 200*megabit, 10e6, startFault
			result := pool.saveRun(t, 1, 2*time.Minute)
			t.Logf("%s: %+v", name, result)
			require.Greater(t, result.boundShare, 0.75, name)
			require.Less(t, result.sentShare, 1.2, name)
		})
	}
}

func TestSlowingOfTheWritersOwnLinkRepeatsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := listHostPools()["no local depots"]
		pool.startFault = func(depots *fakeDepots) { depots.network.setRate(host{site: formatSite(0)}, 30*megabit) }
		result := pool.saveRun(t, 1, 30*time.Second)
		t.Logf("%+v", result)
		require.Less(t, result.sentShare, 1.3)
	})
}

func TestSitesThatSeemSlowAtFirstGetTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := listHostPools()["hard disks"]
		pool.siteRates, pool.depotCount, pool.writerCount, pool.writerRate = slices.Repeat([]float64{1000 * megabit}, 6), 8, 1, 1000*megabit
		pool.diskRate = 8e6
		pool.prepare = func(depots *fakeDepots) {
			for _, index := range []int{1, 2} {
				site := host{site: formatSite(index)}
				depots.network.setRate(site, 40*megabit)
				time.AfterFunc(6*time.Second, func() { depots.network.setRate(site, 1000*megabit) })
			}
			t.Cleanup(wait.RunPeriodically(time.Second, func() {
				for _, candidate := range depots.candidates[pool.depotCount : 2*pool.depotCount] {
					depots.updateMeter(candidate.Depot, func(meter *placement.LoadMeter) { meter.RecordReader(time.Now()) })
				}
			}))
		}
		result := pool.saveRun(t, 1, 2*time.Minute)
		t.Logf("%+v", result)
		require.Greater(t, result.boundShare, 0.84, "five of the six sites can take 0.83")
	})
}
