package renewal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// maxPageItems ends a page of PollLeases. Observations and absent keys both count.
const maxPageItems = 16384

// LeaseService offers this manager's lease observations to the others' [Gossip].
// The caller must restrict it to managers.
type LeaseService struct {
	leases      *lease.Table
	incarnation uint64
}

var _ pbconnect.LeaseServiceHandler = (*LeaseService)(nil)

// NewLeaseService returns the service for a table.
func NewLeaseService(leases *lease.Table) *LeaseService {
	return &LeaseService{leases: leases, incarnation: rand.Uint64()}
}

// PollLeases returns one page of the observations after the request's cursor.
func (s *LeaseService) PollLeases(_ context.Context, request *pb.PollLeasesRequest) (*pb.PollLeasesResponse, error) {
	response := &pb.PollLeasesResponse{Cursor: &pb.LeaseCursor{Incarnation: s.incarnation}, Revision: uint64(s.leases.GetRevision())}
	response.UnrenewedDepotIds, response.Clock = *s.leases.UnrenewedDepots.Load(), s.leases.ReadClock(time.Now())
	isFirstPoll := request.GetCursor().GetIncarnation() != s.incarnation
	if !isFirstPoll {
		response.Cursor.Sequence = request.GetCursor().GetSequence()
	}
	itemCount := 0
	for _, observation := range s.leases.ListObservations(response.Cursor.Sequence) {
		if itemCount >= maxPageItems {
			response.More = true
			break
		}
		itemCount += 1 + len(observation.Absent)
		response.Observations = append(response.Observations, encodeObservation(observation))
		response.Cursor.Sequence = observation.Sequence
	}
	if isFirstPoll { // these come last, because a bound on additions is of use only after the sweep that precedes them
		for _, observation := range s.leases.ListIndirectObservations() {
			response.Observations = append(response.Observations, encodeObservation(observation))
		}
	}
	return response, nil
}

func encodeObservation(observation lease.Observation) *pb.LeaseObservation {
	message := &pb.LeaseObservation{
		DepotId:       observation.Depot[:],
		Revision:      uint64(observation.Revision),
		AfterRevision: (*uint64)(observation.AfterRevision),
		AbsentKeys:    wire.PackKeys(observation.Absent),
	}
	if !observation.Deadline.IsZero() {
		message.RemainingNanos = new(int64(time.Until(observation.Deadline)))
	}
	if observation.AfterRevision == nil {
		message.SweepAgeNanos = int64(time.Since(observation.StartedAt))
	}
	return message
}

// mergeObservations counts durations from sentAt, which precedes the moment at
// which the peer measured them, so network delay can only understate a lease.
func mergeObservations(leases *lease.Table, messages []*pb.LeaseObservation, sentAt time.Time) error {
	for _, message := range messages {
		observation, err := decodeObservation(message, sentAt)
		if err != nil {
			return fmt.Errorf("decode lease observation: %w", err)
		}
		leases.MergeObservation(observation)
	}
	return nil
}

func decodeObservation(message *pb.LeaseObservation, sentAt time.Time) (lease.Observation, error) {
	depot, err := exnode.ParseBytes[exnode.DepotID](message.GetDepotId())
	if err != nil {
		return lease.Observation{}, err
	}
	sweep := lease.Sweep{
		Revision:  exnode.Version(message.GetRevision()),
		StartedAt: sentAt.Add(-time.Duration(message.GetSweepAgeNanos())),
	}
	if message.RemainingNanos != nil {
		sweep.Deadline = sentAt.Add(time.Duration(message.GetRemainingNanos()))
	}
	for encoded := range slices.Chunk(message.GetAbsentKeys(), exnode.KeySize) {
		key, err := exnode.ParseBytes[exnode.ManageKey](encoded)
		if err != nil {
			return lease.Observation{}, err
		}
		sweep.Absent = append(sweep.Absent, key)
	}
	return lease.Observation{Depot: depot, AfterRevision: (*exnode.Version)(message.AfterRevision), Sweep: sweep}, nil
}
