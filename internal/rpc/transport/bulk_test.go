package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

type countingConn struct {
	net.Conn
	writeCount int
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(data)
}

func TestBulkWriterSendsEachWriteWholeInOneCall(t *testing.T) {
	credentials := identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleDepot, "depot", "site")
	clientEnd, serverEnd := net.Pipe()
	socket := &countingConn{Conn: clientEnd}
	client := tls.Client(&bulkConn{Conn: socket}, Dialer{Credentials: credentials}.NewTransport(identity.RoleDepot).TLSClientConfig)
	serverConfig := newTLSConfig()
	serverConfig.Certificates = []tls.Certificate{*credentials.Certificate()}
	server := tls.Server(serverEnd, serverConfig)
	go func() { _ = server.HandshakeContext(t.Context()) }()
	require.NoError(t, client.HandshakeContext(t.Context()))

	for _, length := range []int{1, 16 << 10, 256 << 10, 2 * bulkBufferSize} {
		received := make(chan []byte)
		go func() {
			data, _ := io.ReadAll(io.LimitReader(server, int64(length)))
			received <- data
		}()
		sent := bytes.Repeat([]byte{'x'}, length)
		socket.writeCount = 0
		_, err := NewBulkWriter(client).Write(sent)
		require.NoError(t, err)
		require.Equal(t, sent, <-received)
		require.Equal(t, 1, socket.writeCount)
	}
	require.NoError(t, serverEnd.Close())
	_, err := NewBulkWriter(client).Write([]byte{1})
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
