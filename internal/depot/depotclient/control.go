package depotclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// Allocation is a depot's description of one allocation.
type Allocation struct {
	Err      error
	Length   int64
	Digest   exnode.Digest
	Deadline time.Time
}

// Check returns nil if the allocation holds the extent with the given length
// and digest, ErrCorrupt if it holds other bytes, and otherwise a.Err.
func (a Allocation) Check(length int64, digest exnode.Digest) error {
	if a.Err == nil && (a.Length != length || a.Digest != digest) {
		return ErrCorrupt
	}
	return a.Err
}

func decodeAllocations(depot exnode.Depot, messages []*pb.AllocationInfo, expectedCount int, sentAt time.Time) ([]Allocation, error) {
	if err := checkResultCount(depot, len(messages), expectedCount); err != nil {
		return nil, err
	}
	allocations := make([]Allocation, len(messages))
	for index, message := range messages {
		allocations[index] = Allocation{
			Err:      wire.DecodeOutcome(message.Outcome),
			Length:   message.Length,
			Deadline: sentAt.Add(time.Duration(message.LeaseNanos)),
		}
		copy(allocations[index].Digest[:], message.Digest)
	}
	return allocations, nil
}

// RefreshResult is the answer to a Refresh.
type RefreshResult struct {
	// Deadline holds for every allocation that is not absent.
	Deadline   time.Time
	Exceptions []RefreshException
}

// RefreshException names a key whose allocation holds no good bytes.
type RefreshException struct {
	Index int   // in the keys passed to Refresh
	Err   error // ErrAbsent, ErrIncomplete or ErrCorrupt
}

// Refresh durably extends leases to at least lease from now, or to the depot's maximum.
func (c *Client) Refresh(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey, lease time.Duration) (RefreshResult, error) {
	var result RefreshResult
	// With no keys there is still one request, which yields a deadline.
	for start := 0; start == 0 || start < len(keys); start += MaxBatchItems {
		batch := keys[start:min(start+MaxBatchItems, len(keys))]
		request := &pb.RefreshRequest{ManageKeys: wire.PackKeys(batch), LeaseNanos: int64(lease)}
		sentAt := time.Now()
		response, err := callUnary[pb.RefreshResponse](ctx, c, depot, pbconnect.DepotServiceRefreshProcedure, request)
		if err != nil {
			return RefreshResult{}, err
		}
		if deadline := sentAt.Add(time.Duration(response.LeaseNanos)); start == 0 || deadline.Before(result.Deadline) {
			result.Deadline = deadline
		}
		for _, exception := range response.Exceptions {
			if int(exception.Index) >= len(batch) {
				return RefreshResult{}, newUnreachableError(depot, fmt.Errorf("exception has index %d in a batch of %d keys", exception.Index, len(batch)))
			}
			result.Exceptions = append(result.Exceptions, RefreshException{start + int(exception.Index), wire.DecodeOutcome(exception.Outcome)})
		}
	}
	return result, nil
}

// Probe describes allocations from the depot's durable index and the sizes of their files, without reading their bytes.
func (c *Client) Probe(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey) ([]Allocation, error) {
	var allocations []Allocation
	for batch := range slices.Chunk(keys, MaxBatchItems) {
		sentAt := time.Now()
		response, err := callUnary[pb.ProbeResponse](ctx, c, depot, pbconnect.DepotServiceProbeProcedure, &pb.ProbeRequest{ReadKeys: wire.PackKeys(batch)})
		if err != nil {
			return nil, err
		}
		decoded, err := decodeAllocations(depot, response.Allocations, len(batch), sentAt)
		if err != nil {
			return nil, err
		}
		allocations = append(allocations, decoded...)
	}
	return allocations, nil
}

// Free durably removes allocations. Absent ones are ignored. A freed key must not be stored again.
func (c *Client) Free(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey) error {
	for batch := range slices.Chunk(keys, MaxBatchItems) {
		if _, err := callUnary[pb.FreeResponse](ctx, c, depot, pbconnect.DepotServiceFreeProcedure, &pb.FreeRequest{ManageKeys: wire.PackKeys(batch)}); err != nil {
			return err
		}
	}
	return nil
}

// GetStatus returns the depot's space and load.
func (c *Client) GetStatus(ctx context.Context, depot exnode.Depot) (*pb.GetDepotStatusResponse, error) {
	return callUnary[pb.GetDepotStatusResponse](ctx, c, depot, pbconnect.DepotServiceGetDepotStatusProcedure, &pb.GetDepotStatusRequest{})
}
