// Package namespace protects the tree of entries and who may use it. [Access.Permits] is the one permission rule. The functions
// of links.go are the only ones that write entries, and keep the summaries, the marks and the change log in step with them.
package namespace

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ pending.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	Access *Access // of the caller
	Saving SavedFile
}

type lower struct{ *pending.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{pending.NewTransaction(&r.Reader, config)}, Access: r.NewAccess(config.Caller)}
}
