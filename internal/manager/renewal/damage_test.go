package renewal

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// dropDepotIndex removes the rows of the depot index from store, as the loss of a file would.
func dropDepotIndex(t *testing.T, store *catalog.Store) {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	var whole, damaged bytes.Buffer
	_, err = snapshot.WriteTo(&whole)
	require.NoError(t, err)
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, rowstore.ReadSnapshot(&whole, func(rowKey, value []byte) error { return db.Set(rowKey, value, pebble.NoSync) }))
	require.NoError(t, db.DeleteRange([]byte("i"), []byte("j"), pebble.NoSync))
	_, err = rowstore.WriteSnapshot(&rowstore.Reader{Source: db}, &damaged, &rowstore.Digest{})
	require.NoError(t, err)
	require.NoError(t, store.Restore(&damaged))
}

func TestSweepOfADamagedIndexDoesNotStopOtherManagersFromRenewing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 10)
		time.Sleep(testMaxLease / 2)
		dropDepotIndex(t, s.managers[0].fixture.Store)
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, testMaxLease/2, s.depots...)
	})
}
