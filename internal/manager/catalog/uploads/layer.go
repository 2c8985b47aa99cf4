// Package uploads protects the end of an upload. However it ends, its reservation is returned, its unlisted
// allocations are queued to be freed, and its marks are cleared only for what has been saved.
package uploads

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ trash.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	Format1Space *pb.Format1Space // see format1admission.go
}

type lower struct{ *trash.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{trash.NewTransaction(&r.Reader, config)}}
}
