package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// getEpoch returns zero until the first restore or recovery. Each of those raises it.
func (s *state) getEpoch() uint64 { return uint64(s.revision) / consensus.EpochLength }

// predatesEpoch reports whether an upload's token is from before the last restore or recovery, which may have chosen a lower epoch.
func (s *state) predatesEpoch(token *pb.UploadToken) bool {
	return token.GetEpoch()/consensus.EpochLength != s.getEpoch() && !s.predatesFormat(4)
}

// recordDiscardedRevisions remembers the revisions that a restore or recovery has skipped, if t is the first command after one.
func (t *transaction) recordDiscardedRevisions(previous Revision) {
	if uint64(previous) < consensus.GetEpochStart(uint64(t.revision)) {
		t.setRow(newKey(tableDiscarded).withUint64(uint64(t.revision)), appendInt64(nil, int64(previous)))
	}
}

// checkVersionCondition rejects a change to the entry at path if the entry last changed after
// expected. It also does if expected was discarded, since the caller then saw a state that is lost.
func (r *reader) checkVersionCondition(path string, changed, expected exnode.Version) error {
	if changed > expected {
		return reject(connect.CodeAborted, "%q changed at version %d, after version %d", path, changed, expected)
	}
	lastKept, err := r.FindLastKeptRevision(expected)
	if lastKept < expected {
		return reject(connect.CodeAborted, "version %d of %q was discarded when the catalog went back to version %d", expected, path, lastKept)
	}
	return err
}

// FindLastKeptRevision returns revision, unless a restore or recovery has discarded it. It then returns the one that the catalog went back to.
func (r *reader) FindLastKeptRevision(revision Revision) (Revision, error) {
	keys := rowstore.WithPrefix(newKey(tableDiscarded))
	switch epoch := uint64(revision) / consensus.EpochLength; {
	case epoch < r.getEpoch():
		keys = keys.StartAfter(newKey(tableDiscarded).withUint64(uint64(revision)))
	case epoch > r.getEpoch() && !r.predatesFormat(4): // the last restore did not know of an earlier one
		keys = keys.InReverse()
	default:
		return revision, nil
	}
	lastKept, found, err := rowstore.GetFirst(&r.rows, keys, decodeInt64Value)
	if found {
		revision = min(revision, Revision(lastKept))
	}
	return revision, err
}
