package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveOfAPublishedRootEndsOnlyLaterUploads(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.startTree("/inbox", "other", "/inbox/keep").completeUpload()
	producer := s.startPublisher("/inbox/step", "first", nil)
	producer.publish("/inbox/step", "a=1")
	later := s.startPublisher("/inbox/step", "second", nil)
	require.NoError(t, s.moveTree("/inbox/step", "/inbox/taken"))
	require.NoError(t, producer.sendHeartbeat(false))
	require.Error(t, later.sendHeartbeat(false))
	producer.completeUpload()
	require.Empty(t, s.listUnfinished())
}
