package catalog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// IsHeld reports whether the catalog was restored or recovered, and no admin
// has accepted the result yet. The catalog may then be older than the depots'
// contents, so nothing may be freed or left to expire.
func (r *reader) IsHeld() (bool, error) {
	epochStart := consensus.GetEpochStart(uint64(r.revision))
	if epochStart == 0 {
		return false, nil
	}
	acceptedRevision, _, err := rowstore.Get(&r.rows, newKey(tableHold), decodeInt64Value)
	return uint64(acceptedRevision) < epochStart, err
}

func (t *transaction) releaseHold(request *pb.ReleaseHoldRequest) {
	if consensus.GetEpochStart(request.GetRevision()) == consensus.GetEpochStart(uint64(t.revision)) {
		t.setRow(newKey(tableHold), appendInt64(nil, int64(request.GetRevision())))
	}
}
