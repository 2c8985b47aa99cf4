package fileservice

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newAnnouncement(path string, mode uint32) *pb.FileUpdate {
	return &pb.FileUpdate{Path: []byte(path), AnnouncedExtents: catalogtest.NewFile(path, 1).GetExtents(), PendingMode: &mode}
}

func TestAnnouncedExtentReachesFollowersButIsNotListed(t *testing.T) {
	f := newFixture(t)
	revision := f.pollChanges("/file", 0, 0).GetRevision()
	announcement := newAnnouncement("/file", 0o644)
	content := f.saveFile(announcement).GetContentId()
	announced := f.pollChanges("/file", revision, 0).GetFiles()[0]
	require.True(t, announced.GetPending())
	require.Len(t, announced.GetExtents(), 1)
	require.Zero(t, announced.GetExtents()[0].GetReplicas()[0].GetLeaseRemainingNanos())
	listed, err := f.service.ListExtents(f.ctx, &pb.ListExtentsRequest{ContentId: content, SkipLeaseWait: true})
	require.NoError(t, err)
	require.Empty(t, listed.GetExtents())
	commit := &pb.FileUpdate{Path: []byte("/file"), Commit: catalogtest.NewCommit(announced.GetExtents()[0].GetLength())}
	require.NotZero(t, f.SaveFiles(f.ctx, f.token, commit)[0].GetErrorCode())

	f.saveFile(&pb.FileUpdate{Path: []byte("/file"), Extents: announcement.GetAnnouncedExtents()})
	registered := f.pollChanges("/file", revision, 0).GetFiles()[0].GetExtents()
	require.Len(t, registered, 1)
	require.Equal(t, announced.GetExtents()[0].GetReplicas()[0].GetReadKey(), registered[0].GetReplicas()[0].GetReadKey())
	require.Equal(t, content, f.saveFile(commit).GetContentId())
}

func TestAnnouncedReadKeysGoOnlyToThoseWhoMayRead(t *testing.T) {
	alice, contents := newFixture(t), map[string]uint64{}
	alice.saveFile(catalogtest.NewFile("/private/empty", 0))
	alice.setMode("/private", 0o700)
	revision := alice.pollChanges("/", 0, 0).GetRevision()
	for path, mode := range map[string]uint32{"/open": 0o644, "/closed": 0o640, "/private/open": 0o644, "/abandoned": 0o644} {
		contents[path] = alice.saveFile(newAnnouncement(path, mode)).GetContentId()
	}
	alice.saveFile(&pb.FileUpdate{Path: []byte("/abandoned"), Restart: true})
	require.Len(t, alice.collectExtentPaths(contents, revision), len(contents)-1)
	require.Equal(t, map[string]bool{"/open": true}, alice.switchToBob().collectExtentPaths(contents, revision))
}

func TestResumedUploadWithdrawsEarlierAnnouncements(t *testing.T) {
	alice := newFixture(t)
	openUpload := func() {
		response, err := alice.OpenUpload(alice.ctx, &pb.OpenUploadRequest{Root: []byte("/"), Source: []byte("source")}, 1<<30)
		require.NoError(t, err)
		alice.token = response.GetToken()
	}
	openUpload()
	revision := alice.pollChanges("/", 0, 0).GetRevision()
	content := alice.saveFile(newAnnouncement("/file", 0o600)).GetContentId()

	// The source has other bytes and an open mode by now. No registered extent contradicts them, so the pending file is kept.
	openUpload()
	public := newAnnouncement("/file", 0o644)
	public.AnnouncedExtents[0].Digest[0]++
	require.Equal(t, content, alice.saveFile(public).GetContentId())
	var digests [][]byte
	for _, file := range alice.switchToBob().pollChanges("/", revision, 0).GetFiles() {
		for _, extent := range file.GetExtents() {
			digests = append(digests, extent.GetDigest())
		}
	}
	require.Equal(t, [][]byte{public.GetAnnouncedExtents()[0].GetDigest()}, digests)
}

func TestAnnouncementOfAnUnknownDepotIsRejected(t *testing.T) {
	f, announcement := newFixture(t), newAnnouncement("/file", 0o644)
	announcement.AnnouncedExtents[0].Replicas[0].DepotNumber = 9999
	require.EqualValues(t, connect.CodeInvalidArgument, f.SaveFiles(f.ctx, f.token, announcement)[0].GetErrorCode())
}
