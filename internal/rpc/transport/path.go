package transport

import (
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

func inspectPath(conn net.Conn) Path {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return readKernelPath(conn)
	case interface{ NetConn() net.Conn }:
		return inspectPath(conn.NetConn())
	default:
		return Path{}
	}
}

// Each wrapper of a socket exposes the connection under it in the way that tls.Conn does.

func (c *bulkConn) NetConn() net.Conn    { return c.Conn }
func (c *inboundConn) NetConn() net.Conn { return c.Conn }
func (c limitedConn) NetConn() net.Conn  { return c.Conn }
