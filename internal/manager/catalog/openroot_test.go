package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestExpiredUploadIsListedWithItsOpenRoot(t *testing.T) {
	s := startSession(t)
	s.startTree("/run", "source", "/run/plt1/file")
	s.AdvanceTime(48 * time.Hour)
	uploads, err := s.GetView().NewAccess(nil).ListUploads("/run")
	require.NoError(t, err)
	require.Len(t, uploads, 1)
	require.Equal(t, pb.UploadState_UPLOAD_STATE_ENDED, uploads[0].GetState())
	require.True(t, uploads[0].GetHasOpenRoot())
}
