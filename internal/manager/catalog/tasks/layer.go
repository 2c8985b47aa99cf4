// Package tasks protects the policies that users have asked for. Tasks, rules and drains continue without a client, in
// bounded steps. They change a file only with their owner's rights and quota, and withdraw only what they have added.
package tasks

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/outputs"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct {
	outputs.Reader
	Rules []Rule // in order of ID
}

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
}

type lower struct{ *outputs.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{outputs.NewTransaction(&r.Reader, config)}}
}
