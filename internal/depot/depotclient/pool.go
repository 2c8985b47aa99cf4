package depotclient

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"sync"
	"time"
)

// connectionPool keeps the connections of store requests warm. These requests
// bypass http.Transport, which pulls a request body through a 32 KiB buffer on
// another goroutine; a sender here writes whole chunks to the connection.
type connectionPool struct {
	settings *http.Transport // supplies the dialer, TLS configuration and idle limits

	mutex sync.Mutex
	idle  map[string][]*connection // by address, most recently used last
}

type connection struct {
	*tls.Conn
	address string
	reader  *bufio.Reader
	// readable receives one value per request, when the response starts or the connection fails.
	readable chan error
}

// abort closes the connection without the TLS alert, which could block.
func (c *connection) abort() { _ = c.NetConn().Close() }

func newConnectionPool(settings *http.Transport) *connectionPool {
	return &connectionPool{settings: settings, idle: make(map[string][]*connection)}
}

// acquire returns a connection for one request. The caller releases or aborts it.
func (p *connectionPool) acquire(ctx context.Context, address string) (*connection, error) {
	if conn := p.takeIdle(address); conn != nil {
		return conn, nil
	}
	conn, err := p.dial(ctx, address)
	if err == nil {
		go p.waitUntilReadable(conn)
	}
	return conn, err
}

func (p *connectionPool) dial(ctx context.Context, address string) (*connection, error) {
	socket, err := p.settings.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(socket, p.settings.TLSClientConfig)
	conn := &connection{Conn: secured, address: address, reader: bufio.NewReader(secured), readable: make(chan error, 1)}
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.abort()
		return nil, err
	}
	return conn, nil
}

func (p *connectionPool) takeIdle(address string) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idle[address]
	if len(idle) == 0 {
		return nil
	}
	conn := idle[len(idle)-1]
	p.removeLocked(conn)
	_ = conn.SetReadDeadline(time.Time{}) // a closed connection fails on first use
	return conn
}

// release takes back a connection whose response has been read to its end.
func (p *connectionPool) release(conn *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle[conn.address]) >= p.settings.MaxIdleConnsPerHost || conn.SetReadDeadline(time.Now().Add(p.settings.IdleConnTimeout)) != nil {
		conn.abort()
		return
	}
	p.idle[conn.address] = append(p.idle[conn.address], conn)
	go p.waitUntilReadable(conn)
}

// waitUntilReadable signals the start of the next response. If the read ends
// while the connection is idle, the depot closed it or the idle timeout passed.
func (p *connectionPool) waitUntilReadable(conn *connection) {
	_, err := conn.reader.Peek(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.removeLocked(conn) {
		conn.abort()
	}
	conn.readable <- err
}

func (p *connectionPool) removeLocked(conn *connection) (wasIdle bool) {
	idle := p.idle[conn.address]
	index := slices.Index(idle, conn)
	if index < 0 {
		return false
	}
	if len(idle) == 1 {
		delete(p.idle, conn.address)
	} else {
		p.idle[conn.address] = slices.Delete(idle, index, index+1)
	}
	return true
}

// closeIdleTo closes the idle connections to one address.
func (p *connectionPool) closeIdleTo(address string) {
	for conn := p.takeIdle(address); conn != nil; conn = p.takeIdle(address) {
		conn.abort()
	}
}

func (p *connectionPool) closeIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idle {
		for _, conn := range idle {
			conn.abort()
		}
	}
	clear(p.idle)
}
