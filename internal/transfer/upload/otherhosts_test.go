package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestStoppedHostIsAwaitedAfterItsUploadExpires(t *testing.T) {
	w := &watch{stoppedUploads: map[uint64]bool{}}
	ended := &pb.UploadInfo{Id: 1, State: pb.UploadState_UPLOAD_STATE_ENDED, HasOpenRoot: true}
	require.False(t, w.hasStoppedDuringWatch(ended), "an earlier job")
	require.True(t, w.hasStoppedDuringWatch(&pb.UploadInfo{Id: 1, State: pb.UploadState_UPLOAD_STATE_INTERRUPTED}))
	require.True(t, w.hasStoppedDuringWatch(ended), "the upload has expired")
	ended.HasOpenRoot = false
	require.False(t, w.hasStoppedDuringWatch(ended), "the upload has been completed")
}

func TestHostThatStopsDuringAnOutageIsNoEarlierJob(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		w := &watch{stoppedUploads: map[uint64]bool{}}
		w.setEarlierUploads([]*pb.UploadInfo{{Id: 1, State: pb.UploadState_UPLOAD_STATE_ACTIVE}, {Id: 2, State: pb.UploadState_UPLOAD_STATE_INTERRUPTED}}, delay)
		require.Equal(t, expected, w.hasStoppedDuringWatch(&pb.UploadInfo{Id: 1, State: pb.UploadState_UPLOAD_STATE_INTERRUPTED}))
		require.False(t, w.hasStoppedDuringWatch(&pb.UploadInfo{Id: 2, State: pb.UploadState_UPLOAD_STATE_INTERRUPTED}))
	}
}

func TestHostThatStopsBeforeItsNextRequestIsNoEarlierJob(t *testing.T) {
	w := &watch{stoppedUploads: map[uint64]bool{}, minAge: defaultMinAge}
	uploads := []*pb.UploadInfo{
		{Id: 1, State: pb.UploadState_UPLOAD_STATE_ACTIVE, AgeNanos: int64(time.Second)},
		{Id: 2, State: pb.UploadState_UPLOAD_STATE_ACTIVE, AgeNanos: int64(defaultMinAge)},
		{Id: 3, State: pb.UploadState_UPLOAD_STATE_INTERRUPTED, AgeNanos: int64(time.Second)},
	}
	w.setEarlierUploads(uploads, 0)
	for _, upload := range uploads {
		upload.State = pb.UploadState_UPLOAD_STATE_INTERRUPTED
		require.Equal(t, upload.GetId() == 1, w.hasStoppedDuringWatch(upload), "upload %d", upload.GetId())
	}
}
