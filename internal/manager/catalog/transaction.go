package catalog

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/saving"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// reader has the queries of all layers.
type reader struct{ saving.Reader }

// withRows returns a copy of the state that reads source, which may be nil.
func (r *reader) withRows(source pebble.Reader) *reader {
	copied := *r
	copied.SetRows(rowstore.Reader{Source: source})
	return &copied
}

// loadState reads the state of all layers from their rows.
func (r *reader) loadState() error {
	ledger, err := r.LoadState()
	if err != nil {
		return err
	}
	r.Ledger = accounting.DecodeLedger(ledger)
	return cmp.Or(r.LoadDepots(), r.LoadUploadRows(), r.LoadRules())
}

// transaction is the execution of one command in all layers.
type transaction struct {
	*saving.Transaction
	state        *reader
	leaseRequest *pb.RevalidateRequest

	isFlushed, hasChangedDepots bool  // set by flushChanges
	trashedBytes                int64 // the growth of the trash, which flushChanges clears from the charges
}

func (s *Store) beginTransaction(revision Revision, caller *pb.Caller) *transaction {
	state := new(*s.state)
	config := core.Config{Database: s.db, Revision: revision, Caller: caller}
	return &transaction{Transaction: saving.NewTransaction(&state.Reader, config), state: state}
}

// flushChanges writes what the layers have left in memory, and returns the first failed write.
func (t *transaction) flushChanges() error {
	t.hasChangedDepots, t.isFlushed = t.FlushDepots(), true
	err := cmp.Or(t.FlushTrees(), t.FlushCharges())
	return cmp.Or(err, rowstore.WrapError(t.WriteErr))
}

// commitTransaction stores the writes of t and its revision atomically. It
// does not sync: the replicated log is durable, and is replayed after a crash.
// Only a change of the depots is synced, because a manager that only renews does not replay.
func (s *Store) commitTransaction(t *transaction) error {
	if !t.isFlushed {
		if err := t.flushChanges(); err != nil {
			return err
		}
	}
	t.RecordDiscardedRevisions(s.state.Revision())
	t.IsDigestUnconfirmed = t.IsDigestUnconfirmed && !s.verification.isConfirmed.Load()
	if err := t.Commit(t.Ledger.Encode(), t.hasChangedDepots); err != nil {
		return err
	}
	hasTicked := t.Time() != s.state.Time()
	if s.state = t.state.withRows(nil); hasTicked {
		s.recordCheckpoint()
	}
	s.changeLog.Append(t.Changes)
	s.updateReadLeases(t)
	if len(t.AddedReplicas) > 0 && s.config.OnReplicasAdded != nil {
		s.config.OnReplicasAdded(t.Depots(), t.AddedReplicas, t.Confirmation)
	}
	return nil
}
