package core

import (
	"context"
	"unicode"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// IsDigested excludes the results of commands. Their messages may differ between releases, and
// expiring them would need a scan. A lost one matters only by making other rows diverge.
func IsDigested(table byte) bool { return table != TableState && table != TableResult }

// ListDigestedTables returns the tables for which IsDigested is true.
func ListDigestedTables() (tables []byte) {
	for table := range byte(unicode.MaxASCII) {
		if IsDigested(table) {
			tables = append(tables, table)
		}
	}
	return tables
}

// VerifyTables scans tables, and fails unless their rows match the digest.
func (r *Reader) VerifyTables(tables []byte) error {
	if r.Digest == nil {
		return nil
	}
	scanned, err := rowstore.ComputeDigest(context.Background(), &r.Rows, tables, []rowstore.Range{rowstore.AllKeys}, 1)
	if err != nil {
		return err
	}
	return r.Digest.CheckTables(scanned, tables)
}

// SumRevokedNames returns a hash of the result of ScanRevokedNames, or zero if that is unknown. It does no I/O.
func (r *Reader) SumRevokedNames() uint64 {
	if r.Digest == nil {
		return 0
	}
	return r.Digest[TableRevoked]
}
