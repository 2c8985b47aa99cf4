// Package trees executes the commands on whole trees: move, remove, restore, chmod and expiry. Each is atomic, and is
// refused if it would lose another user's data, exceed a quota, or let an upload report a moved tree as saved.
package trees

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/tasks"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ tasks.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	Expired []namespace.Entry // the files and outputs that have moved to the trash for their retention
}

type lower struct{ *tasks.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{tasks.NewTransaction(&r.Reader, config)}}
}
