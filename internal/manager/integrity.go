package manager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

const (
	digestComparisonInterval = 5 * time.Second
	rowVerificationInterval  = time.Hour
	// digestConfirmationInterval replaces digestComparisonInterval while requests are refused for lack of a comparison.
	digestConfirmationInterval = 250 * time.Millisecond
)

// runRowVerification repeats the check that the store makes when it is opened, until ctx ends.
func (m *manager) runRowVerification(ctx context.Context) {
	for wait.Sleep(ctx, rowVerificationInterval) == nil {
		if err := errors.Join(m.store.VerifyRows(ctx, 1), m.store.VerifyTableFiles(ctx)); err != nil && ctx.Err() == nil {
			slog.Error("verifying the catalog failed", "error", err)
		}
	}
}

// runDigestComparison confirms a catalog that equals a majority's, and treats one that differs as damaged, until ctx ends.
func (m *manager) runDigestComparison(ctx context.Context, config Config) {
	hourly := rate.Sometimes{Interval: time.Hour}
	for wait.Sleep(ctx, m.getComparisonInterval()) == nil {
		own := m.node.EncodeStatus()
		own.Checkpoints = m.store.ListCheckpoints()
		replies := m.surveyManagers(ctx)
		m.store.ConfirmDigest(findMajorityCheckpoint(own, replies))
		if err := compareDigests(own, replies); err != nil {
			config.handleFault(err)
			hourly.Do(func() { slog.Error(describeDivergence(err, m.store.CheckDigestConfirmed() == nil), "error", err) })
		}
	}
}

// describeDivergence advises a recovery, which discards the other copies, only for an outage that cannot end without one.
func describeDivergence(comparisonErr error, isDigestConfirmed bool) string {
	if isDigestConfirmed || failstop.IsDamage(comparisonErr) {
		return "the managers' catalogs differ; a copy that differs from a majority's is rebuilt"
	}
	return `the managers' catalogs differ; if all voters are up, stop a manager whose copy is intact, and run "depotfs manager recover --force" there`
}

func (m *manager) getComparisonInterval() time.Duration {
	if m.store.CheckDigestConfirmed() != nil {
		return digestConfirmationInterval
	}
	return digestComparisonInterval
}

// findMajorityCheckpoint returns one of own's checkpoints that a majority of the voters has, or nil.
func findMajorityCheckpoint(own *pb.GetGroupStatusResponse, replies []survey.Reply) *pb.CatalogCheckpoint {
	voters := collectVoterStatuses(own, replies)
	for _, checkpoint := range own.GetCheckpoints() {
		if 2*len(groupNamesByDigest(voters, checkpoint.GetRevision())[checkpoint.GetDigest()]) > len(voters) {
			return checkpoint
		}
	}
	return nil
}

// compareDigests returns an error if a voter's digest differs from own's at the same revision, unless a majority of the
// voters has own's. If a majority has the other one, the error is [failstop.ErrDamaged]. Standbys are not counted,
// so a majority of the voters always keeps its logs.
func compareDigests(own *pb.GetGroupStatusResponse, replies []survey.Reply) (err error) {
	voters := collectVoterStatuses(own, replies)
	for _, checkpoint := range own.GetCheckpoints() {
		namesByDigest := groupNamesByDigest(voters, checkpoint.GetRevision())
		for digest, names := range namesByDigest {
			switch {
			case digest == checkpoint.GetDigest():
			case 2*len(names) > len(voters):
				return fmt.Errorf("%w: at revision %d the catalog differs from that of %v", failstop.ErrDamaged, checkpoint.GetRevision(), names)
			case 2*len(namesByDigest[checkpoint.GetDigest()]) <= len(voters):
				err = fmt.Errorf("at revision %d the catalog differs from that of %v, and neither has a majority", checkpoint.GetRevision(), names)
			}
		}
	}
	return err
}

// collectVoterStatuses maps each voter's name to its status, which is nil unless it follows own's leader.
func collectVoterStatuses(own *pb.GetGroupStatusResponse, replies []survey.Reply) map[string]*pb.GetGroupStatusResponse {
	statuses, voters := map[string]*pb.GetGroupStatusResponse{}, map[string]*pb.GetGroupStatusResponse{}
	for _, reply := range replies {
		if own.GetLeader() != "" && reply.Status.GetLeader() == own.GetLeader() {
			statuses[reply.Status.GetName()] = reply.Status
		}
	}
	statuses[own.GetName()] = own
	for _, member := range own.GetMembers() {
		if member.GetVoter() {
			voters[member.GetName()] = statuses[member.GetName()]
		}
	}
	return voters
}

// groupNamesByDigest groups the names in statuses by their digest at revision.
func groupNamesByDigest(statuses map[string]*pb.GetGroupStatusResponse, revision uint64) map[uint64][]string {
	namesByDigest := map[uint64][]string{}
	for name, status := range statuses {
		for _, checkpoint := range status.GetCheckpoints() {
			if checkpoint.GetRevision() == revision {
				namesByDigest[checkpoint.GetDigest()] = append(namesByDigest[checkpoint.GetDigest()], name)
			}
		}
	}
	return namesByDigest
}
