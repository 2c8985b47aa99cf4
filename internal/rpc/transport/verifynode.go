package transport

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

// VerifyNode fails unless the peer of conn completes a TLS handshake as a node of this cluster with the given role. It closes conn.
func (d Dialer) VerifyNode(ctx context.Context, conn net.Conn, role identity.Role) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	client := tls.Client(conn, d.newClientTLSConfig(role))
	defer client.Close()
	return client.HandshakeContext(ctx)
}
