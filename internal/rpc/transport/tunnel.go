package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	// RelayPath is the target of a CONNECT request to a depot. The Host header names the node to connect to.
	RelayPath = "/v1/relay"
	// RelayTicketHeader carries [Routes.RelayTicket].
	RelayTicketHeader = "Depotfs-Relay-Ticket"
)

// defaultProxyPorts has curl's default for each supported scheme.
var defaultProxyPorts = map[string]string{"http": "1080", "https": "443"}

// tunnel is a connection through a proxy or a relay. TLS with the node runs inside it.
type tunnel struct {
	net.Conn
	socket    net.Conn
	roundTrip time.Duration // of the CONNECT request, which includes the TCP handshake with the node
}

// Close omits the outer TLS alert, which could block.
func (t *tunnel) Close() error { return t.socket.Close() }

func (d Dialer) dialProxy(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	defaultPort, isSupported := defaultProxyPorts[proxy.Scheme]
	if !isSupported {
		return nil, fmt.Errorf("HTTPS_PROXY has the scheme %q, expected http or https", proxy.Scheme)
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	var config *tls.Config
	if proxy.Scheme == "https" {
		config = &tls.Config{ServerName: proxy.Hostname()}
	}
	conn, err := d.openTunnel(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), defaultPort)), config, request)
	if err != nil {
		if ctx.Err() == nil { // the fallback may succeed, or outlast the command's timeout
			d.Router.proxyWarning.Do(func() { slog.Warn("HTTPS_PROXY failed; trying without it", "proxy", proxy.Host, "error", err) })
		}
		return nil, fmt.Errorf("HTTPS_PROXY %s: %w", proxy.Host, err)
	}
	return conn, nil
}

func (d Dialer) dialRelay(ctx context.Context, relay, address string) (net.Conn, error) {
	conn, err := d.openTunnel(ctx, relay, d.newClientTLSConfig(identity.RoleDepot), &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Path: RelayPath}, Host: address, Header: http.Header{RelayTicketHeader: {d.Router.routes.RelayTicket}},
	})
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", relay, err)
	}
	if len(*d.Router.relays.Load()) > 1 { // an only relay is waited for
		monitor, _ := d.Router.monitors.LoadOrStore(relay, newRelayMonitor(func() error { return d.probeRelay(relay) }))
		monitor.(*relayMonitor).addTunnel(conn)
	}
	return conn, nil
}

func (d Dialer) probeRelay(relay string) error {
	dialer := tls.Dialer{NetDialer: d.newNetDialer(), Config: d.newClientTLSConfig(identity.RoleDepot)}
	dialer.NetDialer.Timeout = relayProbeTimeout
	conn, err := dialer.DialContext(context.Background(), "tcp", relay)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// openTunnel sends request to serverAddress, inside TLS unless config is nil.
func (d Dialer) openTunnel(ctx context.Context, serverAddress string, config *tls.Config, request *http.Request) (*tunnel, error) {
	dialer := d.newNetDialer()
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	socket, err := dialer.DialContext(ctx, "tcp", serverAddress)
	if err != nil {
		return nil, err
	}
	stopAbort := context.AfterFunc(ctx, func() { _ = socket.Close() })
	opened := &tunnel{Conn: socket, socket: socket}
	if config != nil {
		opened.Conn = tls.Client(socket, config)
	}
	if err := opened.sendRequest(request); !stopAbort() || err != nil {
		_ = socket.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return opened, nil
}

// sendRequest may discard its read buffer, because a node sends nothing before the client's TLS handshake.
func (t *tunnel) sendRequest(request *http.Request) error {
	if err := request.Write(t); err != nil {
		return err
	}
	sentAt := time.Now()
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(t, maxHeaderBytes)), request) //nolint:bodyclose // the body is the tunnel
	t.roundTrip = time.Since(sentAt)
	if err == nil && response.StatusCode == http.StatusUnauthorized && request.URL.Path == RelayPath {
		refusal := struct{ Message string }{Message: response.Status}
		_ = json.NewDecoder(response.Body).Decode(&refusal) // the status stands if there is no message
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("a relay refuses this login: %s", refusal.Message))
	} else if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("CONNECT %s: status %d %s", request.Host, response.StatusCode, http.StatusText(response.StatusCode))
	}
	return err
}
