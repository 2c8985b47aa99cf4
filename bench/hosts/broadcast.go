//go:build linux

package main

import "time"

// The writer is the last site of 60 Mbit/s, and the sites before it follow.
const broadcastWriterSite = 19

func init() {
	scenarios["broadcast"] = scenario{
		"forty sites of 6 to 160 Mbit/s with depots in memory; 19 follow one writer", buildBroadcastNetwork, measureBroadcast,
	}
}

// buildBroadcastNetwork returns the forty sites of docs/performance.md, at a fifth of their rates and with three depots each.
func buildBroadcastNetwork() (sites network) {
	for _, group := range []struct {
		count               int
		megabits            float64
		nearDelay, farDelay time.Duration // in milliseconds
	}{{6, 160, 10, 50}, {14, 60, 15, 60}, {14, 20, 20, 80}, {6, 6, 50, 50}} {
		for index := range group.count {
			s := newSite(group.megabits, 3, 1000, 0).withClients(1, 1000)
			s.roundTrip = 2 * time.Millisecond * []time.Duration{group.nearDelay, group.farDelay}[index%2]
			sites = append(sites, s)
		}
	}
	return sites.withManagers(0).withVariation()
}

func measureBroadcast(t *trial) error {
	rate, followers := t.network[broadcastWriterSite].getLinkRate(), make([]int, broadcastWriterSite)
	for index := range followers {
		followers[index] = index
	}
	r, err := t.generateRun("run", 1, rate*runDuration.Seconds())
	if err != nil {
		return err
	}
	var putTime time.Duration
	step, err := t.measureStep(func() (err error) {
		putTime, err = t.deliverRun(r, broadcastWriterSite, followers...)
		return err
	})
	if err != nil {
		return err
	}
	t.addTime("put", putTime, computeTransferTime(r.size, rate))
	t.addTime("delivery", step.elapsed, computeTransferTime(r.size, rate))
	return t.checkDownloads(r, followers...)
}
