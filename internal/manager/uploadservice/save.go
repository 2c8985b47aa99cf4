package uploadservice

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// maxRequestItems bounds the files plus extents of one request, and so the time for which it occupies the catalog.
const maxRequestItems = 1 << 16

// SaveFiles confirms replicas with their depots, then registers and commits them.
func (s *Service) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	if err := checkRequestSize(request); err != nil {
		return nil, err
	}
	plan, err := s.planSaveFiles(ctx, request)
	if err != nil {
		return nil, err
	}
	options := confirmOptions{timeout: time.Duration(request.GetConfirmTimeoutNanos()), silentDepots: request.GetSilentDepotNumbers()}
	if catalog.HasCommit(request.GetFiles()) {
		options.durableSites = plan.Policy.MinReplicas
	}
	result, err := s.proposeConfirmed(ctx, plan, options, func(confirmation *pb.Confirmation) *pb.Command {
		command := &pb.SaveFilesCommand{Token: request.GetToken(), Files: request.GetFiles(), Confirmation: confirmation, Completion: request.GetCompletion()}
		return &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_SaveFiles{SaveFiles: command}}
	})
	if err != nil {
		return nil, err
	}
	response := result.GetSaveFiles()
	response.Revision = result.GetRevision()
	remaining := s.resolver.GetRemainingLease(response.GetConfirmationClock(), time.Duration(response.GetMinLeaseRemainingNanos()))
	response.MinLeaseRemainingNanos, response.ConfirmationClock = int64(remaining), nil
	s.describeResults(response)
	return response, nil
}

// Concatenate confirms every replica of the sources, then joins them.
func (s *Service) Concatenate(ctx context.Context, request *pb.ConcatenateRequest) (*pb.ConcatenateResponse, error) {
	view, err := s.catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	plan, err := view.PlanConcatenate(request)
	view.Close()
	if err != nil {
		return nil, err
	}
	options := confirmOptions{timeout: concatenateConfirmTimeout, durableSites: plan.Policy.MinReplicas}
	result, err := s.proposeConfirmed(ctx, plan, options, func(confirmation *pb.Confirmation) *pb.Command {
		command := &pb.ConcatenateCommand{Request: request, Confirmation: confirmation}
		return &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_Concatenate{Concatenate: command}}
	})
	return result.GetConcatenate(), err
}

func checkRequestSize(request *pb.SaveFilesRequest) error {
	itemCount := len(request.GetFiles()) + len(request.GetCompletion().GetEarlierRequestIds())
	for _, update := range request.GetFiles() {
		itemCount += len(update.GetExtents()) + len(update.GetAnnouncedExtents())
	}
	if itemCount > maxRequestItems {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("request has %d files and extents, the limit is %d", itemCount, maxRequestItems))
	}
	return checkDirectoryCount(request.GetFiles())
}

// maxRequestDirectories bounds the rows that one request reads and writes above its files, however deep they are.
const maxRequestDirectories = 1 << 14

func checkDirectoryCount(updates []*pb.FileUpdate) error {
	isCounted := map[string]bool{"": true}
	for _, update := range updates {
		for directory := string(update.GetPath()); ; isCounted[directory] = true {
			if directory = directory[:max(0, strings.LastIndexByte(directory, '/'))]; isCounted[directory] || len(directory) > exnode.MaxPathLength {
				break
			}
		}
		if len(isCounted) > maxRequestDirectories {
			return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request's paths pass through more than %d directories", maxRequestDirectories))
		}
	}
	return nil
}

// planSaveFiles avoids the round trips of a read barrier where it can. A stale
// plan is safe, because the catalog counts only the replicas that a plan covers.
func (s *Service) planSaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*catalog.ConfirmationPlan, error) {
	user := transport.GetPeer(ctx).Name
	if plan := s.planFromLocalView(request, user); plan != nil {
		return plan, nil
	}
	view, err := s.catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	plan, err := view.PlanSaveFiles(request, user)
	if connect.CodeOf(err) == connect.CodeAborted {
		return view.PlanRepeatedSaveFiles(request), nil
	}
	return plan, err
}

// planFromLocalView returns nil if this manager may not know all the extents that request commits.
func (s *Service) planFromLocalView(request *pb.SaveFilesRequest, user string) *catalog.ConfirmationPlan {
	view := s.catalog.OpenLocalView()
	defer view.Close()
	observedRevision := catalog.Revision(request.GetObservedRevision())
	hasRegistrations := observedRevision != 0 && view.Revision() >= observedRevision
	for _, update := range request.GetFiles() {
		if update.GetCommit().GetPrefixLength() > 0 || !hasRegistrations && commitsEarlierExtents(update) {
			return nil
		}
	}
	plan, _ := view.PlanSaveFiles(request, user) // only a linearizable view can reject the request
	return plan
}

// commitsEarlierExtents reports whether an update commits extents that it does not carry.
func commitsEarlierExtents(update *pb.FileUpdate) bool {
	var byteCount int64
	for _, extent := range update.GetExtents() {
		byteCount += extent.GetLength()
	}
	return byteCount < update.GetCommit().GetSize()
}

// describeResults adds the depots of the deficient extents to a response, and counts its results.
func (s *Service) describeResults(response *pb.SaveFilesResponse) {
	var deficient []*pb.Extent
	for _, result := range response.GetResults() {
		deficient = append(deficient, result.GetDeficientExtents()...)
		if result.GetVersion() != 0 {
			s.savedFiles.Inc()
		}
	}
	s.deficientExtents.Add(float64(len(deficient)))
	view := s.catalog.OpenLocalView()
	defer view.Close()
	response.Depots = view.Depots().EncodeReferenced(deficient)
}
