package catalog

import (
	"iter"
	"sync"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// reader has the queries that a View and a transaction share. A lookup returns
// (value, found, error).
type reader struct {
	rows rowstore.Reader
	state
	directoryLocations sync.Map // caches getDirectoryPath, by DirectoryID

	// Only a transaction has these.
	changedDirectories map[DirectoryID]*Directory // nil for one that has been deleted
	storedDirectories  map[DirectoryID]*Directory // those that have been read; changedDirectories takes precedence
	batchDivisor       int                        // as in [pb.Command]
	// editedMarks is used only by a transaction, until settleMarks writes or clears them.
	editedMarks map[markID]*pb.MarkRecord
}

// Scan is an iteration over rows. After an error it ends, incomplete.
type Scan[T any] = iter.Seq2[T, error]

// Collect returns the first limit elements of a scan, and whether it has more.
func Collect[T any](scan Scan[T], limit int) (rows []T, more bool, err error) {
	for row, err := range scan {
		if err != nil {
			return nil, false, err
		}
		if len(rows) == limit {
			return rows, true, nil
		}
		rows = append(rows, row)
	}
	return rows, false, nil
}

// decodeInt64Value is the decoder of a table whose values are integers.
func decodeInt64Value(_, value []byte) (int64, error) { return decodeInt64(value), nil }
