package uploadservice

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// How long a confirmation waits for a silent depot.
const (
	minConfirmTimeout = time.Second
	maxConfirmTimeout = time.Minute
	// concatenateConfirmTimeout is longer because its client cannot replace a replica instead.
	concatenateConfirmTimeout = 10 * time.Second
	// confirmTimeoutPerExtent is added, so that a large file does not make its depots look silent.
	confirmTimeoutPerExtent = 20 * time.Microsecond
)

// depotAnswer is what one depot said about its claims.
type depotAnswer struct {
	depot          catalog.Depot
	deadline       time.Time // the earliest of any claim that has not failed
	failedKeys     [][]byte
	hasNewReplicas bool
	err            error // the depot gave no usable answer
}

// confirmation is the result of asking the depots of a plan.
type confirmation struct {
	answers      map[catalog.DepotNumber]depotAnswer
	message      *pb.Confirmation
	encodedAt    time.Time // from which the leases in message count
	durableSites int
}

type confirmOptions struct {
	timeout      time.Duration
	silentDepots []uint32
	durableSites int // manager sites that must store the command
}

// confirmPlan confirms a plan's replicas, and meanwhile that managers are live at enough sites.
func (s *Service) confirmPlan(ctx context.Context, plan *catalog.ConfirmationPlan, options confirmOptions) (confirmation, error) {
	answers := make(chan map[catalog.DepotNumber]depotAnswer, 1)
	go func() { answers <- s.queryDepots(ctx, plan, options.timeout, options.silentDepots) }()
	managerSites, err := s.catalog.ConfirmManagerSites(ctx, options.durableSites)
	confirmed := s.encodeConfirmation(plan, <-answers)
	confirmed.message.ManagerSites, confirmed.durableSites = managerSites, options.durableSites
	return confirmed, err
}

// queryDepots asks all depots of a plan in parallel. It returns when each has
// answered or failed, when every extent has reached its target without the
// others, or after timeout. It does not ask silentDepots or revoked depots, whose replicas therefore do not count.
func (s *Service) queryDepots(ctx context.Context, plan *catalog.ConfirmationPlan, timeout time.Duration, silentDepots []uint32) map[catalog.DepotNumber]depotAnswer {
	timeout = min(max(timeout, minConfirmTimeout), maxConfirmTimeout) + time.Duration(len(plan.DepotSets))*confirmTimeoutPerExtent
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// T must still be left after the wait for the other depots and the commit.
	requiredDeadline := time.Now().Add(timeout + plan.MinLease*3/2)

	results, outstanding := make(chan depotAnswer, len(plan.Claims)), 0
	for number, claims := range plan.Claims {
		depot, _ := plan.Depots.Get(number)
		if slices.Contains(silentDepots, uint32(number)) || s.resolver.Directory.IsRevoked(depot.NodeName) {
			continue
		}
		outstanding++
		go func() { results <- s.confirmDepot(ctx, depot, claims, requiredDeadline) }()
	}
	answers, incomplete := make(map[catalog.DepotNumber]depotAnswer, len(plan.Claims)), plan.DepotSets
	for ; outstanding > 0 && len(incomplete) > 0; outstanding-- {
		if answer := <-results; answer.err == nil {
			answers[answer.depot.Number] = answer
		}
		for len(incomplete) > 0 && hasReachedTarget(plan, incomplete[0], answers) {
			incomplete = incomplete[1:]
		}
	}
	return answers
}

// hasReachedTarget reports whether an extent on these depots needs no further answer.
func hasReachedTarget(plan *catalog.ConfirmationPlan, depots []catalog.DepotNumber, answers map[catalog.DepotNumber]depotAnswer) bool {
	replicas := make([]exnode.Replica, 0, 4)
	for _, number := range depots {
		if answer, answered := answers[number]; answered && len(answer.failedKeys) == 0 {
			replicas = append(replicas, exnode.Replica{Depot: answer.depot.Depot, State: exnode.StateVerified, LeaseRemaining: time.Until(answer.deadline)})
		}
	}
	return exnode.AssessHealth(replicas, plan.MinLease).Satisfies(plan.Policy.TargetReplicas)
}

func (s *Service) encodeConfirmation(plan *catalog.ConfirmationPlan, answers map[catalog.DepotNumber]depotAnswer) confirmation {
	// The catalog time is read first, so a pause after this point ages the leases.
	view := s.catalog.OpenLocalView()
	defer view.Close()
	message := &pb.Confirmation{Contents: plan.Contents, Revision: uint64(plan.Revision), Time: int64(view.Time())}
	now := time.Now()
	for number, answer := range answers {
		message.Depots = append(message.Depots, &pb.Confirmation_Depot{
			Number: uint32(number), LeaseNanos: int64(max(0, answer.deadline.Sub(now))), FailedKeys: answer.failedKeys,
		})
	}
	return confirmation{answers: answers, message: message, encodedAt: now}
}

// confirmDepot checks the digests of a depot's unverified claims and the
// leases of all. A refresh costs the depot an fsync, so new allocations get one
// only if their leases end before requiredDeadline.
func (s *Service) confirmDepot(ctx context.Context, depot catalog.Depot, claims *catalog.DepotClaims, requiredDeadline time.Time) depotAnswer {
	var answer, refreshed depotAnswer
	if len(claims.Verified) > 0 {
		var probe sync.WaitGroup
		probe.Go(func() { answer = s.probeClaims(ctx, depot, claims.Unverified) })
		refreshed = s.refreshClaims(ctx, depot, claims)
		probe.Wait()
	} else {
		answer = s.probeClaims(ctx, depot, claims.Unverified)
		if answer.err != nil || answer.deadline.After(requiredDeadline) {
			return answer
		}
		refreshed = s.refreshClaims(ctx, depot, claims)
	}
	answer.err = cmp.Or(answer.err, refreshed.err)
	answer.deadline, answer.failedKeys = refreshed.deadline, append(answer.failedKeys, refreshed.failedKeys...)
	return answer
}

func (s *Service) probeClaims(ctx context.Context, depot catalog.Depot, claims []catalog.Claim) depotAnswer {
	answer := depotAnswer{depot: depot}
	if len(claims) == 0 {
		return answer
	}
	readKeys := make([]exnode.ReadKey, len(claims))
	for index, claim := range claims {
		readKeys[index] = claim.Key.ReadKey()
	}
	allocations, err := s.depots.Probe(ctx, depot.Depot, readKeys)
	if err != nil {
		return depotAnswer{err: err}
	}
	for index, allocation := range allocations {
		claim := &claims[index]
		if allocation.Check(claim.Length, claim.Digest) != nil {
			answer.failedKeys = append(answer.failedKeys, claim.Key[:])
		} else if !answer.hasNewReplicas || allocation.Deadline.Before(answer.deadline) {
			answer.deadline, answer.hasNewReplicas = allocation.Deadline, true
		}
	}
	return answer
}

func (s *Service) refreshClaims(ctx context.Context, depot catalog.Depot, claims *catalog.DepotClaims) depotAnswer {
	manageKeys := slices.Clip(claims.Verified)
	for _, claim := range claims.Unverified {
		manageKeys = append(manageKeys, claim.Key)
	}
	result, err := s.depots.Refresh(ctx, depot.Depot, manageKeys, depotclient.LongestLease)
	answer := depotAnswer{deadline: result.Deadline, err: err}
	for _, exception := range result.Exceptions {
		answer.failedKeys = append(answer.failedKeys, manageKeys[exception.Index][:])
	}
	return answer
}
