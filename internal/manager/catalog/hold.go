package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// IsHeld reports whether the catalog was restored or recovered, and no admin
// has accepted the result yet. The catalog may then be older than the depots'
// contents, so nothing may be freed or left to expire.
func (r *reader) IsHeld() (bool, error) {
	if r.getEpoch() == 0 {
		return false, nil
	}
	acceptedRevision, _, err := rowstore.Get(&r.rows, newKey(tableHold), decodeInt64Value)
	holdStart, startErr := r.getHoldStart()
	return uint64(acceptedRevision) < holdStart, cmp.Or(err, startErr)
}

func encodeHoldStartKey() key { return newKey(tableHold).withString("s") }

// getHoldStart returns the lowest revision of an inventory that can release the hold.
func (r *reader) getHoldStart() (uint64, error) {
	restart, _, err := rowstore.Get(&r.rows, encodeHoldStartKey(), decodeInt64Value)
	return max(uint64(restart), consensus.GetEpochStart(uint64(r.revision))), err
}

func (t *transaction) restartHold() {
	t.setRow(encodeHoldStartKey(), appendInt64(nil, int64(t.revision)))
}

func (t *transaction) releaseHold(request *pb.ReleaseHoldRequest) error {
	holdStart, err := t.getHoldStart()
	if err == nil && request.GetRevision() < holdStart && !t.predatesFormat(4) {
		return reject(connect.CodeAborted, "the hold began at revision %d, after the inventory of revision %d; check the inventory again", holdStart, request.GetRevision())
	}
	if consensus.GetEpochStart(request.GetRevision()) == consensus.GetEpochStart(uint64(t.revision)) {
		t.setRow(newKey(tableHold), appendInt64(nil, int64(request.GetRevision())))
	}
	return err
}
