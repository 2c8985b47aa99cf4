package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	shortRatePeriod = 4 * time.Minute
	// Rates are collected again after minRateInterval, and after rateIntervalPerDepot for each depot.
	minRateInterval, rateIntervalPerDepot = 2 * time.Second, 20 * time.Millisecond
	// A page waits at most maxRateWait, and only if the last rates are older than maxRateAge. So a slow depot does not delay it.
	maxRateWait, maxRateAge = time.Second, time.Minute
	maxLimitCount           = 8
	plotHeight              = 100 // of the viewBox in rates.html
)

// rateCache collects the rates of one period in the background.
type rateCache struct {
	mutex             sync.Mutex
	history           client.RateHistory
	err               error
	loadedAt, staleAt time.Time
	loaded            chan struct{} // nil unless a collection runs, and closed when it ends
}

// getHistory returns a zero history while the first collection runs.
func (c *rateCache) getHistory(ctx context.Context, cluster Cluster, period time.Duration) (client.RateHistory, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loaded == nil && time.Now().After(c.staleAt) {
		c.loaded = make(chan struct{})
		go c.collectHistory(context.WithoutCancel(ctx), cluster, period)
	}
	if loaded := c.loaded; loaded != nil && time.Since(c.loadedAt) > maxRateAge {
		c.history, c.err = client.RateHistory{}, nil
		c.mutex.Unlock()
		select {
		case <-loaded:
		case <-time.After(maxRateWait):
		}
		c.mutex.Lock()
	}
	return c.history, c.err
}

func (c *rateCache) collectHistory(ctx context.Context, cluster Cluster, period time.Duration) {
	history, err := cluster.GetRateHistory(ctx, period)
	interval := minRateInterval
	for _, site := range history.Sites {
		interval += time.Duration(len(site.Depots)) * rateIntervalPerDepot
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.loaded)
	c.history, c.err, c.loadedAt, c.staleAt, c.loaded = history, err, time.Now(), time.Now().Add(interval), nil
}

// ratePlot shows a site or a depot.
type ratePlot struct {
	Name   string
	Site   exnode.Site // that the name links to, if any
	Series []rateSeries
	// Limit is its first, if it has one.
	Limit *client.Limit
}

type rateSeries struct {
	Label    string // also a CSS class
	PeakRate int64
	Path     string // in SVG's syntax

	rates []int64
}

type ratesModel struct {
	client.RateHistory
	Error   error
	IsShort bool
	Site    exnode.Site // empty in the overview
	Plots   []ratePlot
	// MaxRate is the top of every plot, so that a slow site looks slow.
	MaxRate           int64
	OmittedLimitCount int
}

// loadRates plots every site or, if site is set, that site and its depots.
func (h *pageHandler) loadRates(request *http.Request, site exnode.Site) (model ratesModel) {
	cache, period := &h.hourRates, client.MaxRatePeriod
	if model.Site, model.IsShort = site, request.FormValue("period") == "short"; model.IsShort {
		cache, period = &h.shortRates, shortRatePeriod
	}
	model.RateHistory, model.Error = cache.getHistory(request.Context(), h.cluster, period)
	model.Limits = slices.DeleteFunc(slices.Clone(model.Limits), func(limit client.Limit) bool { return site != "" && limit.Site != site })
	for _, shown := range model.Sites {
		switch site {
		case "":
			plot := ratePlot{Name: string(shown.Site), Site: shown.Site}
			model.addPlot(plot, shown.Rates, func(limit client.Limit) bool { return limit.Site == shown.Site })
		case shown.Site:
			model.addPlot(ratePlot{Name: "With other sites"}, shown.Rates, func(limit client.Limit) bool { return limit.Depot == "" })
			for _, depot := range shown.Depots {
				model.addPlot(ratePlot{Name: depot.Name}, depot.Rates, func(limit client.Limit) bool { return limit.Depot == depot.Name })
			}
		}
	}
	for _, plot := range model.Plots {
		for index, series := range plot.Series {
			plot.Series[index].Path = formatStepPath(series.rates, model.MaxRate)
		}
	}
	model.OmittedLimitCount = max(0, len(model.Limits)-maxLimitCount)
	model.Limits = model.Limits[:len(model.Limits)-model.OmittedLimitCount]
	return model
}

func (m *ratesModel) addPlot(plot ratePlot, rates client.Rates, isOwnLimit func(client.Limit) bool) {
	plot.Series = []rateSeries{{Label: "in", rates: rates.Inbound}, {Label: "out", rates: rates.Outbound}, {Label: "disk", rates: rates.Disk}}
	for index, series := range plot.Series {
		plot.Series[index].PeakRate = slices.Max(series.rates)
		m.MaxRate = max(m.MaxRate, plot.Series[index].PeakRate)
	}
	if index := slices.IndexFunc(m.Limits, isOwnLimit); index >= 0 {
		plot.Limit = &m.Limits[index]
	}
	m.Plots = append(m.Plots, plot)
}

// FindLimit returns the first limit of site in the overview, or nil.
func (m ratesModel) FindLimit(site exnode.Site) *client.Limit {
	if index := slices.IndexFunc(m.Plots, func(plot ratePlot) bool { return plot.Site == site }); index >= 0 {
		return m.Plots[index].Limit
	}
	return nil
}

// formatStepPath draws each rate one unit wide. It rounds up, so that any traffic is visible.
func formatStepPath(rates []int64, maxRate int64) string {
	var path strings.Builder
	fmt.Fprintf(&path, "M0 %d", plotHeight)
	var lastHeight int64
	for index, rate := range rates {
		if height := (rate*plotHeight + max(maxRate, 1) - 1) / max(maxRate, 1); height != lastHeight {
			fmt.Fprintf(&path, "H%dV%d", index, plotHeight-height)
			lastHeight = height
		}
	}
	fmt.Fprintf(&path, "H%dV%d", len(rates), plotHeight)
	return path.String()
}
