package managerclient

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// membershipInterval is how often a client that makes no calls asks for the members.
const membershipInterval = 10 * time.Second

type membership struct {
	onGrowth    func([]Manager)
	hasNewReply atomic.Bool
	mutex       sync.Mutex // serializes addEndpoints and onGrowth
}

// FollowMembership makes the client add each manager that a reply names, so that it outlives all of its first ones. It drops
// none, because a reply may be outdated. onGrowth, if not nil, receives all managers after an addition. It must precede the first call.
func (c *Client) FollowMembership(onGrowth func([]Manager)) {
	c.membership = &membership{onGrowth: onGrowth}
	go func() {
		for wait.Sleep(c.lifetime, membershipInterval) == nil {
			if !c.membership.hasNewReply.Swap(false) {
				c.pollMembership()
			}
		}
	}()
}

// pollMembership asks the managers in turn until one names the members.
func (c *Client) pollMembership() {
	firstIndex, endpoints := int(c.preferred.Load()), c.listEndpoints()
	for offset := 0; offset < len(endpoints) && !c.membership.hasNewReply.Swap(false); offset++ {
		ctx, cancel := context.WithTimeout(c.lifetime, firstProbeTimeout)
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "/healthz", nil) // the arguments are valid
		if response, err := endpoints[(firstIndex+offset)%len(endpoints)].sendRequest(ctx, request, nil); err == nil {
			c.learnManagers(response.Header)
			_ = response.Body.Close() // it is in memory
		}
		cancel()
	}
	c.membership.hasNewReply.Store(false)
}

func (c *Client) learnManagers(header http.Header) {
	var managers []Manager
	for _, value := range header.Values(transport.MemberHeader) {
		address, site, _ := strings.Cut(value, " ")
		managers = append(managers, Manager{Address: address, Site: exnode.Site(site)})
	}
	if c.membership == nil || len(managers) == 0 {
		return
	}
	c.membership.hasNewReply.Store(true)
	c.membership.mutex.Lock()
	defer c.membership.mutex.Unlock()
	if c.addEndpoints(managers) && c.membership.onGrowth != nil {
		managers = nil
		for _, endpoint := range c.listEndpoints() {
			managers = append(managers, Manager{Address: endpoint.address, Site: endpoint.site})
		}
		c.membership.onGrowth(managers)
	}
}
