// Package trash protects removed and replaced data. It stays restorable, only by those who could reach it, until it is
// purged. The only copy of a source that has been removed is never replaced, but kept under another name.
package trash

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ privacy.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
}

type lower struct{ *privacy.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{privacy.NewTransaction(&r.Reader, config)}}
}
