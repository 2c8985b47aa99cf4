// Package privacy protects closed paths. Only chmod and chown open an entry to more users. Every other command gives an
// entry its path and mode through this package, which remembers how the directories that have left a path were protected.
package privacy

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct{ namespace.Reader }

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	RestrictedCount     int64 // of the moved or restored entries whose mode became stricter
	Reservations        ReservationCheck
	HasAccessTombstones *bool // caches mayHaveAccessTombstone
}

type lower struct{ *namespace.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{Reader: r, lower: lower{namespace.NewTransaction(&r.Reader, config)}}
}
