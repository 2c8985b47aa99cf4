//go:build linux

package main

import (
	"errors"
	"flag"
	"slices"
	"time"
)

var longRoundTrip = flag.Duration("long-round-trip", 100*time.Millisecond, "round trip of the scenarios long-get and long-get-depots")

func init() {
	for name, depotCount := range map[string]int{"long-get": 0, "long-get-depots": 8} {
		description := "one client at 10 Gbit/s gets a run from five distant sites of depots in memory"
		if depotCount > 0 {
			description += ", beside its own"
		}
		scenarios[name] = scenario{description, func() network { return buildLongNetwork(depotCount) }, measureLongGet}
	}
}

// buildLongNetwork returns the reader's site last.
func buildLongNetwork(readerDepotCount int) network {
	const megabits = 10_000
	storage := newSite(megabits, 8, megabits, 0).withClients(1, megabits)
	sites := append(slices.Repeat(network{storage}, 5), newSite(megabits, readerDepotCount, megabits, 0).withClients(1, megabits))
	for index := range sites {
		sites[index].roundTrip = *longRoundTrip
	}
	return sites.withManagers(0).withVariation()
}

// measureLongGet stops the reader's depots during the put, so that every byte crosses the long path.
func measureLongGet(t *trial) error {
	readerSite := len(t.network) - 1
	if err := t.Stop(t.depots[readerSite]...); err != nil {
		return err
	}
	r, err := t.saveUnmeasuredRun("run", 1, t.network[readerSite].getClientRate()*runDuration.Seconds())
	if err := errors.Join(err, t.Start(t.ctx, t.depots[readerSite]...), t.WaitUntilReady(t.ctx)); err != nil {
		return err
	}
	_, err = t.measureRead("get", r, readerSite)
	return err
}
