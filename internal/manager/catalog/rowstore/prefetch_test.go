package rowstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPrefetchChangesNoResult(t *testing.T) {
	const keyCount = 600
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	random := rand.New(rand.NewPCG(1, 0))
	encodeKey := func(index int) []byte { return fmt.Append([]byte("t"), index) }
	for round := range 60 {
		prefetching, plain := &Reader{Source: db}, &Reader{Source: db}
		var rowKeys [][]byte
		for range random.IntN(keyCount) {
			rowKeys = append(rowKeys, encodeKey(random.IntN(keyCount)))
		}
		require.NoError(t, prefetching.Prefetch(rowKeys))
		// Phases of writes and of deletions make the table dense and sparse.
		for range keyCount / 2 {
			if rowKey, value := encodeKey(random.IntN(keyCount)), make([]byte, random.IntN(3)); round%12 < 3 {
				prefetching.RecordWrite(rowKey, value)
				require.NoError(t, db.Set(rowKey, value, pebble.NoSync))
			} else {
				prefetching.RecordDeletion(rowKey)
				require.NoError(t, db.Delete(rowKey, pebble.NoSync))
			}
		}
		for index := range keyCount {
			decodeValue := func(_, value []byte) (string, error) { return string(value), nil }
			expected, isExpected, plainErr := Get(plain, encodeKey(index), decodeValue)
			actual, found, err := Get(prefetching, encodeKey(index), decodeValue)
			require.NoError(t, errors.Join(plainErr, err))
			require.Equal(t, []any{expected, isExpected}, []any{actual, found})
		}
		if round%5 == 0 {
			require.NoError(t, db.Flush())
		}
	}
}
