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

func TestCachingChangesNoResult(t *testing.T) {
	const keyCount = 500
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	random, seekCount := rand.New(rand.NewPCG(1, 0)), 0
	decodeValue := func(_, value []byte) (string, error) { return string(value), nil }
	for round := range 200 {
		batch, table := db.NewIndexedBatch(), "ab"[round%2]
		caching, plain := NewCachingReader(batch), Reader{Source: batch}
		encodeKey := func(index int) []byte { return fmt.Appendf([]byte{table}, "%03d", (index+keyCount)%keyCount) }
		for index := random.IntN(keyCount); batch.Count() < 50; index += []int{0, 1, 1, 1, 1, 1, 2, 3, 9, -2}[random.IntN(10)] {
			expected, isExpected, plainErr := Get(&plain, encodeKey(index), decodeValue)
			actual, found, err := Get(&caching, encodeKey(index), decodeValue)
			require.NoError(t, errors.Join(plainErr, err))
			require.Equal(t, []any{expected, isExpected}, []any{actual, found})

			// Most writes are to the row that was read, and the others to one just before or after it.
			switch rowKey := encodeKey(index + []int{0, 0, 0, -1, 2}[random.IntN(5)]); random.IntN(4) {
			case 0:
				value := []byte(fmt.Sprint(random.Int()))[:random.IntN(3)]
				caching.RecordWrite(rowKey, value)
				require.NoError(t, batch.Set(rowKey, value, nil))
			case 1:
				caching.RecordDeletion(rowKey)
				require.NoError(t, batch.Delete(rowKey, nil))
			}
		}
		if caching.lookups[table].iterator != nil {
			seekCount++
		}
		caching.DropCachedRows()
		require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		if round%7 == 0 {
			require.NoError(t, db.Flush())
		}
	}
	require.Greater(t, seekCount, 100)
}
