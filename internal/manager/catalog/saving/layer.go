// Package saving protects the commit of a file. It becomes visible only if its extents are contiguous, each passes the
// health rule, and the commit's conditions hold. The files of one command succeed or fail independently.
package saving

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/trees"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ trees.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
}

type lower struct{ *trees.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{trees.NewTransaction(&r.Reader, config)}}
}
