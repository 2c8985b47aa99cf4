// Package replication protects the replicas. It stores depots, contents and extents, and applies the health rule to every
// change. Each listed allocation is in its depot's index, from which it is renewed. An allocation is queued to be freed only
// by the command that delists it, and can never be listed again.
package replication

import (
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct {
	accounting.Reader
	depots        *DepotTable   // copied before a write
	depotUsage    usageTable    // the same
	lastUnsettled core.Revision // the last that added to the unsettled set; it is not stored
}

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	InsertedBytes  int64            // the total length of the new extents
	Confirmation   *pb.Confirmation // the command's, if it has one
	AddedReplicas  []Replica
	RecheckedPaths []string // of saved files whose rule pins may have become wrong

	hasChangedDepots  bool // the depot table is a private copy
	changedDepotUsage map[core.DepotNumber]DepotUsage
	frees             map[core.DepotNumber][]byte // concatenated manage keys
}

type lower struct{ *accounting.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{
		Reader: r, lower: lower{accounting.NewTransaction(&r.Reader, config)},
		changedDepotUsage: map[core.DepotNumber]DepotUsage{}, frees: map[core.DepotNumber][]byte{},
	}
}

// FlushDepots ends a command. It writes the usage and the frees of each depot once, however often the
// command changed them, and reports whether the depot table has changed.
func (t *Transaction) FlushDepots() (hasChangedDepots bool) {
	t.flushDepotUsage()
	t.flushFrees()
	return t.hasChangedDepots
}
