package manager

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/depotquorum"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A manager with a staged restore or recovery renews leases and reports its status, but serves no user and replaces no catalog.
// It starts a new epoch once a quorum of the depots has promised that epoch to it, for so long that the replaced managers have stopped;
// see package depotquorum. Two quorums share a depot, so each activation learns of the one before it, and of the revocations that most sites have stored.

const (
	activationInterval = 250 * time.Millisecond
	// maxActivationInterval limits the load on the depots, each of which is asked in every round.
	maxActivationInterval = 2 * time.Second
	// forcedActivationDelay is how long a forced rebuild waits for that majority.
	forcedActivationDelay = 5 * time.Second
	// Without a majority, an activation skips between minEpochSkip epochs and twice as many, because it may not know of an earlier one.
	minEpochSkip = 16
)

// ErrActivated means that [Run] has activated a staged restore or recovery, and has closed its listener.
var ErrActivated = errors.New("the restore or recovery is active")

// activation is the decision to start an epoch. As an error, it stops the components.
type activation struct {
	consensus.Rebuild
	revokedNames []string
	// absentDepotNumbers are those that a forced activation has given up, so that the new catalog does not wait for them.
	absentDepotNumbers []uint32
}

// epochClaim is the state that one activation keeps between its rounds.
type epochClaim struct {
	promise *pb.EpochPromise
	// promisedAt is when each depot had first confirmed promise.
	promisedAt map[exnode.DepotID]time.Time
}

func (a *activation) Error() string { return fmt.Sprintf("starting epoch %d", a.Epoch) }

// describeActivationWait returns the empty string unless a rebuild is staged.
func (m *manager) describeActivationWait() string {
	if m.staged == nil {
		return ""
	}
	return *cmp.Or(m.activationWait.Load(), new("the replies of the depots and the other managers"))
}

// waitForActivation returns an *activation, or the reason why there must be none, or nil once ctx has ended.
func (m *manager) waitForActivation(ctx context.Context, config Config) error {
	staged, claim, startedAt := *m.staged, &epochClaim{promise: &pb.EpochPromise{ActivationId: rand.Text()}}, time.Now()
	for round := 0; ; round++ {
		isOverdue := staged.IsForced && time.Since(startedAt) >= forcedActivationDelay
		decision, err := m.tryActivation(ctx, config, &staged, claim, isOverdue)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The replies are incomplete.
		case err != nil:
			staged.Refusal = err.Error()
			return errors.Join(staged.checkStartable(config), config.saveStagedRebuild(&staged))
		case decision != nil:
			staged.IsReversible = false
			return cmp.Or[error](config.saveStagedRebuild(&staged), decision)
		}
		_ = wait.Sleep(ctx, wait.ComputeBackoff(activationInterval, round, maxActivationInterval)) // the next round checks ctx
	}
}

// tryActivation returns nil, nil if it must be repeated. It updates claim.
func (m *manager) tryActivation(ctx context.Context, config Config, staged *stagedRebuild, claim *epochClaim, isOverdue bool) (
	*activation, error,
) {
	depots, promise := m.listUnrevokedDepots(), claim.promise
	request := &pb.ListKnownManagersRequest{IncludeRevokedNames: true, CheckReadiness: !staged.IsForced}
	records := queryDepotRecords(ctx, config.Dialer, depots, depotRecordTimeout, request)
	replies := staged.surveyManagers(ctx, config, records, depotRecordTimeout)
	if err := staged.checkNoBetterCopy(replies); err != nil {
		return nil, err
	}
	if records.isAgreed(func(record depotRecord) bool { return record.GetHasReadyManager() }) {
		return nil, errors.New("the depots reach managers whose catalog is working")
	}
	decision := &activation{revokedNames: records.listAgreedRevocations()}
	decision.Membership, decision.RemovedNames = staged.Membership, slices.Clone(staged.FormerNames)
	for _, member := range staged.Membership.GetMembers() {
		if slices.Contains(decision.revokedNames, member.GetName()) {
			decision.RemovedNames = append(decision.RemovedNames, member.GetName())
		}
	}
	peerEpoch := max(groupclient.FindMostAdvanced(replies).GetLast().GetIndex(), staged.LastIndex) / consensus.EpochLength
	ownEpoch := max(staged.Epoch, m.store.AppliedIndex()/consensus.EpochLength)
	decision.ReplacedEpoch = max(peerEpoch, records.findHighestEpoch(max(ownEpoch, peerEpoch), promise.GetActivationId()))
	decision.Epoch = max(ownEpoch+1, decision.ReplacedEpoch+1, promise.GetEpoch())

	// The cluster may have grown since this catalog's time, and its managers then count the newer set.
	sets := []*pb.DepotSet{m.quorum.GetSet(), records.findNewestSet(m.quorum.GetSet())}

	// Promises are requested only from a quorum, so that a long wait uses up no epochs and stops no working group.
	reason := records.describeShortage(sets, func(record depotRecord) bool { return record.err == nil })
	if reason == "" {
		if promise.GetEpoch() != decision.Epoch {
			promise.Epoch, claim.promisedAt = decision.Epoch, map[exnode.DepotID]time.Time{}
		}
		records = records.repeatQuery(ctx, config.Dialer, depotRecordTimeout, &pb.ListKnownManagersRequest{Promise: promise})
		reason = claim.describeWait(records, sets, staged.IsForced)
	}
	switch {
	case reason == "":
	case isOverdue:
		slog.Warn("forcing the activation without " + reason)
		decision.Epoch += minEpochSkip + mathrand.Uint64N(minEpochSkip)
		for _, record := range records {
			if record.err != nil {
				decision.absentDepotNumbers = append(decision.absentDepotNumbers, uint32(record.depot.Number))
			}
		}
	default:
		if reason != m.describeActivationWait() && ctx.Err() == nil {
			slog.Warn("the restore or recovery waits for " + reason)
		}
		m.activationWait.Store(&reason)
		return nil, nil
	}
	return decision, nil
}

// describeWait records the promises in records, and returns the empty string once the epoch may start.
func (c *epochClaim) describeWait(records depotRecords, sets []*pb.DepotSet, isForced bool) string {
	for _, record := range records {
		if !proto.Equal(record.GetPromise(), c.promise) {
			delete(c.promisedAt, record.depot.ID)
		} else if c.promisedAt[record.depot.ID].IsZero() {
			c.promisedAt[record.depot.ID] = time.Now()
		}
	}
	describeShortage := func(age time.Duration) string {
		return records.describeShortage(sets, func(record depotRecord) bool {
			promisedAt, hasPromised := c.promisedAt[record.depot.ID]
			return hasPromised && time.Since(promisedAt) >= age
		})
	}
	delay := max(depotquorum.GetSilenceLimit(sets[0]), depotquorum.GetSilenceLimit(sets[1]))
	if reason := describeShortage(0); reason != "" || isForced || describeShortage(delay) == "" {
		return reason
	}
	return fmt.Sprintf("%v, after which any other managers have stopped changing their catalog", delay)
}

// listUnrevokedDepots includes, without a number, those that send heartbeats but are not in the catalog.
func (m *manager) listUnrevokedDepots() []catalog.Depot {
	view := m.catalog.OpenLocalView()
	defer view.Close()
	m.access.LoadRevocations()
	depots := slices.Clone(view.Depots().List())
	for index, depot := range depots { // a staged catalog cannot register a new address
		depots[index].Address = cmp.Or(m.resolver.Directory.Get(depot.ID).Address, depot.Address)
	}
	for _, entry := range m.resolver.Directory.ListOnline() {
		if registered, found := view.Depots().GetByID(entry.ID); !found || registered.Forgotten {
			depots = append(depots, catalog.Depot{Depot: entry.Depot, NodeName: entry.NodeName})
		}
	}
	return slices.DeleteFunc(depots, func(depot catalog.Depot) bool { return m.access.Revocations.Contains(depot.NodeName) })
}

// getAnnouncedDepotSet returns nil for a staged catalog, which must not replace what the depots know.
func (m *manager) getAnnouncedDepotSet() *pb.DepotSet {
	if m.staged != nil {
		return nil
	}
	return m.quorum.GetSet()
}

// startEpoch runs once the components have stopped. After a crash before its end, the next start activates again.
func (a *activation) startEpoch(config Config, stored *storage) error {
	store := stored.store
	if err := consensus.StartEpoch(config.buildConsensusConfig(stored.files, store, nil), a.Rebuild); err != nil {
		return err
	}
	if stored.staged.isRestore() {
		if err := store.RecordRestoredBackup(); err != nil {
			return err
		}
	}
	revocations, err := store.CompleteActivation(config.newRevocationCommand(a.revokedNames), a.absentDepotNumbers...)
	if err != nil {
		return err
	}
	slog.Info("the restore or recovery is active", "epoch", a.Epoch, "repeated_revocations", revocations)
	if err := config.saveKnownAdmin(store.OpenView()); err != nil {
		return err
	}
	return config.removeStagedRebuild()
}
