package depot

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type capability interface {
	~[exnode.KeySize]byte
	AllocationID() exnode.AllocationID
}

// deriveIDs hashes packed keys down the chain. This is the whole capability
// check: a key of the wrong kind yields the ID of no allocation.
func deriveIDs[K capability](packed []byte) ([]exnode.AllocationID, error) {
	keys, err := wire.UnpackKeys[K](packed)
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	ids := make([]exnode.AllocationID, len(keys))
	for index, key := range keys {
		ids[index] = key.AllocationID()
	}
	return ids, nil
}

func validateDuration(field string, nanos int64) error {
	if nanos < 0 {
		return newInvalidArgumentError(fmt.Errorf("%s is %d, expected zero or more", field, nanos))
	}
	return nil
}

func validateItemCount(count int) error {
	if count > wire.MaxBatchItems {
		return newInvalidArgumentError(fmt.Errorf("batch has %d items, the limit is %d", count, wire.MaxBatchItems))
	}
	return nil
}

// encodeLease measures a lease from the arrival of the request, which is after
// the caller sent it. However long the request ran, the caller's deadline is
// then early by only the one-way delay.
func encodeLease(deadline, receivedAt time.Time) int64 {
	return int64(max(deadline.Sub(receivedAt), 0))
}

func encodeAllocations(allocations []store.Allocation, receivedAt time.Time) []*pb.AllocationInfo {
	messages := make([]*pb.AllocationInfo, len(allocations))
	for index := range allocations {
		allocation := &allocations[index]
		messages[index] = &pb.AllocationInfo{Outcome: wire.EncodeOutcome(allocation.Err), Length: allocation.Length, LeaseNanos: encodeLease(allocation.Deadline, receivedAt)}
		if allocation.Digest != (exnode.Digest{}) {
			messages[index].Digest = allocation.Digest[:]
		}
	}
	return messages
}
