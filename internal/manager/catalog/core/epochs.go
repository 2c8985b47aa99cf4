package core

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// GetEpoch returns zero until the first restore or recovery. Each of those raises it.
func (r *Reader) GetEpoch() uint64 { return uint64(r.revision) / consensus.EpochLength }

// PredatesEpoch reports whether an upload's token is from before the last restore or recovery, which may have chosen a lower epoch.
func (r *Reader) PredatesEpoch(token *pb.UploadToken) bool {
	return token.GetGeneration()/consensus.EpochLength != r.GetEpoch() && !r.PredatesFormat(4)
}

// RecordDiscardedRevisions remembers the revisions that a restore or recovery has skipped, if t is the first command after one.
func (t *Transaction) RecordDiscardedRevisions(previous Revision) {
	if uint64(previous) < consensus.GetEpochStart(uint64(t.revision)) {
		t.SetRow(NewKey(TableDiscarded).WithUint64(uint64(t.revision)), AppendInt64(nil, int64(previous)))
	}
}

// CheckVersionCondition rejects a change to the entry at path if the entry last changed after
// expected. It also does if expected was discarded, since the caller then saw a state that is lost.
func (r *Reader) CheckVersionCondition(path string, changed, expected exnode.Version) error {
	if changed > expected {
		return Reject(connect.CodeAborted, "%q changed at version %d, after version %d", path, changed, expected)
	}
	lastKept, err := r.FindLastKeptRevision(expected)
	if lastKept < expected {
		return Reject(connect.CodeAborted, "version %d of %q was discarded when the catalog went back to version %d", expected, path, lastKept)
	}
	return err
}

// FindLastKeptRevision returns revision, unless a restore or recovery has discarded it. It then returns the one that the catalog went back to.
func (r *Reader) FindLastKeptRevision(revision Revision) (Revision, error) {
	keys := rowstore.WithPrefix(NewKey(TableDiscarded))
	switch epoch := uint64(revision) / consensus.EpochLength; {
	case epoch < r.GetEpoch():
		keys = keys.StartAfter(NewKey(TableDiscarded).WithUint64(uint64(revision)))
	case epoch > r.GetEpoch() && !r.PredatesFormat(4): // the last restore did not know of an earlier one
		keys = keys.InReverse()
	default:
		return revision, nil
	}
	lastKept, found, err := rowstore.GetFirst(&r.Rows, keys, DecodeInt64Value)
	if found {
		revision = min(revision, Revision(lastKept))
	}
	return revision, err
}

// IsHeld reports whether the catalog was restored or recovered, and no admin
// has accepted the result yet. The catalog may then be older than the depots'
// contents, so nothing may be freed or left to expire.
func (r *Reader) IsHeld() (bool, error) {
	if r.GetEpoch() == 0 {
		return false, nil
	}
	acceptedRevision, _, err := rowstore.Get(&r.Rows, NewKey(TableHold), DecodeInt64Value)
	holdStart, startErr := r.getHoldStart()
	return uint64(acceptedRevision) < holdStart, cmp.Or(err, startErr)
}

func encodeHoldStartKey() Key { return NewKey(TableHold).WithString("s") }

// getHoldStart returns the lowest revision of an inventory that can release the hold.
func (r *Reader) getHoldStart() (uint64, error) {
	restart, _, err := rowstore.Get(&r.Rows, encodeHoldStartKey(), DecodeInt64Value)
	return max(uint64(restart), consensus.GetEpochStart(uint64(r.revision))), err
}

// RestartHold invalidates every earlier inventory.
func (t *Transaction) RestartHold() {
	t.SetRow(encodeHoldStartKey(), AppendInt64(nil, int64(t.revision)))
}

// ReleaseHold executes the command with which an admin accepts an inventory.
func (t *Transaction) ReleaseHold(request *pb.ReleaseHoldRequest) error {
	holdStart, err := t.getHoldStart()
	if err == nil && request.GetRevision() < holdStart && !t.PredatesFormat(4) {
		return Reject(connect.CodeAborted, "the hold began at revision %d, after the inventory of revision %d; check the inventory again", holdStart, request.GetRevision())
	}
	if consensus.GetEpochStart(request.GetRevision()) == consensus.GetEpochStart(uint64(t.revision)) {
		t.SetRow(NewKey(TableHold), AppendInt64(nil, int64(request.GetRevision())))
	}
	return err
}
