// Package accounting protects quotas and totals. Each directory's record sums up its subtree, and what reaches the root
// is charged to users, groups and the ledger of depot space. A tree of any size is thus measured and recharged in a few rows.
package accounting

import (
	"sync"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/principals"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct {
	principals.Reader
	Ledger Ledger // its maps are replaced, never modified

	DirectoryLocations *sync.Map                       // caches GetDirectoryPath, by DirectoryID
	ChangedDirectories map[core.DirectoryID]*Directory // by a transaction; nil for one that it has deleted
	StoredDirectories  map[core.DirectoryID]*Directory // caches those that have been read, unless it is nil
}

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	Charges        Charges            // FlushCharges writes each account once, however often the command changed it
	ChangedOutputs []core.DirectoryID // the published outputs in which a name has changed
	treeChanges    map[core.DirectoryID]*TreeChange
}

type lower struct{ *principals.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	r.DirectoryLocations = &sync.Map{}
	r.ChangedDirectories, r.StoredDirectories = map[core.DirectoryID]*Directory{}, map[core.DirectoryID]*Directory{}
	return &Transaction{Reader: r, lower: lower{principals.NewTransaction(&r.Reader, config)}, treeChanges: map[core.DirectoryID]*TreeChange{}}
}

// SetRows makes a copy of a reader independent of the original. It keeps the state, and drops the caches.
func (r *Reader) SetRows(rows rowstore.Reader) {
	r.Rows, r.BatchDivisor = rows, 0
	r.DirectoryLocations, r.ChangedDirectories, r.StoredDirectories = &sync.Map{}, nil, nil
}
