package catalog

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// transaction is the execution of one command. It reads its own writes, and
// none of them takes effect if the command is rejected.
//
// Its methods must be deterministic: no clock, no randomness, and no result
// that depends on the iteration order of a map.
type transaction struct {
	reader
	batch    *pebble.Batch
	caller   *pb.Caller
	space    *pb.ClusterSpace // the proposer's estimate, if the command can take depot space
	writeErr error            // the first failed write, which commit returns
	budget   workBudget

	proposeTime      int64   // as in [pb.Command]
	ownsDepots       bool    // the depot table is already a private copy
	access           *Access // of the caller
	isFormat1Command bool    // see format1.go
	format1Space     *pb.Format1Space
	saving           savedFile
	restrictedCount  int64 // of the moved or restored entries whose mode became stricter
	treeChanges      map[DirectoryID]*treeChange
	markIndexes      markIndexes
	stepEntryCount   int           // see maxStepEntries
	changedOutputs   []DirectoryID // see unpublishChangedOutputs
	markEdits        markEdits
	recheckedPaths   []string // of saved files whose rule pins may have become wrong
	// hasAccessTombstones caches mayHaveAccessTombstone.
	hasAccessTombstones *bool
	reservations        reservationCheck

	// commit writes each of these once, however often the command changed it.
	changedDepotUsage map[DepotNumber]DepotUsage
	charges           charges
	frees             map[DepotNumber][]byte // concatenated manage keys

	insertedBytes int64            // the total length of the new extents
	confirmation  *pb.Confirmation // the command's, if it has one
	addedReplicas []Replica
	expired       []Entry // the files and outputs that have moved to the trash for their retention
	changes       []Change
	leaseRequest  *pb.RevalidateRequest
}

func (s *Store) beginTransaction(revision Revision, caller *pb.Caller) *transaction {
	batch := s.db.NewIndexedBatch()
	t := &transaction{
		reader:            reader{rows: rowstore.NewCachingReader(batch), state: s.state, changedDirectories: map[DirectoryID]*Directory{}, storedDirectories: map[DirectoryID]*Directory{}},
		batch:             batch,
		caller:            caller,
		treeChanges:       map[DirectoryID]*treeChange{},
		changedDepotUsage: map[DepotNumber]DepotUsage{},
		frees:             map[DepotNumber][]byte{},
	}
	if t.digest != nil {
		t.digest = new(*t.digest)
	}
	t.revision, t.access = revision, t.NewAccess(caller)
	return t
}

// commitTransaction stores the writes of t and its revision atomically. It
// does not sync: the replicated log is durable, and is replayed after a crash.
// Only a change of the depots is synced, because a manager that only renews does not replay.
func (s *Store) commitTransaction(t *transaction) error {
	t.flushDepotUsage()
	t.flushFrees()
	t.recordDiscardedRevisions(s.state.revision)
	chargeErr := cmp.Or(t.flushTrees(), t.flushCharges())
	t.isDigestUnconfirmed = t.isDigestUnconfirmed && !s.verification.isConfirmed.Load()
	t.setMessage(newKey(tableState), t.encodeRecord(t.ledger.encode()))
	if err := cmp.Or(chargeErr, rowstore.WrapError(t.writeErr)); err != nil {
		return err
	}
	t.rows.DropCachedRows()
	if err := t.batch.Commit(&pebble.WriteOptions{Sync: t.ownsDepots}); err != nil {
		return rowstore.WrapError(err)
	}
	hasTicked := t.time != s.state.time
	if s.state = t.state; hasTicked {
		s.recordCheckpoint()
	}
	s.changeLog.append(t.changes)
	s.updateReadLeases(t)
	if len(t.addedReplicas) > 0 && s.config.OnReplicasAdded != nil {
		s.config.OnReplicasAdded(t.depots, t.addedReplicas, t.confirmation)
	}
	return nil
}

// close discards the writes of t, unless it was committed.
func (t *transaction) close() {
	t.rows.DropCachedRows()
	_ = t.batch.Close() // fails only if called twice
}

func (t *transaction) tracksDigest(rowKey []byte) bool {
	return t.digest != nil && isDigested(rowKey[0])
}

// removeFromDigest looks up the row that a write is about to replace or delete, and reports whether it may exist.
func (t *transaction) removeFromDigest(rowKey key) bool {
	if !t.tracksDigest(rowKey) {
		return true
	}
	_, found, err := rowstore.Get(&t.rows, rowKey, func(_, value []byte) (struct{}, error) {
		t.digest.RemoveRow(rowKey, value)
		return struct{}{}, nil
	})
	t.writeErr = cmp.Or(t.writeErr, err)
	return found
}

func (t *transaction) setRow(rowKey key, value []byte) {
	t.removeFromDigest(rowKey)
	t.setNewRow(rowKey, value)
}

// setNewRow is setRow without a lookup. rowKey must not exist, or the digest will not match the rows.
func (t *transaction) setNewRow(rowKey key, value []byte) {
	t.budget.chargeWork(1, len(rowKey)+len(value))
	if t.tracksDigest(rowKey) {
		t.digest.AddRow(rowKey, value)
	}
	t.rows.RecordWrite(rowKey, value)
	t.writeErr = cmp.Or(t.writeErr, t.batch.Set(rowKey, value, nil))
}

func (t *transaction) setMessage(rowKey key, message proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	t.writeErr = cmp.Or(t.writeErr, err)
	t.setRow(rowKey, value)
}

func (t *transaction) deleteRow(rowKey key) {
	if t.removeFromDigest(rowKey) {
		t.budget.chargeWork(1, len(rowKey))
		t.rows.RecordDeletion(rowKey)
		t.writeErr = cmp.Or(t.writeErr, t.batch.Delete(rowKey, nil))
	}
}

// deleteKnownRow is deleteRow without a lookup. The row must exist and have an empty value, or the digest will not match the rows.
func (t *transaction) deleteKnownRow(rowKey key) {
	t.budget.chargeWork(1, len(rowKey))
	if t.tracksDigest(rowKey) {
		t.digest.RemoveRow(rowKey, nil)
	}
	t.rows.RecordDeletion(rowKey)
	t.writeErr = cmp.Or(t.writeErr, t.batch.Delete(rowKey, nil))
}

// isAdmin reports whether the caller is an admin or the manager itself.
func (t *transaction) isAdmin() bool { return t.caller == nil || t.caller.GetAdmin() }

// mayModify reports whether the caller is owner or an admin.
func (t *transaction) mayModify(owner string) bool { return t.isAdmin() || t.caller.GetName() == owner }

// deleteRange writes a range tombstone. Thousands of them slow down every read, so it is for rare, large deletions.
// Its scan is outside the budget: it takes no memory, and visits a row only once in its lifetime.
func (t *transaction) deleteRange(keys rowstore.Range) {
	if t.tracksDigest(keys.Start) {
		unmetered := rowstore.Reader{Source: t.batch}
		t.writeErr = cmp.Or(t.writeErr, unmetered.VisitRows(keys, func(rowKey, value []byte) bool {
			t.digest.RemoveRow(rowKey, value)
			return true
		}))
	}
	t.rows.DropCachedRows()
	t.writeErr = cmp.Or(t.writeErr, t.batch.DeleteRange(keys.Start, keys.End, nil))
}
