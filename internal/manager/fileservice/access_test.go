package fileservice

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (f fixture) switchToBob() fixture {
	f.ctx = catalogtest.WithUser(f.t.Context(), "bob")
	return f
}

func (f fixture) setMode(path string, mode uint32) {
	_, err := f.service.ChangeAccess(f.ctx, &pb.ChangeAccessRequest{Path: []byte(path), ModeChanges: []*pb.ModeChange{{ClearBits: 0o7777, SetBits: mode}}})
	require.NoError(f.t, err)
}

// collectExtentPaths returns the path of each file whose extents, and so read keys, any request reveals.
func (f fixture) collectExtentPaths(contents map[string]uint64, sinceRevision uint64) map[string]bool {
	files := f.pollChanges("/", sinceRevision, 0).GetFiles()
	listed, _ := f.service.List(f.ctx, &pb.ListRequest{Path: []byte("/"), Recursive: true, IncludeExtents: true, SkipLeaseWait: true})
	pending, _ := f.service.ListPending(f.ctx, &pb.ListPendingRequest{Path: []byte("/")})
	files = append(append(files, listed.GetFiles()...), pending.GetFiles()...)
	for path, content := range contents {
		stat, _ := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte(path), IncludeExtents: true, SkipLeaseWait: true})
		root, _ := f.service.List(f.ctx, &pb.ListRequest{Path: []byte(path), IncludeExtents: true, SkipLeaseWait: true})
		extents, _ := f.service.ListExtents(f.ctx, &pb.ListExtentsRequest{ContentId: content, SkipLeaseWait: true})
		changes, _ := f.service.PollChanges(f.ctx, &pb.PollChangesRequest{Path: []byte(path), AfterRevision: sinceRevision})
		batch, err := f.service.StatBatch(f.ctx, &pb.StatBatchRequest{
			Paths: [][]byte{[]byte(path), []byte(path)}, IncludeExtents: true, ExtentRanges: []*pb.StatBatchRequest_ByteRange{{Length: 1}},
		})
		require.NoError(f.t, err)
		files = append(files, stat.GetFile(), root.GetRoot(), &pb.File{Path: []byte(path), Extents: extents.GetExtents()})
		files = append(append(files, batch.GetFiles()...), changes.GetFiles()...)
	}
	revealed := map[string]bool{}
	for _, file := range files {
		if len(file.GetExtents()) > 0 {
			revealed[string(file.GetPath())] = true
		}
	}
	return revealed
}

func TestReadKeysGoOnlyToThoseWhoMayRead(t *testing.T) {
	alice, contents := newFixture(t), map[string]uint64{}
	alice.saveFile(catalogtest.NewFile("/private/empty", 0))
	alice.setMode("/private", 0o700)
	revision := alice.pollChanges("/", 0, 0).GetRevision()
	for path, mode := range map[string]uint32{"/open": 0o644, "/closed": 0o640, "/private/open": 0o644, "/private/removed": 0o644} {
		update := catalogtest.NewFile(path, 1)
		update.Commit.Attributes.Mode = mode
		contents[path] = alice.saveFile(update).GetContentId()
		pending := &pb.FileUpdate{Path: []byte(path + ".pending"), Extents: catalogtest.NewFile(path, 1).GetExtents(), PendingMode: &mode}
		contents[path+".pending"] = alice.saveFile(pending).GetContentId()
	}
	_, err := alice.service.Remove(alice.ctx, &pb.RemoveRequest{Path: []byte("/private/removed")})
	require.NoError(t, err)

	bob := alice.switchToBob()
	require.Len(t, alice.collectExtentPaths(contents, revision), len(contents)-1)
	require.Equal(t, map[string]bool{"/open": true, "/open.pending": true}, bob.collectExtentPaths(contents, revision))
	require.Equal(t, []string{"/closed", "/open", "/private/"}, bob.listSortKeys(&pb.ListRequest{Path: []byte("/"), Recursive: true, SkipLeaseWait: true}))
	_, err = bob.service.List(bob.ctx, &pb.ListRequest{Path: []byte("/private")})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	trash, err := bob.service.ListTrash(bob.ctx, &pb.ListTrashRequest{Path: []byte("/")})
	require.NoError(t, err)
	require.Empty(t, trash.GetItems())
}

func TestOnlyAWriterStoresChecksums(t *testing.T) {
	alice := newFixture(t)
	content := alice.saveFile(catalogtest.NewFile("/file", 1)).GetContentId()
	storeChecksums := func(f fixture, checksums *pb.Checksums) *pb.Checksums {
		_, err := f.service.SetChecksums(f.ctx, &pb.SetChecksumsRequest{Items: []*pb.SetChecksumsRequest_Item{{ContentId: content, Checksums: checksums}}})
		require.NoError(t, err)
		response, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte("/file")})
		require.NoError(t, err)
		return response.GetFile().GetChecksums()
	}
	require.Nil(t, storeChecksums(alice.switchToBob(), &pb.Checksums{Md5: make([]byte, 16)}))
	storeChecksums(alice, &pb.Checksums{Md5: make([]byte, 16)})
	require.Len(t, storeChecksums(alice, &pb.Checksums{Sha256: make([]byte, 32)}).GetMd5(), 16)
	alice.saveFile(catalogtest.NewFile("/file", 1))
	require.Nil(t, storeChecksums(alice, &pb.Checksums{Md5: make([]byte, 16)}), "the content has been replaced")
}
