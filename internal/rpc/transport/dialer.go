// Package transport carries HTTP over mutually authenticated TLS between the
// clients and nodes of one cluster.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"math"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	handshakeTimeout = 30 * time.Second
	// Clients close idle connections before servers do, so that a request never races with the close.
	clientIdleTimeout = 60 * time.Second
	serverIdleTimeout = 2 * clientIdleTimeout
	// maxIdleConnectionsPerHost keeps every stream of a fast wide-area transfer warm.
	maxIdleConnectionsPerHost = 256
	// acknowledgmentTimeout ends a multiplexed connection, or its dial, when the peer's kernel is silent. After a partition,
	// all requests would otherwise wait for TCP's backoff. Pings do the same more slowly where the system lacks the option.
	acknowledgmentTimeout = 8 * time.Second
	pingTimeout           = 30 * time.Second
	// A proxy's kernel acknowledges data for a tunnel that has lost its upstream connection, so only a ping detects that.
	// Dialer.Timeout shortens them in proportion, so that their sum stays below half of it.
	proxyPingInterval, proxyPingTimeout = 4 * time.Second, 20 * time.Second
	// minProxyTimeout keeps a very short Dialer.Timeout from disconnecting every distant peer.
	minProxyTimeout = 5 * time.Second
)

// Dialer describes the local end of outgoing connections.
type Dialer struct {
	Credentials *identity.Credentials
	// SourceAddress, if valid, is the address that connections are made from.
	SourceAddress netip.Addr
	// Limit, if set, bounds the connections.
	Limit *ConnectionLimit
	// Router, if set, adds a proxy and relays. Nodes have none.
	Router *Router
	// Timeout, if set, is how long the caller waits without progress. A tunnel that has stalled at a proxy is replaced before that.
	Timeout time.Duration
	// HidesPaths makes InspectPath report every path as unknown. Tests set it to compress over loopback.
	HidesPaths bool
	// Dial, if set, replaces the operating system's network. Tests set it to simulate one.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	isMultiplexed bool
}

// NewTransport returns an HTTP/1.1 transport, with a connection pool of its
// own, that connects only to this cluster's nodes of the given role.
func (d Dialer) NewTransport(serverRole identity.Role) *http.Transport {
	transport := &http.Transport{
		DialContext:         d.newDialFunc(),
		TLSClientConfig:     d.newClientTLSConfig(serverRole),
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     clientIdleTimeout,
		MaxIdleConnsPerHost: maxIdleConnectionsPerHost,
		DisableCompression:  true,
	}
	d.Limit.AddPool(transport.CloseIdleConnections)
	return transport
}

// NewMultiplexedTransport is like NewTransport, but keeps one HTTP/2 connection to each node. A request that
// is cancelled leaves it open. So does a busy peer, whose kernel still acknowledges what it is sent.
func (d Dialer) NewMultiplexedTransport(serverRole identity.Role) *http.Transport {
	d.isMultiplexed = true
	transport := d.NewTransport(serverRole)
	transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = true, 1
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, StrictMaxConcurrentRequests: true}
	if d.Router != nil && d.Router.hasProxyURL {
		timeout := max(cmp.Or(d.Timeout, time.Duration(math.MaxInt64)), minProxyTimeout)
		transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = min(proxyPingInterval, timeout/15), min(proxyPingTimeout, timeout/3)
	}
	return transport
}

// NewClient returns an HTTP client on a new transport.
func (d Dialer) NewClient(serverRole identity.Role) *http.Client {
	return NewClient(d.NewTransport(serverRole))
}

// NewClient returns an HTTP client that does not follow redirects.
func NewClient(transport *http.Transport) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func (d Dialer) newNetDialer() *net.Dialer {
	dialer := &net.Dialer{Timeout: handshakeTimeout}
	if d.isMultiplexed {
		dialer.Timeout, dialer.Control = acknowledgmentTimeout, setAcknowledgmentTimeout
	}
	if d.SourceAddress.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.SourceAddress, 0))
	}
	return dialer
}

func (d Dialer) newDialFunc() func(ctx context.Context, network, address string) (net.Conn, error) {
	hedgeBudget := newHedgeBudget()
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return wrapBulkConn(dialHedged(ctx, hedgeBudget, func(ctx context.Context) (net.Conn, error) {
			return d.Limit.dialWithinLimit(ctx, func() (net.Conn, error) { return d.dialRouted(ctx, address) })
		}))
	}
}

// DialSocket returns a TCP connection that does not count toward d.Limit. With isMultiplexed, it has the timeouts of NewMultiplexedTransport.
func (d Dialer) DialSocket(ctx context.Context, address string, isMultiplexed bool) (net.Conn, error) {
	d.isMultiplexed = isMultiplexed
	return d.dialDirectly(ctx, address)
}

func (d Dialer) newClientTLSConfig(serverRole identity.Role) *tls.Config {
	config := newTLSConfig()
	config.RootCAs = newCertificatePool(d.Credentials)
	config.ServerName = serverRole.ServerName()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return d.Credentials.Certificate(), nil
	}
	return config
}

func newTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Time: clock.Wall, SessionTicketsDisabled: true}
}

func newCertificatePool(credentials *identity.Credentials) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(credentials.Authority)
	return pool
}

// VerifyNode fails unless the peer of conn completes a TLS handshake as a node of this cluster with the given role. It closes conn.
func (d Dialer) VerifyNode(ctx context.Context, conn net.Conn, role identity.Role) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	client := tls.Client(conn, d.newClientTLSConfig(role))
	defer client.Close()
	return client.HandshakeContext(ctx)
}
