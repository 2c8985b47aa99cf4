package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// runPollInterval is the time between two requests while an earlier attempt may be live.
const runPollInterval = 250 * time.Millisecond

// ErrContested reports that the run has another attempt, so that this one neither publishes nor closes it.
var ErrContested = errors.New("another watch is saving the same run")

// GetStagedPath returns the path at which the upload saves an output before it seals it. It cancels ExpectCompletion.
func (s *Session) GetStagedPath(outputPath string) string {
	s.completion.isDisabled.Store(true)
	return exnode.FormatStagedPath(outputPath, s.stagingName)
}

// GetRunStatus returns the status of the upload's run as of the last answer of the catalog, or nil if it has none.
func (s *Session) GetRunStatus() *pb.RunStatus { return s.runStatus.Load() }

func (s *Session) recordRunStatus(status *pb.RunStatus) {
	if status != nil {
		s.runStatus.Store(status)
	}
}

// DiscardStaged deletes the file or tree at a staged path, if there is one. No File may be writing there.
func (s *Session) DiscardStaged(ctx context.Context, stagedPath string) error {
	_, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(stagedPath), DiscardsStaged: true}, 0)
	return err
}

// CompareFunc reports whether the source of the file at finalPath has the bytes of the one that another part has sealed at sealedPath.
type CompareFunc func(finalPath, sealedPath string) (isIdentical bool, _ error)

// Seal states that the upload's part of the output at outputPath is complete. The result is SEALED, PUBLISHED
// or SUBSET; FAILED is an error. Concurrent calls share requests. It waits while an earlier attempt may be live, and can fail with ErrContested.
// compare may be nil.
func (s *Session) Seal(ctx context.Context, outputPath string, seal *pb.Seal, compare CompareFunc) (*pb.SealResult, error) {
	for {
		reply, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(outputPath), Seal: seal}, 0)
		result := reply.GetSeal()
		if seal = proto.CloneOf(seal); result.GetComparedContentId() != 0 {
			seal.ComparedContentId = result.GetComparedContentId()
		}
		switch state := result.GetState(); {
		case err != nil:
		case state == pb.OutputState_OUTPUT_STATE_BLOCKED:
			err = s.waitForEarlierAttempt(ctx, result.GetRunState())
		case state == pb.OutputState_OUTPUT_STATE_FAILED:
			return result, connect.NewError(connect.CodeAborted, errors.New(result.GetFailure()))
		case state != pb.OutputState_OUTPUT_STATE_SEALING:
			return result, nil
		case result.GetComparedContentId() != 0 && compare != nil:
			staged, _ := exnode.ParseStagedPath(string(result.GetComparedPath()))
			seal.IsIdentical, err = compare(staged.FinalPath, string(result.GetComparedPath()))
		}
		if err != nil {
			return nil, err
		}
	}
}

// SealEmpty is Seal for a part that lacks the output, or has sealed it. ListStagedOutputs reports a failure.
func (s *Session) SealEmpty(ctx context.Context, outputPath string, compare CompareFunc) error {
	if result, err := s.Seal(ctx, outputPath, &pb.Seal{}, compare); result.GetState() != pb.OutputState_OUTPUT_STATE_FAILED {
		return err
	}
	return nil
}

func (s *Session) waitForEarlierAttempt(ctx context.Context, state pb.RunState) error {
	if state != pb.RunState_RUN_STATE_CONTESTED {
		return wait.Sleep(ctx, runPollInterval)
	}
	s.contestOnce.Do(func() { // the other attempt must learn of this one, even if it ends before its next heartbeat
		status := proto.CloneOf(s.GetRunStatus())
		status.State = state
		s.recordRunStatus(status)
		if s.reservation.updateLock.Acquire(ctx, 1) == nil {
			defer s.reservation.updateLock.Release(1)
			_ = s.updateUpload(ctx, s.reservation.grantedBytes.Load()) // a heartbeat repeats it
		}
	})
	return fmt.Errorf("%w, %q", ErrContested, s.options.Root)
}

// ListStagedOutputs returns the unpublished outputs that the upload's part has staged, or that another part has sealed.
func (s *Session) ListStagedOutputs(ctx context.Context, history *pb.PartHistory) (outputs []*pb.StagedOutput, _ error) {
	for request := (&pb.ListStagedOutputsRequest{Token: s.token, History: history}); ; {
		page, err := s.cluster.Uploads.ListStagedOutputs(ctx, request)
		if err != nil {
			return nil, err
		}
		s.recordRunStatus(page.GetRun())
		if outputs, request.Cursor = append(outputs, page.GetOutputs()...), page.GetNextCursor(); len(request.Cursor) == 0 {
			return outputs, nil
		}
	}
}

// FinishRun records the success of the upload's part, publishes the outputs that lacked only that, and closes the run if no other
// part is unfinished. GetRunStatus then tells which. The session stays open for receipts. It can fail with ErrContested.
func (s *Session) FinishRun(ctx context.Context, history *pb.PartHistory) (*pb.RunClosure, error) {
	_, closure, err := s.sendEnd(ctx, nil, history)
	if err == nil && s.GetRunStatus().GetState() == pb.RunState_RUN_STATE_OPEN {
		err = s.publishSealedOutputs(ctx)
	}
	return closure, err
}

// FailPart records the failure of the upload's part, for the outputs that other parts seal from now on.
func (s *Session) FailPart(ctx context.Context, history *pb.PartHistory) error {
	_, err := s.cluster.Uploads.FinishRun(ctx, &pb.FinishRunRequest{
		RequestId: managerclient.NewRequestID(), Token: s.token, PartFailure: &pb.PartFailure{}, History: history,
	})
	return err
}

// EndShare states that the upload has saved its share of the run, as a shard if shardEnd is set. If that completes the transfer, it closes the run.
func (s *Session) EndShare(ctx context.Context, shardEnd *pb.ShardEnd) (*pb.ShardStatus, *pb.RunClosure, error) {
	return s.sendEnd(ctx, shardEnd, nil)
}

func (s *Session) sendEnd(ctx context.Context, shardEnd *pb.ShardEnd, history *pb.PartHistory) (*pb.ShardStatus, *pb.RunClosure, error) {
	closure := &pb.RunClosure{}
	for {
		request := &pb.FinishRunRequest{RequestId: managerclient.NewRequestID(), Token: s.token, ShardEnd: shardEnd, History: history}
		response, err := s.cluster.Uploads.FinishRun(ctx, request)
		if err != nil {
			return nil, closure, err
		}
		s.recordRunStatus(response.GetRun())
		pbconv.MergeRunClosure(closure, response.GetClosure())
		switch state := response.GetRun().GetState(); {
		case state == pb.RunState_RUN_STATE_WAITING || state == pb.RunState_RUN_STATE_CONTESTED:
			if err := s.waitForEarlierAttempt(ctx, state); err != nil {
				return nil, closure, err
			}
		case !response.GetHasMore():
			return response.GetShard(), closure, nil
		}
	}
}

// publishSealedOutputs repeats the seal of each output whose other parts are all sealed or have succeeded.
func (s *Session) publishSealedOutputs(ctx context.Context) error {
	outputs, err := s.ListStagedOutputs(ctx, nil)
	for _, output := range outputs {
		if err == nil && output.GetState() == pb.OutputState_OUTPUT_STATE_SEALED && output.GetUnsealedPartCount() == 0 {
			err = s.SealEmpty(ctx, string(output.GetPath()), nil)
		}
	}
	return err
}
