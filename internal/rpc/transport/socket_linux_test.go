package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferAcceptPassesOverAConnectionWithoutBytes(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: DeferAccept}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = Dialer{}.MeasureRoundTrip(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	_, err = sender.Write([]byte{1})
	require.NoError(t, err)

	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, sender.LocalAddr().String(), accepted.RemoteAddr().String())
}
