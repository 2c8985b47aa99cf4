package replicate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	networkStep = 25 * time.Millisecond
	// initialWindowBytes is what the connections of one transfer move in its first round trip.
	initialWindowBytes = 256 << 10
)

// siteLink is the link of a site, with the same rate in each direction.
type siteLink struct {
	rate  float64       // bytes per second
	delay time.Duration // added to what the site sends
}

// host is a client or a depot.
type host struct {
	site exnode.Site
	name string
}

func getHost(depot exnode.Depot) host { return host{depot.Site, string(depot.ID[:])} }

// fluidFlow is one transfer. The network's mutex guards movedBytes.
type fluidFlow struct {
	from, to   host
	size       float64
	maxRate    float64
	startsAt   time.Time
	getLimit   func() float64 // of movedBytes: what the source has; may be nil
	onBytes    func(byteCount int64)
	movedBytes float64
	done       chan struct{}
	path       []*linkBudget
}

// fluidNetwork shares the links among flows in the max-min fair way. A site or host without a rate has no limit.
type fluidNetwork struct {
	links map[exnode.Site]siteLink

	mutex sync.Mutex // also held during the callbacks of flows
	// rates has the bytes per second of each host's link. A host without a name stands for its site's link.
	rates   map[host]float64
	budgets map[linkDirection]*linkBudget
	flows   []*fluidFlow
	timer   *time.Timer
}

func (n *fluidNetwork) getRoundTrip(from, to exnode.Site) time.Duration {
	if from == to {
		return 0
	}
	return n.links[from].delay + n.links[to].delay
}

func (n *fluidNetwork) setRate(limited host, rate float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rates[limited] = rate
}

func (n *fluidNetwork) startFlow(flow *fluidFlow) (stop func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	flow.path = n.listBudgets(flow)
	if flow.done, n.flows = make(chan struct{}), append(n.flows, flow); n.timer == nil {
		n.timer = time.AfterFunc(networkStep, n.advanceFlows)
	}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.flows = slices.DeleteFunc(n.flows, func(other *fluidFlow) bool { return other == flow })
	}
}

// computeDemand returns the bytes that flow could move in one step on idle links.
func (n *fluidNetwork) computeDemand(flow *fluidFlow) float64 {
	age, rate, limit := time.Since(flow.startsAt).Seconds(), flow.maxRate, flow.size
	if age < 0 {
		return 0
	}
	if roundTrip := n.getRoundTrip(flow.from.site, flow.to.site).Seconds(); roundTrip > 0 {
		rate = min(rate, initialWindowBytes*math.Exp2(age/roundTrip)/roundTrip)
	}
	if flow.getLimit != nil {
		limit = min(limit, flow.getLimit())
	}
	return max(0, min(rate*networkStep.Seconds(), limit-flow.movedBytes))
}

type linkDirection struct {
	host      host
	isInbound bool
}

// linkBudget is the state of one linkDirection during one step.
type linkBudget struct {
	unusedBytes, fairShare float64
	risingCount            int
}

// listBudgets returns the budgets of the links that flow crosses, and creates the missing ones.
func (n *fluidNetwork) listBudgets(flow *fluidFlow) (path []*linkBudget) {
	links := []linkDirection{{flow.from, false}, {flow.to, true}}
	if flow.from.site != flow.to.site {
		links = append(links, linkDirection{host{site: flow.from.site}, false}, linkDirection{host{site: flow.to.site}, true})
	}
	for _, link := range links {
		if n.rates[link.host] > 0 {
			n.budgets[link] = cmp.Or(n.budgets[link], &linkBudget{})
			path = append(path, n.budgets[link])
		}
	}
	return path
}

// shareLinks raises the shares of all flows together, until each meets its demand or a full link.
func (n *fluidNetwork) shareLinks() []float64 {
	shares, demands := make([]float64, len(n.flows)), make([]float64, len(n.flows))
	for link, budget := range n.budgets {
		budget.unusedBytes = n.rates[link.host] * networkStep.Seconds()
	}
	var rising []int
	for index, flow := range n.flows {
		demands[index], rising = n.computeDemand(flow), append(rising, index)
	}
	for links := slices.Collect(maps.Values(n.budgets)); len(rising) > 0; {
		for _, index := range rising {
			for _, link := range n.flows[index].path {
				link.risingCount++
			}
		}
		for _, link := range links {
			link.fairShare, link.risingCount = link.unusedBytes/float64(link.risingCount), 0
		}
		rising = slices.DeleteFunc(rising, func(index int) bool {
			added := demands[index] - shares[index]
			for _, link := range n.flows[index].path {
				added = max(0, min(added, link.fairShare))
			}
			for _, link := range n.flows[index].path {
				link.unusedBytes -= added
			}
			shares[index] += added
			return added <= shares[index]/1000 || shares[index] >= demands[index]
		})
	}
	return shares
}

func (n *fluidNetwork) advanceFlows() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, share := range n.shareLinks() {
		if flow := n.flows[index]; share > 0 {
			before := int64(flow.movedBytes)
			if flow.movedBytes += share; flow.movedBytes > flow.size-0.001 {
				flow.movedBytes = flow.size
				defer close(flow.done)
			}
			flow.onBytes(int64(flow.movedBytes) - before)
		}
	}
	if n.timer = nil; len(n.flows) > 0 {
		n.timer = time.AfterFunc(networkStep, n.advanceFlows)
	}
}
