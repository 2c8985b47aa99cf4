// Package core protects the determinism and atomicity of commands. It has the keys, the state record, the digest of the rows
// and the limits on a command's work. Every other package of the state machine reads through its [Reader], and writes
// through its [Transaction].
package core

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Reader has the queries that a view and a transaction share. A lookup returns (value, found, error).
//
// The Reader of each higher layer embeds that of the layer below. The fields are the part of the database that is also
// kept in memory. A copy shares the tables that they point to, so those are replaced, never modified.
type Reader struct {
	Rows         rowstore.Reader
	BatchDivisor int // as in [pb.Command]; only a transaction has one

	revision      Revision
	time          Time
	settings      Settings
	Counts        Counters
	LastContent   exnode.ContentID
	LastDirectory DirectoryID
	lastTrash     TrashID

	GroupCountCursor string      // as in [pb.StateRecord]
	LastGuarded      DirectoryID // see BackfillGuards

	// Digest is nil for the rows of an earlier release, until they have been scanned.
	Digest *rowstore.Digest
	// IsDigestUnconfirmed means that Digest began with such rows, which may have been damaged already.
	IsDigestUnconfirmed    bool
	AwaitsModeConfirmation bool // see namespace/restoredmodes.go
	// FirstReadDay is the day from which reads are recorded. It is zero from an upgrade or a restore until the next command.
	FirstReadDay exnode.Day

	Format               uint32   // of the rows; the migration raises it to 2, and the first command of each later format to that format
	CommandFormat        uint32   // that of the last applied command; zero stands for 1
	FirstFormat5Revision Revision // that of the first command of format 5, or zero
	IsMigrating          bool
	MigrationCursor      string // the sort key of the last entry that has been migrated
}

// Transaction is the execution of one command. It reads its own writes, and none of them takes effect unless it is committed.
//
// The Transaction of each higher layer embeds its own Reader and the Transaction below. It wraps the latter in a struct,
// because the lower readers would otherwise be at the same depth in both, and their selectors ambiguous.
//
// All their methods must be deterministic: no clock, no randomness, and no result that depends on the iteration order of a map.
type Transaction struct {
	*Reader
	Batch    *pebble.Batch
	Caller   *pb.Caller
	Space    *pb.ClusterSpace // the proposer's estimate, if the command can take depot space
	WriteErr error            // the first failed write, which Commit returns
	Budget   WorkBudget

	ProposeTime      int64 // as in [pb.Command]
	IsFormat1Command bool  // see trees/format1.go
	StepEntryCount   int   // see MaxStepEntries
}

// Config holds the parameters of a transaction.
type Config struct {
	Database *pebble.DB
	Revision Revision
	Caller   *pb.Caller // nil for the manager itself
}

// NewTransaction begins a transaction that modifies r, which must be a copy of the last committed reader.
func NewTransaction(r *Reader, config Config) *Transaction {
	batch := config.Database.NewIndexedBatch()
	r.Rows, r.revision = rowstore.NewCachingReader(batch), config.Revision
	if r.Digest != nil {
		r.Digest = new(*r.Digest)
	}
	return &Transaction{Reader: r, Batch: batch, Caller: config.Caller}
}

// Commit stores the writes of t and its state record atomically. ledger is the only part of the record that a higher layer keeps.
func (t *Transaction) Commit(ledger *pb.Ledger, isSynced bool) error {
	t.SetMessage(NewKey(TableState), t.encodeRecord(ledger))
	t.Rows.DropCachedRows()
	if t.WriteErr == nil {
		t.WriteErr = t.Batch.Commit(&pebble.WriteOptions{Sync: isSynced})
	}
	return rowstore.WrapError(t.WriteErr)
}
