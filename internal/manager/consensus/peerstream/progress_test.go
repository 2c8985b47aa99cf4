package peerstream

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowBusyAndIdleStreamsAreNotStalled(t *testing.T) {
	writer := &monitoredWriter{Writer: io.Discard}
	_, err := writer.Write(make([]byte, 100))
	require.NoError(t, err)
	for _, receivedBytes := range []int64{1, 2, unreportedCount, unreportedCount, 100, 100} {
		require.False(t, writer.recordKeepalive(receivedBytes), receivedBytes)
	}
	_, err = writer.Write([]byte{0})
	require.NoError(t, err)
	require.True(t, writer.recordKeepalive(100))
}
