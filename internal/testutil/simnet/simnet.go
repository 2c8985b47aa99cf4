// Package simnet is an in-memory network with shaped links, for tests in the simulated time of testing/synctest.
//
// The connections that cross a link take turns on it, so each gets an equal share, as with TCP. Only a dial has a round trip,
// which shows the queues on its path. Nothing is lost.
package simnet

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	segmentSize = 16 << 10
	// A receiver that does not read stops its sender after this many segments.
	receiveWindow = 64
	// A short message passes at once, because the queue of a real link holds only maxQueueDelay of what its senders have to send.
	maxMessageSize = 2 << 10
	maxQueueDelay  = 100 * time.Millisecond
	siteRoundTrip  = 10 * time.Millisecond
)

// Link is one direction of a host's or a site's connection. The zero value has no limit.
type Link struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	idleAt         time.Time
}

// SetRate limits the link.
func (l *Link) SetRate(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

// Pause stops all but short messages on a limited link for duration.
func (l *Link) Pause(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleAt = time.Now().Add(duration + max(0, time.Until(l.idleAt)))
}

// reserve queues byteCount bytes, and returns how long they take to pass.
func (l *Link) reserve(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bytesPerSecond == 0 || byteCount <= maxMessageSize {
		return 0
	}
	if now := time.Now(); l.idleAt.Before(now) {
		l.idleAt = now
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	return time.Until(l.idleAt)
}

func (l *Link) getQueueDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(max(0, time.Until(l.idleAt)), maxQueueDelay)
}

// Site has the links that its hosts share for the traffic with other sites.
type Site struct{ Inbound, Outbound Link }

// Network joins hosts. Its connections close when its context ends.
type Network struct {
	ctx   context.Context
	hosts sync.Map // by address
	count uint16
}

// New returns a network without hosts.
func New(ctx context.Context) *Network { return &Network{ctx: ctx} }

// Host is a machine with one listener.
type Host struct {
	Inbound, Outbound Link
	// Disk limits the sum of what the host sends and receives, as a depot's one disk does.
	Disk     Link
	network  *Network
	site     *Site
	address  netip.AddrPort
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

// AddHost is not safe for concurrent use.
func (n *Network) AddHost(site *Site) *Host {
	n.count++
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(n.count)}), 1+n.count>>8)
	host := &Host{network: n, site: site, address: address, accepted: make(chan net.Conn)}
	host.ctx, host.cancel = context.WithCancel(n.ctx)
	n.hosts.Store(address.String(), host)
	return host
}

// Accept implements [net.Listener].
func (h *Host) Accept() (net.Conn, error) {
	select {
	case conn := <-h.accepted:
		return conn, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr implements [net.Listener].
func (h *Host) Addr() net.Addr { return net.TCPAddrFromAddrPort(h.address) }

// Close makes the host refuse connections.
func (h *Host) Close() error {
	h.cancel()
	return nil
}

// Dial connects h to the host at address.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	found, exists := h.network.hosts.Load(address)
	if !exists {
		return nil, syscall.EHOSTUNREACH
	}
	peer := found.(*Host)
	if h.site != peer.site {
		roundTrip := siteRoundTrip
		for _, link := range []*Link{&h.site.Outbound, &peer.site.Inbound, &peer.Inbound, &peer.site.Outbound, &h.site.Inbound, &h.Inbound} {
			roundTrip += link.getQueueDelay()
		}
		time.Sleep(roundTrip)
	}
	client, clientWire := net.Pipe()
	server, serverWire := net.Pipe()
	select {
	case peer.accepted <- addressedConn{server, h.Addr()}:
	case <-peer.ctx.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	go h.forward(peer, clientWire, serverWire)
	go peer.forward(h, serverWire, clientWire)
	return addressedConn{client, peer.Addr()}, nil
}

// forward carries one direction of a connection from h to receiver.
func (h *Host) forward(receiver *Host, input io.ReadCloser, output io.WriteCloser) {
	segments := make(chan []byte, receiveWindow)
	defer close(segments)
	defer context.AfterFunc(h.network.ctx, func() { _, _ = input.Close(), output.Close() })()
	go func() {
		defer output.Close()
		for segment := range segments {
			if _, err := output.Write(segment); err != nil {
				_ = input.Close() // as a reset would
			}
		}
	}()
	path := []*Link{&h.Disk, &h.Outbound, &receiver.Inbound, &receiver.Disk}
	if h.site != receiver.site {
		path = append(path, &h.site.Outbound, &receiver.site.Inbound)
	}
	for buffer := make([]byte, segmentSize); ; {
		count, err := input.Read(buffer)
		if err != nil {
			return
		}
		var delay time.Duration
		for _, link := range path { // the slowest sets the pace, as if the segments were pipelined
			delay = max(delay, link.reserve(count))
		}
		time.Sleep(delay)
		segments <- append([]byte(nil), buffer[:count]...)
	}
}

type addressedConn struct {
	net.Conn
	remote net.Addr
}

func (c addressedConn) RemoteAddr() net.Addr { return c.remote }
