package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Copy is a store request from this depot to the target. The TLS handshake
// ensures that the target is a depot of the same cluster.
func (s controlService) Copy(ctx context.Context, request *pb.CopyRequest, stream *connect.ServerStream[pb.CopyResponse]) error {
	job, err := parseCopyRequest(ctx, request)
	if err != nil {
		return err
	}
	transfer := s.traffic.beginTransfer(ctx, request.Background, s.metrics.readBytes)
	defer transfer.end()
	stop := transfer.reportProgress(func(progress *pb.DepotProgress) { _ = stream.Send(&pb.CopyResponse{Progress: progress}) })
	response, err := s.runCopy(job, transfer)
	stop()
	if err != nil {
		return err
	}
	return stream.Send(response)
}

type copyJob struct {
	receivedAt time.Time
	request    depotclient.StoreRequest // without items
	sourceIDs  []exnode.AllocationID
	items      []depotclient.StoreItem // without length and body
}

func parseCopyRequest(ctx context.Context, request *pb.CopyRequest) (copyJob, error) {
	err := cmp.Or(validateDuration("lease_nanos", request.LeaseNanos), validateDuration("stall_timeout_nanos", request.StallTimeoutNanos), validateItemCount(len(request.Items)))
	if err != nil {
		return copyJob{}, err
	}
	if len(request.Next) > 0 {
		return copyJob{}, newInvalidArgumentError(fmt.Errorf("next: %w", wire.ErrChain))
	}
	targetID, err := exnode.ParseBytes[exnode.DepotID](request.TargetId)
	if err != nil {
		return copyJob{}, newInvalidArgumentError(fmt.Errorf("target_id: %w", err))
	}
	job := copyJob{receivedAt: time.Now(), request: depotclient.StoreRequest{
		Target: exnode.Depot{ID: targetID, Address: request.TargetAddress}, Tag: request.Tag,
		Lease: time.Duration(request.LeaseNanos), Background: request.Background, StallTimeout: time.Duration(request.StallTimeoutNanos),
	}}
	for index, item := range request.Items {
		sourceID, sourceErr := resolveCopySource(ctx, item)
		writeKey, writeKeyErr := exnode.ParseBytes[exnode.WriteKey](item.WriteKey)
		digest, digestErr := exnode.ParseDigest(item.Digest)
		if err := cmp.Or(sourceErr, writeKeyErr, digestErr); err != nil {
			return copyJob{}, newInvalidArgumentError(fmt.Errorf("item %d: %w", index, err))
		}
		job.sourceIDs = append(job.sourceIDs, sourceID)
		job.items = append(job.items, depotclient.StoreItem{Key: writeKey, ExpectedDigest: digest})
	}
	return job, nil
}

func (s *Server) runCopy(job copyJob, transfer *transfer) (*pb.CopyResponse, error) {
	allocations := s.store.Describe(job.sourceIDs)
	reader := s.store.NewReader()
	defer reader.Close()
	response := &pb.CopyResponse{}
	var sources []*copySource
	for index, item := range job.items {
		allocation := allocations[index]
		if allocation.Err == nil && allocation.Digest != item.ExpectedDigest {
			allocation.Err = depoterr.ErrCorrupt
		}
		response.Results = append(response.Results, &pb.CopyResponse_Result{Source: wire.EncodeOutcome(allocation.Err)})
		if allocation.Err == nil {
			source := &copySource{id: job.sourceIDs[index], digest: allocation.Digest, reader: reader, transfer: transfer, result: response.Results[index]}
			item.Length, item.Body = allocation.Length, source
			job.request.Items, sources = append(job.request.Items, item), append(sources, source)
		}
	}

	transfer.setActivity(depotclient.ActivityForwarding)
	results, err := s.peers.Store(transfer.ctx, job.request)
	if err != nil {
		return nil, err
	}
	for index, source := range sources {
		if err := source.checkSent(results[index].Digest); err != nil {
			s.reportCorruption(source.id, err)
			source.result.Source = wire.EncodeOutcome(err)
		} else if stored := results[index]; errors.Is(stored.Err, depotclient.ErrUnreachable) {
			response.TargetFailure = encodeFailure(stored.Err)
		} else {
			source.result.Target, source.result.LeaseNanos = wire.EncodeOutcome(stored.Err), encodeLease(stored.Deadline, job.receivedAt)
		}
	}
	return response, nil
}

func encodeFailure(err error) *pb.DepotFailure {
	return &pb.DepotFailure{Message: strings.ToValidUTF8(err.Error(), "?"), Stalled: errors.Is(err, depotclient.ErrStalled)}
}

// copySource is the body of one copied item. If the allocation cannot be read
// it yields zeros, which the target refuses, so that the other items still go through.
type copySource struct {
	id       exnode.AllocationID
	digest   exnode.Digest
	reader   *store.Reader
	transfer *transfer
	result   *pb.CopyResponse_Result
	data     io.Reader // opened by the first read
	err      error
}

func (c *copySource) Read(buffer []byte) (int, error) {
	c.transfer.setActivity(depotclient.ActivityDisk)
	defer c.transfer.setActivity(depotclient.ActivityForwarding)
	if c.err == nil {
		c.err = c.readFull(buffer)
	}
	if c.err != nil {
		clear(buffer)
	}
	return len(buffer), c.transfer.recordSent(len(buffer))
}

func (c *copySource) readFull(buffer []byte) error {
	if c.data == nil {
		c.reader.Requester = c.transfer.newDiskRequester()
		content, err := c.reader.Open(c.id)
		if err := cmp.Or(err, c.reader.Prefetch(store.Range{ID: c.id, Length: content.Length})); err != nil {
			return err
		}
		c.data = content.GetData(0, content.Length)
	}
	_, err := io.ReadFull(c.data, buffer)
	return err
}

// checkSent returns the source's own failure, given the digest of what was read (zero if not all was).
func (c *copySource) checkSent(actual exnode.Digest) error {
	if c.err == nil && actual != c.digest && actual != (exnode.Digest{}) {
		return fmt.Errorf("%w: digest is %s, expected %s", depoterr.ErrCorrupt, actual, c.digest)
	}
	return c.err
}
