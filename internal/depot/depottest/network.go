package depottest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// network owns a depot's port for a whole test, so that no other process can
// take it while the depot is stopped, and can freeze its connections.
type network struct {
	port net.Listener
	// The bytes that crossed the accepted connections.
	receivedBytes, sentBytes atomic.Int64

	mutex    sync.Mutex
	current  *listener     // of the running depot, or of the last one
	unpaused chan struct{} // nil unless paused; closed by the end of the pause
}

func newNetwork(port net.Listener) *network { return &network{port: port} }

// attachListener returns the listener for the next run of the depot.
func (n *network) attachListener() net.Listener {
	n.setPaused(false)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.current == nil {
		go n.dispatchConnections()
	}
	n.current = &listener{network: n, incoming: make(chan net.Conn)}
	n.current.ctx, n.current.cancel = context.WithCancel(context.Background())
	return n.current
}

func (n *network) dispatchConnections() {
	for {
		conn, err := n.port.Accept()
		if err != nil {
			return
		}
		n.mutex.Lock()
		current := n.current
		n.mutex.Unlock()
		select {
		case current.incoming <- conn:
		case <-current.ctx.Done():
			_ = conn.Close()
		}
	}
}

func (n *network) setPaused(isPaused bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isPaused && n.unpaused == nil {
		n.unpaused = make(chan struct{})
	} else if !isPaused && n.unpaused != nil {
		close(n.unpaused)
		n.unpaused = nil
	}
}

// listener serves one run of a depot. Closing it closes its connections too.
type listener struct {
	network  *network
	incoming chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.incoming:
		conn := &pausableConn{Conn: socket, network: l.network}
		conn.ctx, conn.cancel = context.WithCancel(l.ctx)
		context.AfterFunc(conn.ctx, func() { _ = socket.Close() })
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Addr() net.Addr { return l.network.port.Addr() }

func (l *listener) Close() error {
	l.cancel()
	return nil
}

type pausableConn struct {
	net.Conn
	network *network
	ctx     context.Context
	cancel  context.CancelFunc
}

// waitUntilResumed returns an error if the connection is closed.
func (c *pausableConn) waitUntilResumed() error {
	c.network.mutex.Lock()
	unpaused := c.network.unpaused
	c.network.mutex.Unlock()
	if unpaused != nil {
		select {
		case <-unpaused:
		case <-c.ctx.Done():
		}
	}
	if c.ctx.Err() != nil {
		return net.ErrClosed
	}
	return nil
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.network.receivedBytes.Add(int64(count))
	if closedErr := c.waitUntilResumed(); closedErr != nil {
		return 0, closedErr
	}
	return count, err
}

func (c *pausableConn) Write(data []byte) (int, error) {
	if err := c.waitUntilResumed(); err != nil {
		return 0, err
	}
	c.network.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (c *pausableConn) Close() error {
	c.cancel()
	return nil
}
