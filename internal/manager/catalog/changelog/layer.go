// Package changelog protects what followers and caches learn. A command records each of its changes to a path, and the
// latest are kept in memory. A reader either gets all changes after a revision, or is told that some are lost.
package changelog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
)

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*replication.Transaction
	Changes []Change
}

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *replication.Reader, config core.Config) *Transaction {
	return &Transaction{Transaction: replication.NewTransaction(r, config)}
}
