package transport

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
)

// bulkBufferSize holds the TLS records of one chunk of a transfer.
const bulkBufferSize = 272 << 10

var bulkBuffers = sync.Pool{New: func() any { return new([bulkBufferSize]byte) }}

// bulkConn lies under TLS, which would otherwise make one system call, and wake
// the peer once, for every 16 KiB record. It holds no buffer while idle.
type bulkConn struct {
	net.Conn

	writeMutex sync.Mutex
	pending    []byte // non-nil while writes are being coalesced
}

func (c *bulkConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

// coalescingWriter sends all that one Write to its destination produces on conn in one system call.
type coalescingWriter struct {
	destination io.Writer
	conn        *bulkConn
}

func (w coalescingWriter) Write(data []byte) (int, error) {
	buffer := bulkBuffers.Get().(*[bulkBufferSize]byte)
	defer bulkBuffers.Put(buffer)
	w.conn.writeMutex.Lock()
	w.conn.pending = buffer[:0]
	w.conn.writeMutex.Unlock()

	count, err := w.destination.Write(data)

	w.conn.writeMutex.Lock()
	defer w.conn.writeMutex.Unlock()
	records := w.conn.pending
	w.conn.pending = nil
	if len(records) == 0 {
		return count, err
	}
	if _, err := w.conn.Conn.Write(records); err != nil {
		_ = w.conn.Close() // TLS believes that the records were sent
		return 0, err
	}
	return count, err
}

func newCoalescingWriter(destination io.Writer, conn *tls.Conn) io.Writer {
	if bulk, isBulk := conn.NetConn().(*bulkConn); isBulk {
		return coalescingWriter{destination, bulk}
	}
	return destination
}

// NewBulkWriter returns a writer for large writes to a connection made by a
// Dialer. It is not safe for concurrent use.
func NewBulkWriter(conn *tls.Conn) io.Writer { return newCoalescingWriter(conn, conn) }

// NewBulkRequestWriter is NewBulkWriter for a body that adds framing of its own before it writes to conn.
func NewBulkRequestWriter(body io.Writer, conn *tls.Conn) io.Writer {
	return newCoalescingWriter(body, conn)
}

// NewBulkResponseWriter is NewBulkWriter for the body of a Server's response. It flushes each Write, since
// the framing that net/http would hold back costs a later flush a system call and a packet of its own.
func NewBulkResponseWriter(response http.ResponseWriter, request *http.Request) io.Writer {
	body := flushingWriter{response}
	conn, isTLS := request.Context().Value(connKey{}).(*tls.Conn)
	if !isTLS || request.ProtoMajor != 1 { // HTTP/2 shares the connection between requests
		return body
	}
	return newCoalescingWriter(body, conn)
}

type flushingWriter struct{ response http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.response.Write(data)
	return count, cmp.Or(err, http.NewResponseController(w.response).Flush())
}

func wrapBulkConn(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &bulkConn{Conn: conn}, nil
}
