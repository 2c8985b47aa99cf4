package replicate

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

var (
	networkCount = flag.Int("networks", 0, "number of networks of each kind that the TestSimulated tests measure")
	depotCount   = flag.Int("depots", 15, "number of depots at each site of TestSimulatedNetworks")
)

const megabit = 1e6 / 8

// collaboration is sites and the writers among them. It runs the real schedulers, placement and admission on a fluid network.
type collaboration struct {
	links         []siteLink // by site index
	writerIndexes []int
	// depotlessIndexes are the sites without depots.
	depotlessIndexes []int
	// depotCount is the number of depots at each other site, and 1 by default.
	depotCount int
}

func formatSite(index int) exnode.Site { return exnode.Site(fmt.Sprint("site-", index)) }

// newFortySites returns the network of docs/performance.md.
func newFortySites() collaboration {
	var c collaboration
	for _, group := range []struct{ count, writerCount, megabits, nearDelay, farDelay int }{{6, 6, 800, 10, 50}, {14, 8, 300, 15, 60}, {14, 5, 100, 20, 80}, {6, 1, 30, 50, 50}} {
		for index := range group.count {
			if index < group.writerCount {
				c.writerIndexes = append(c.writerIndexes, len(c.links))
			}
			delay := []int{group.nearDelay, group.farDelay}[index%2]
			c.links = append(c.links, siteLink{float64(group.megabits) * megabit, time.Duration(delay) * time.Millisecond})
		}
	}
	return c
}

// drawCollaboration returns 40 sites with links from 10 to 1,000 Mbit/s. Half have a writer, and four no depot.
func drawCollaboration(seed uint64) collaboration {
	random := rand.New(rand.NewPCG(seed, 0))
	c := collaboration{writerIndexes: random.Perm(40)[:20], depotlessIndexes: random.Perm(40)[:4]}
	for range 40 {
		c.links = append(c.links, siteLink{10 * math.Pow(100, random.Float64()) * megabit, time.Duration(10+random.IntN(70)) * time.Millisecond})
	}
	return c
}

// computeBound returns the least seconds in which each writer can save what its link carries in linkSeconds.
func (c collaboration) computeBound(linkSeconds float64) float64 {
	var receivedBytes, totalRate float64
	for index, link := range c.links {
		remoteCount := 3.0
		if !slices.Contains(c.depotlessIndexes, index) {
			remoteCount, totalRate = 2, totalRate+link.rate
		}
		if slices.Contains(c.writerIndexes, index) {
			receivedBytes += remoteCount * link.rate * linkSeconds
		}
	}
	return max(linkSeconds, receivedBytes/totalRate)
}

func (c collaboration) newDepots() *fakeDepots {
	depots := newFakeDepots(len(c.links), max(1, c.depotCount))
	depots.network.links = map[exnode.Site]siteLink{}
	for index, link := range c.links {
		site := formatSite(index)
		depots.network.links[site], depots.network.rates[host{site: site}] = link, link.rate
		if slices.Contains(c.depotlessIndexes, index) {
			depots.candidates = slices.DeleteFunc(depots.candidates, func(c placement.Candidate) bool { return c.Site == site })
		}
	}
	for index := range depots.candidates {
		depots.candidates[index].Address = string(depots.candidates[index].Site)
	}
	return depots
}

// saveRun saves byteCount bytes from writer, in the extents of files of 256 MiB. Their bytes are never read.
func (f *fakeDepots) saveRun(t *testing.T, writer host, tag uint64, byteCount int64, onProgress func(int64)) {
	site := writer.site
	var remainingBytes atomic.Int64
	remainingBytes.Store(byteCount)
	network := link.NewNetwork(t.Context(), link.Config{
		Site: site, ProbeDepot: f.probeDepot, MaxProbeBackoff: testTimeout / 4, MaxStreams: 1024,
		MeasureRoundTrip: func(_ context.Context, address string) (time.Duration, error) {
			return max(100*time.Microsecond, f.network.getRoundTrip(site, exnode.Site(address))), nil
		},
	})
	scheduler := Start(t.Context(), Config{
		Depots: fakeClient{f, writer}, Candidates: f.candidates, Network: network, Policy: exnode.Policy{MinReplicas: 3}, WriterSite: site,
		Tag: tag, Timeout: testTimeout, GetRemainingBytes: remainingBytes.Load,
		OnSent: func(sentBytes, _ int64) { f.sentBytes.Add(sentBytes) },
	})
	defer scheduler.Close()
	var jobs sync.WaitGroup
	for offset := int64(0); offset < byteCount; {
		fileSize, length := min(256<<20, byteCount-offset>>28<<28), int64(16<<20)
		for length > 4<<20 && length*length > fileSize<<20 {
			length /= 2
		}
		extent := &Extent{Offset: offset, Length: min(length, byteCount-offset), Digest: exnode.Digest{1}, Data: bytes.NewReader(nil), hashes: exnode.BlockHashes{1}}
		if extent.Length <= MaxBatchBytes {
			extent.Digest, extent.hashes, extent.Data = exnode.Digest{}, nil, readerAtFunc(func(buffer []byte, _ int64) (int, error) { clear(buffer); return len(buffer), nil })
		}
		job := &Job{Extents: []*Extent{extent}, OnProgress: onProgress}
		scheduler.Submit(job)
		jobs.Go(func() {
			assert.NoError(t, scheduler.Wait(t.Context(), job))
			scheduler.Release(job)
			remainingBytes.Add(-extent.Length)
		})
		offset += extent.Length
	}
	jobs.Wait()
}

// runWriters returns the bound as a share of the time until the last writer has finished.
func (c collaboration) runWriters(t *testing.T, depots *fakeDepots, seed uint64, linkSeconds float64) float64 {
	startedAt := time.Now()
	var writers sync.WaitGroup
	for _, index := range c.writerIndexes {
		writers.Go(func() {
			depots.saveRun(t, host{formatSite(index), "client"}, seed<<8+uint64(index), int64(c.links[index].rate*linkSeconds), nil)
		})
	}
	writers.Wait()
	return c.computeBound(linkSeconds) / time.Since(startedAt).Seconds()
}

// The times are simulated, so they do not depend on the machine.
func TestWritersUseMostOfAllLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := collaboration{writerIndexes: []int{0, 1, 4, 7}}
		for _, megabits := range []float64{400, 400, 400, 400, 100, 100, 100, 100, 20, 20} {
			c.links = append(c.links, siteLink{megabits * megabit, 40 * time.Millisecond})
		}
		share := c.runWriters(t, c.newDepots(), 1, 60)
		t.Logf("share of the bound: %.3f", share)
		require.Greater(t, share, 0.7)
	})
}

// TestSimulatedNetworks prints its figures with -v.
func TestSimulatedNetworks(t *testing.T) {
	if *networkCount == 0 {
		t.Skip("needs -networks")
	}
	for seed := range uint64(*networkCount) {
		lone := newFortySites()
		lone.writerIndexes = []int{6}
		for name, c := range map[string]collaboration{"forty": newFortySites(), "drawn": drawCollaboration(seed), "lone": lone} {
			c.depotCount = *depotCount
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					depots := c.newDepots()
					first, second, long := c.runWriters(t, depots, seed, 10), c.runWriters(t, depots, seed, 10), c.runWriters(t, depots, seed, 60)
					t.Logf("%s: share of the bound: %.3f on a new cluster, %.3f again, %.3f for long runs", name, first, second, long)
					require.Greater(t, long, 0.7)
				})
			})
		}
	}
}

func TestProgressMovesWithinExtentsAndFewAreOpen(t *testing.T) {
	for _, depotlessIndexes := range [][]int{nil, {0}} {
		synctest.Test(t, func(t *testing.T) {
			const rate, totalBytes = 40 * megabit, 1 << 30
			c := collaboration{links: slices.Repeat([]siteLink{{rate, 40 * time.Millisecond}}, 6), depotlessIndexes: depotlessIndexes}
			depots := c.newDepots()
			var reportedBytes atomic.Int64
			var writer sync.WaitGroup
			writer.Go(func() {
				depots.saveRun(t, host{formatSite(0), "client"}, 1, totalBytes, func(byteCount int64) { reportedBytes.Add(byteCount) })
			})
			time.Sleep(3 * time.Second)
			assert.Positive(t, reportedBytes.Load(), "no extent can be complete yet")
			time.Sleep(97 * time.Second)
			depots.mutex.Lock()
			assert.LessOrEqual(t, len(depots.fills), 3*16)
			depots.mutex.Unlock()
			assert.Greater(t, float64(reportedBytes.Load()), 0.7*100*rate)
			writer.Wait()
			require.EqualValues(t, totalBytes, reportedBytes.Load())
		})
	}
}
