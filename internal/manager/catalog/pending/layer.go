// Package pending protects unfinished work. It stores the open uploads, admits the space that they reserve, and keeps
// their marks, so that no tree looks whole while a declared name is missing.
package pending

import (
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Reader adds the queries of this package to those of the lower layers.
type Reader struct {
	replication.Reader
	UploadRows UploadTable
}

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*Reader
	lower
	editedMarks map[MarkID]*pb.MarkRecord // until SettleMarks writes or clears them
	markEdits   markEdits
	markIndexes markIndexes
}

type lower struct{ *changelog.Transaction } // see [core.Transaction]

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *Reader, config core.Config) *Transaction {
	return &Transaction{
		Reader: r, lower: lower{changelog.NewTransaction(&r.Reader, config)}, editedMarks: map[MarkID]*pb.MarkRecord{},
		markEdits:   markEdits{map[core.DirectoryID]bool{}, map[core.DirectoryID]map[core.UploadID]*pb.MarkRecord{}},
		markIndexes: markIndexes{byDirectory: map[core.DirectoryID]*markIndex{}},
	}
}
