package catalog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestOpenStoreRefusesANewerFormat(t *testing.T) {
	config := StoreConfig{Directory: t.TempDir()}
	store, err := OpenStore(config)
	require.NoError(t, err)
	record, err := proto.Marshal(&pb.StateRecord{FormatVersion: 9})
	require.NoError(t, errors.Join(err, store.db.Set(core.NewKey(core.TableState), record, pebble.NoSync), store.Sync(), store.Close()))

	_, err = OpenStore(config)

	require.ErrorContains(t, err, "catalog has format version 9")
}
