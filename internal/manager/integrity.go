package manager

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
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
)

// runRowVerification repeats the check that the store makes when it is opened, until ctx ends.
func (m *manager) runRowVerification(ctx context.Context) {
	for wait.Sleep(ctx, rowVerificationInterval) == nil {
		if err := m.store.VerifyRows(ctx, 1); err != nil && ctx.Err() == nil {
			slog.Error("verifying the catalog failed", "error", err)
		}
	}
}

// runDigestComparison treats a catalog that differs from a majority's as damaged, until ctx ends.
func (m *manager) runDigestComparison(ctx context.Context, config Config) {
	hourly := rate.Sometimes{Interval: time.Hour}
	for wait.Sleep(ctx, digestComparisonInterval) == nil {
		own := m.node.EncodeStatus()
		own.Checkpoints = m.store.ListCheckpoints()
		if err := compareDigests(own, m.surveyManagers(ctx)); err != nil {
			config.handleFault(err)
			hourly.Do(func() {
				slog.Error("the managers' catalogs differ; to replace this copy, restart this manager with an empty data directory", "error", err)
			})
		}
	}
}

// compareDigests returns an error if another manager's digest differs from own's at the same revision, unless own's
// is that of as many managers as a majority of the voters. If the other one is, the error is [failstop.ErrDamaged].
func compareDigests(own *pb.GetGroupStatusResponse, replies []survey.Reply) (err error) {
	voters := slices.DeleteFunc(slices.Clone(own.GetMembers()), func(member *pb.RaftMember) bool { return !member.GetVoter() })
	for _, checkpoint := range own.GetCheckpoints() {
		holders := listDigestHolders(own, checkpoint, replies)
		ownCount := len(holders[checkpoint.GetDigest()])
		for digest, names := range holders {
			if 2*len(names) > len(voters) && len(names) > ownCount {
				return fmt.Errorf("%w: at revision %d the catalog differs from that of %v", failstop.ErrDamaged, checkpoint.GetRevision(), names)
			}
			if digest != checkpoint.GetDigest() && 2*ownCount <= len(voters) {
				err = fmt.Errorf("at revision %d the catalog differs from that of %v, and neither has a majority", checkpoint.GetRevision(), names)
			}
		}
	}
	return err
}

// listDigestHolders groups the managers that follow own's leader by their digest at the revision of own's checkpoint.
func listDigestHolders(own *pb.GetGroupStatusResponse, checkpoint *pb.CatalogCheckpoint, replies []survey.Reply) map[uint64][]string {
	holders := map[uint64][]string{checkpoint.GetDigest(): {own.GetName()}}
	for _, reply := range replies {
		status := reply.Status
		if status.GetName() == own.GetName() || status.GetLeader() == "" || status.GetLeader() != own.GetLeader() {
			continue
		}
		for _, other := range status.GetCheckpoints() {
			if other.GetRevision() == checkpoint.GetRevision() {
				holders[other.GetDigest()] = append(holders[other.GetDigest()], status.GetName())
			}
		}
	}
	return holders
}
