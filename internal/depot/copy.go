package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	chain, err := parseCopyChain(request)
	if err != nil {
		return copyJob{}, err
	}
	job := copyJob{receivedAt: time.Now(), request: depotclient.StoreRequest{
		Chain: chain, Tag: request.Tag,
		Lease: time.Duration(request.LeaseNanos), Background: request.Background, StallTimeout: time.Duration(request.StallTimeoutNanos),
	}}
	for index, item := range request.Items {
		sourceID, sourceErr := resolveCopySource(ctx, item)
		writeKeys, writeKeyErr := parseCopyWriteKeys(item, len(request.Next))
		digest, digestErr := exnode.ParseDigest(item.Digest)
		if err := cmp.Or(sourceErr, writeKeyErr, digestErr); err != nil {
			return copyJob{}, newInvalidArgumentError(fmt.Errorf("item %d: %w", index, err))
		}
		job.sourceIDs = append(job.sourceIDs, sourceID)
		job.items = append(job.items, depotclient.StoreItem{Keys: writeKeys, ExpectedDigest: digest})
	}
	return job, nil
}

func parseCopyChain(request *pb.CopyRequest) (chain []exnode.Depot, err error) {
	if len(request.Next) >= wire.MaxChainLength {
		return nil, newInvalidArgumentError(fmt.Errorf("next has %d depots, the limit is %d", len(request.Next), wire.MaxChainLength-1))
	}
	for hop, target := range append([]*pb.CopyRequest_Target{{Id: request.TargetId, Address: request.TargetAddress}}, request.Next...) {
		id, err := exnode.ParseBytes[exnode.DepotID](target.Id)
		if err != nil {
			return nil, newInvalidArgumentError(fmt.Errorf("ID of target %d: %w", hop, err))
		}
		chain = append(chain, exnode.Depot{ID: id, Address: target.Address})
	}
	return chain, nil
}

func parseCopyWriteKeys(item *pb.CopyRequest_Item, nextCount int) ([]exnode.WriteKey, error) {
	first, firstErr := exnode.ParseBytes[exnode.WriteKey](item.WriteKey)
	next, nextErr := wire.UnpackKeys[exnode.WriteKey](item.NextWriteKeys)
	if nextErr == nil && len(next) != nextCount {
		nextErr = fmt.Errorf("next_write_keys has %d keys, expected %d", len(next), nextCount)
	}
	return append([]exnode.WriteKey{first}, next...), cmp.Or(firstErr, nextErr)
}

func (s *Server) runCopy(job copyJob, transfer *transfer) (*pb.CopyResponse, error) {
	allocations := s.store.Describe(job.sourceIDs)
	reader := s.store.NewReader()
	defer reader.Close()
	hops := make([]*pb.CopyResponse, len(job.request.Chain))
	for hop := range hops {
		hops[hop] = &pb.CopyResponse{}
		for range job.items {
			hops[hop].Results = append(hops[hop].Results, &pb.CopyResponse_Result{})
		}
	}
	response := hops[0]
	response.Next = hops[1:]
	var sources []*copySource
	for index, item := range job.items {
		allocation := allocations[index]
		if allocation.Err == nil && allocation.Digest != item.ExpectedDigest {
			allocation.Err = depoterr.ErrCorrupt
		}
		response.Results[index].Source = wire.EncodeOutcome(allocation.Err)
		if allocation.Err == nil {
			source := &copySource{id: job.sourceIDs[index], digest: allocation.Digest, reader: reader, transfer: transfer, itemIndex: index}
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
			response.Results[source.itemIndex].Source = wire.EncodeOutcome(err)
			continue
		}
		for hop, target := range results[index].Hops {
			setTargetResult(hops[hop], source.itemIndex, target, job.receivedAt)
		}
	}
	return response, nil
}

func setTargetResult(response *pb.CopyResponse, itemIndex int, target depotclient.HopResult, receivedAt time.Time) {
	if errors.Is(target.Err, depotclient.ErrUnreachable) {
		response.TargetFailure = encodeFailure(target.Err)
	} else if result := response.Results[itemIndex]; !errors.Is(target.Err, depotclient.ErrUnknown) {
		result.Target, result.LeaseNanos = wire.EncodeOutcome(target.Err), encodeLease(target.Deadline, receivedAt)
	}
}

// copySource is the body of one copied item. If the allocation cannot be read
// it yields zeros, which the target refuses, so that the other items still go through.
type copySource struct {
	id        exnode.AllocationID
	digest    exnode.Digest
	reader    *store.Reader
	transfer  *transfer
	itemIndex int
	data      io.Reader // opened by the first read
	err       error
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
