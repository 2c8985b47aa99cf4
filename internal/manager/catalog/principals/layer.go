// Package principals protects identity. A name keeps its role forever, a token admits only what it grants, and no
// request of a revoked user or device takes effect after the revocation, not even after a restore.
package principals

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ core.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
}

type lower struct{ *core.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{core.NewTransaction(&r.Reader, config)}}
}
