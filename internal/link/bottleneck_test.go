package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestFindBottleneck(t *testing.T) {
	first, second := exnode.Depot{Site: "a"}, exnode.Depot{Site: "b"}
	setSites := func(a, b SiteProfile) func(*Profile) {
		return func(p *Profile) { p.Sites = map[exnode.Site]SiteProfile{"a": a, "b": b} }
	}
	newQueuedSite := func(streamSeconds, delaySeconds float64) SiteProfile {
		return SiteProfile{StreamSeconds: streamSeconds, ProbeCount: 10, QueuedCount: 9, QueueSeconds: 9 * delaySeconds}
	}
	clearSite := SiteProfile{ProbeCount: 10, QueuedCount: 1, QueueSeconds: 0.01}
	for name, test := range map[string]struct {
		change   func(*Profile)
		expected Bottleneck
	}{
		"no evidence":          {func(*Profile) {}, Bottleneck{}},
		"too short":            {func(p *Profile) { p.Seconds, p.CPUSeconds = 1, 4 }, Bottleneck{}},
		"at the rate limit":    {func(p *Profile) { p.MaxRate, p.ChargedBytes = 100, 980 }, Bottleneck{Cause: CauseRateLimit}},
		"below the rate limit": {func(p *Profile) { p.MaxRate, p.ChargedBytes = 100, 700 }, Bottleneck{}},
		"all cores":            {func(p *Profile) { p.CPUSeconds, p.LocalDiskSeconds = 38, 9 }, Bottleneck{Cause: CauseCPU}},
		"half of the cores":    {func(p *Profile) { p.CPUSeconds = 20 }, Bottleneck{}},
		"local disk":           {func(p *Profile) { p.LocalDiskSeconds, p.ActiveSeconds = 8, 2 }, Bottleneck{Cause: CauseLocalDisk}},
		"managers":             {func(p *Profile) { p.ManagerSeconds, p.ActiveSeconds = 8, 2 }, Bottleneck{Cause: CauseManagers}},
		"mixed":                {func(p *Profile) { p.ManagerSeconds, p.LocalDiskSeconds, p.ActiveSeconds = 4, 4, 2 }, Bottleneck{}},
		"idle streams": {
			func(p *Profile) { p.ActiveSeconds, p.DepotDiskSeconds = 1, map[exnode.Depot]float64{first: 90} }, Bottleneck{},
		},
		"a depot's rate limit": {
			func(p *Profile) { p.ThrottledSeconds = map[exnode.Depot]float64{first: 80, second: 5} }, Bottleneck{Cause: CauseDepotRateLimit, Depot: first},
		},
		"a depot's disk": {
			func(p *Profile) { p.DepotDiskSeconds = map[exnode.Depot]float64{first: 5, second: 80} }, Bottleneck{Cause: CauseDepotDisk, Depot: second},
		},
		"several disks":     {func(p *Profile) { p.DepotDiskSeconds = map[exnode.Depot]float64{first: 40, second: 40} }, Bottleneck{Cause: CauseDepotDisk}},
		"short disk waits":  {func(p *Profile) { p.DepotDiskSeconds = map[exnode.Depot]float64{first: 30} }, Bottleneck{}},
		"one shared queue":  {setSites(newQueuedSite(50, 0.04), newQueuedSite(50, 0.05)), Bottleneck{Cause: CauseLocalLink}},
		"separate queues":   {setSites(newQueuedSite(50, 0.01), newQueuedSite(50, 0.2)), Bottleneck{Cause: CauseSiteLink, Sites: []exnode.Site{"a", "b"}}},
		"one site's queue":  {setSites(clearSite, newQueuedSite(90, 0.05)), Bottleneck{Cause: CauseSiteLink, Sites: []exnode.Site{"b"}}},
		"a bypassed queue":  {setSites(clearSite, newQueuedSite(10, 0.05)), Bottleneck{}},
		"too few probes":    {setSites(clearSite, SiteProfile{StreamSeconds: 90, StreamBytes: 9e8, ProbeCount: 2, QueuedCount: 2}), Bottleneck{}},
		"a slow site":       {setSites(SiteProfile{StreamSeconds: 80, StreamBytes: 1e8}, clearSite), Bottleneck{Cause: CauseSlowSite, Sites: []exnode.Site{"a"}}},
		"a popular site":    {setSites(SiteProfile{StreamSeconds: 80, StreamBytes: 8e8}, clearSite), Bottleneck{}},
		"the only one used": {setSites(SiteProfile{StreamSeconds: 100, StreamBytes: 1e9}, clearSite), Bottleneck{}},
	} {
		profile := Profile{Seconds: 10, ActiveSeconds: 10, StreamSeconds: 100, CoreCount: 4, Remote: SiteProfile{StreamSeconds: 100, StreamBytes: 1e9}}
		test.change(&profile)
		require.Equal(t, test.expected, FindBottleneck(profile), name)
	}
}

func TestSamplerFollowsTheCurrentWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := NewNetwork(t.Context(), Config{}).Send
		sampler := flow.NewSampler()
		sampleWhile := func(report func()) Bottleneck {
			before := sampler.GetProfile(0, 1)
			for range 30 {
				report()
				time.Sleep(100 * time.Millisecond)
				sampler.AddSample(100*time.Millisecond, true)
			}
			return FindBottleneck(sampler.GetProfile(0, 1).Subtract(before))
		}
		require.Equal(t, Bottleneck{Cause: CauseManagers}, sampleWhile(func() {}))

		chain := []exnode.Depot{{Site: "a"}, {Site: "b"}}
		stream := flow.StartStream(chain, 1000)
		require.Equal(t, Bottleneck{Cause: CauseDepotDisk, Depot: chain[1]}, sampleWhile(func() { stream.RecordDepotWait(1, false, true) }))
		require.Equal(t, Bottleneck{Cause: CauseDepotRateLimit, Depot: chain[0]}, sampleWhile(func() { stream.RecordDepotWait(0, true, false) }))
		require.Zero(t, sampleWhile(func() {}), "a report expires")
		flow.StartStreamRead()
		require.Equal(t, Bottleneck{Cause: CauseLocalDisk}, sampleWhile(func() {}))
		flow.FinishStreamRead()

		stream.Advance(0, 400)
		stream.Finish(true)
		require.EqualValues(t, 1000, sampler.GetProfile(0, 1).Sites["a"].DepotBytes)
		flow.StartDiskWait()
		require.Equal(t, Bottleneck{Cause: CauseLocalDisk}, sampleWhile(func() {}))
	})
}
