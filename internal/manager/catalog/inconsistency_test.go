package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestPanicOrFailedInvariantRejectsACommandWithoutAChange(t *testing.T) {
	t.Parallel()
	for name, record := range map[string]proto.Message{"failed invariant": nil, "panic": &pb.TrashRecord{Ancestors: []*pb.Ancestor{{}}}} {
		t.Run(name, func(t *testing.T) {
			fixture := catalogtest.New(t)
			fixture.AddSites(3)
			s := session{Fixture: fixture, t: t}.switchUser("alice") // startSession would check the invariants
			for _, path := range []string{"/intact", "/damaged"} {
				s.mustSaveFile(catalogtest.NewFile(path, 1))
				require.NoError(t, s.removeTree(path))
			}
			items := collectAll(t, s.GetView().ScanTrash("/", ""))
			damaged, intact := items[0].ID, items[1].ID
			require.NoError(t, s.Store.ReplaceRow(trash.EncodeTrashKey(damaged.GetName()), record))
			digest := s.GetView().Digest.Encode()

			purge := &pb.PurgeTrashCommand{Ids: []uint64{uint64(intact), uint64(damaged)}}
			_, err := s.Propose(t.Context(), &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: purge}})
			requireErrorCode(t, connect.CodeInternal, err)
			require.Equal(t, digest, s.GetView().Digest.Encode())
			require.NoError(t, s.restore("/intact", ""))
		})
	}
}

func TestPanicWithinPebbleIsNoRejection(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	require.NoError(t, db.Close())
	err = catalog.RecoverPanic(func() error { return db.Set([]byte("key"), nil, nil) })
	require.ErrorIs(t, err, rowstore.ErrStorage)
	require.NotErrorIs(t, err, rowstore.ErrInconsistent)
}
