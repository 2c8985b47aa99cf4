package depotclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// lastChunk ends a body with the chunked transfer coding.
const lastChunk = "0\r\n\r\n"

// requestBody sends a POST on a pooled connection. The first Write chooses the coding by its bytes, and sends the head.
type requestBody struct {
	client      *Client
	conn        *connection
	depot       exnode.DepotID
	path        string
	headers     string // each ends with CRLF
	unsentBytes int64  // before the coding

	output    io.Writer
	isEncoded bool
}

func (b *requestBody) Write(data []byte) (int, error) {
	if b.output == nil {
		if err := b.writeHead(data); err != nil {
			return 0, err
		}
	}
	count, err := b.output.Write(data)
	if b.unsentBytes -= int64(count); b.unsentBytes == 0 && b.isEncoded && err == nil {
		_, err = io.WriteString(b.conn, lastChunk)
	}
	return count, err
}

func (b *requestBody) writeHead(sample []byte) error {
	inspectPath := func() transport.Path { return b.client.dialer.InspectPath(b.conn.Conn) }
	lengthHeaders := "Content-Length"
	b.output = transport.NewBulkWriter(b.conn.Conn)
	if b.isEncoded = compression.MayEncode(inspectPath(), b.unsentBytes) && b.client.compression.ShouldEncode(sample); b.isEncoded {
		lengthHeaders = "Transfer-Encoding: chunked\r\nContent-Encoding: " + compression.Coding + "\r\n" + wire.DecodedLengthHeader
		b.output = b.client.compression.NewWriter(transport.NewBulkRequestWriter(httputil.NewChunkedWriter(b.conn), b.conn.Conn), inspectPath)
	}
	_, err := fmt.Fprintf(b.conn, "POST %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n%s%s: %d\r\n\r\n",
		b.path, identity.RoleDepot.ServerName(), wire.DepotIDHeader, b.depot, b.headers, lengthHeaders, b.unsentBytes)
	return err
}

// readHead returns the body of a successful response.
func (c *connection) readHead() (io.Reader, error) {
	if err := <-c.readable; err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // Close would block to drain the body; the caller disposes of the connection.
	if err != nil {
		return nil, err
	}
	return response.Body, checkStatus(response)
}
