// Package outputs protects published outputs: a path is absent, or has exactly one whole version. It opens uploads, joins
// them to runs, attempts and shards, and merges, seals and publishes what they have staged, in commands of bounded work.
package outputs

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/uploads"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ uploads.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
}

type lower struct{ *uploads.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{uploads.NewTransaction(&r.Reader, config)}}
}
