package transport

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"time"
)

// Path is what the kernel knows of a connection's path. It is zero if that is unknown.
type Path struct {
	RoundTrip time.Duration // without queues
	// WindowRate is the most that the present congestion window lets the connection send, in bytes per second.
	WindowRate float64
}

// InspectPath describes the path of a connection made by d.
func (d Dialer) InspectPath(conn net.Conn) Path {
	if d.HidesPaths {
		return Path{}
	}
	return inspectPath(conn)
}

// InspectRequestPath describes the path on which a Server sends its response to request.
func InspectRequestPath(request *http.Request) Path {
	conn, _ := request.Context().Value(connKey{}).(net.Conn)
	return inspectPath(conn)
}

// LimitUnsentBytes makes the writes of the response to request block until the kernel has sent nearly all earlier bytes.
func LimitUnsentBytes(request *http.Request) (restore func()) {
	const maxUnsentBytes = 64 << 10
	conn, _ := request.Context().Value(connKey{}).(net.Conn)
	socket := findSocket(conn)
	if socket == nil {
		return func() {}
	}
	setMaxUnsentBytes(socket, maxUnsentBytes)
	return func() { setMaxUnsentBytes(socket, 0) }
}

func inspectPath(conn net.Conn) Path {
	if socket := findSocket(conn); socket != nil {
		return readKernelPath(socket)
	}
	return Path{}
}

func findSocket(conn net.Conn) *net.TCPConn {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return findSocket(wrapper.NetConn())
	}
	socket, _ := conn.(*net.TCPConn)
	return socket
}

// Each wrapper of a socket exposes the connection under it in the way that tls.Conn does.

func (c *bulkConn) NetConn() net.Conn    { return c.Conn }
func (c *inboundConn) NetConn() net.Conn { return c.Conn }
func (c limitedConn) NetConn() net.Conn  { return c.Conn }

// MeasureRoundTrip times a TCP handshake with address. The peer's kernel answers it, so the result
// includes the network's queues but not the load of the peer's process. Through a tunnel it includes the load of the proxy or relay.
func (d Dialer) MeasureRoundTrip(ctx context.Context, address string) (time.Duration, error) {
	startedAt := time.Now()
	conn, err := d.dialRouted(ctx, address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if tunneled, isTunnel := conn.(*tunnel); isTunnel {
		return tunneled.roundTrip, nil
	}
	socket := findSocket(conn)
	if socket == nil {
		return time.Since(startedAt), nil
	}
	_ = socket.SetLinger(0) // a reset leaves no port in TIME_WAIT
	return cmp.Or(readKernelPath(socket).RoundTrip, time.Since(startedAt)), nil
}
