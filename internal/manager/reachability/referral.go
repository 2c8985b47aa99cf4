package reachability

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	referralInterval = time.Second
	// maxReferralDelay leaves a waiting client half of its default timeout.
	maxReferralDelay = 30 * time.Second
)

// Referrer sends clients to another manager while one connects to more sites than this one.
// This one could not confirm or verify the replicas there, and would call them unreachable.
// The manager that misses the fewest sites never refers anybody. All functions are required.
type Referrer struct {
	ListBlockedSites func() (outbound, inbound []string)
	SurveyManagers   func(context.Context) []survey.Reply
	GetGroupStatus   func() consensus.Status

	reason atomic.Pointer[string] // nil while this manager serves
}

// Run compares this manager with the others, whenever it misses a site, until ctx ends.
func (r *Referrer) Run(ctx context.Context) {
	blockedSince := map[string]time.Time{}
	for wait.Sleep(ctx, referralInterval) == nil {
		blockedSites := r.listLastingBlocks(blockedSince)
		var reason *string
		isBetter := func(reply survey.Reply) bool { return missesFewerSites(reply.Status, blockedSites) }
		if len(blockedSites) > 0 && slices.ContainsFunc(r.SurveyManagers(ctx), isBetter) {
			reason = new(fmt.Sprintf("this manager cannot connect to the depots at %s, and another one connects to more sites", strings.Join(blockedSites, ", ")))
		}
		r.reason.Store(reason)
	}
}

// missesFewerSites reports whether the manager with status serves, and misses fewer sites than blockedSites. Its own site does not
// count for it: if no other manager reaches that, the site's link is congested or cut, and clients must not be sent across it.
func missesFewerSites(status *pb.GetGroupStatusResponse, blockedSites []string) bool {
	missedCount := len(status.GetHealth().GetOutboundBlockedSites())
	for _, member := range status.GetMembers() {
		if member.GetName() == status.GetName() && slices.Contains(blockedSites, member.GetSite()) &&
			!slices.Contains(status.GetHealth().GetOutboundBlockedSites(), member.GetSite()) {
			missedCount++
		}
	}
	return status.GetLeader() != "" && !status.GetRecovering() && missedCount < len(blockedSites)
}

// listLastingBlocks updates blockedSince, and returns the sites that have been blocked for longer than load explains.
func (r *Referrer) listLastingBlocks(blockedSince map[string]time.Time) (lasting []string) {
	sites, _ := r.ListBlockedSites()
	maps.DeleteFunc(blockedSince, func(site string, _ time.Time) bool { return !slices.Contains(sites, site) })
	for _, site := range sites {
		if blockedSince[site] = cmp.Or(blockedSince[site], time.Now()); time.Since(blockedSince[site]) >= min(faultDelayFactor*r.GetGroupStatus().Delay, maxReferralDelay) {
			lasting = append(lasting, site)
		}
	}
	return lasting
}

// CheckRequest returns the reason to refer the client of request to another manager, unless that client has found no other.
func (r *Referrer) CheckRequest(request *http.Request) error {
	if reason := r.reason.Load(); reason != nil && request.Header.Get(transport.RepeatedAttemptHeader) == "" {
		return errors.New(*reason)
	}
	return nil
}
