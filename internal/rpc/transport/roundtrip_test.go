package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasureRoundTripNeedsOnlyAListeningSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	roundTrip, err := Dialer{}.MeasureRoundTrip(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	require.Positive(t, roundTrip)
}
