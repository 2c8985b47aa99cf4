package uploadservice

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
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

type confirmOptions struct {
	timeout      time.Duration
	silentDepots []uint32
	durableSites int // manager sites that must store the command: the exNode is data too
}

// proposeConfirmed confirms a plan's replicas, and meanwhile that managers are live at enough sites. It then commits the
// command that newCommand returns for the confirmation, and waits until managers at enough sites have it.
func (s *Service) proposeConfirmed(ctx context.Context, plan *catalog.ConfirmationPlan, options confirmOptions,
	newCommand func(*pb.Confirmation) *pb.Command) (*pb.CommandResult, error) {
	answers := make(chan map[catalog.DepotNumber]depotAnswer, 1)
	go func() { answers <- s.queryDepots(ctx, plan, options.timeout, options.silentDepots) }()
	managerSites, err := s.catalog.ConfirmManagerSites(ctx, options.durableSites)
	confirmation := s.encodeConfirmation(plan, <-answers)
	if err != nil {
		return nil, err
	}
	command := newCommand(confirmation)
	confirmation.ManagerSites, command.Space = managerSites, s.depotLists.getList().space
	result, err := s.catalog.Propose(ctx, command)
	if err == nil && options.durableSites > 0 {
		err = s.catalog.WaitDurable(ctx, catalog.Revision(result.GetRevision()), options.durableSites)
	}
	return result, err
}

// queryDepots asks all depots of a plan in parallel. It returns when each has
// answered, failed or been silent for timeout, or when every extent has reached its target without the
// others. It does not ask silentDepots, revoked depots or those whose reads hang, whose replicas therefore do not count.
func (s *Service) queryDepots(ctx context.Context, plan *catalog.ConfirmationPlan, timeout time.Duration, silentDepots []uint32) map[catalog.DepotNumber]depotAnswer {
	timeout = min(max(timeout, minConfirmTimeout), maxConfirmTimeout) + time.Duration(len(plan.DepotSets))*confirmTimeoutPerExtent
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, outstanding := make(chan depotAnswer, len(plan.Claims)), 0
	for number, claims := range plan.Claims {
		depot, _ := plan.Depots.Get(number)
		if slices.Contains(silentDepots, uint32(number)) || s.resolver.Directory.IsRevoked(depot.NodeName) || s.resolver.Directory.Get(depot.ID).HasStalledRead {
			continue
		}
		outstanding++
		go func() { results <- s.confirmWhileLive(ctx, depot, claims, timeout, plan.MinLease) }()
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

func (s *Service) encodeConfirmation(plan *catalog.ConfirmationPlan, answers map[catalog.DepotNumber]depotAnswer) *pb.Confirmation {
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
	message.Clock = s.resolver.Leases.ReadClock(now)
	return message
}
