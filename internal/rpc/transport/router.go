package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// proxyFallbackDelay lets a working proxy repeat a lost SYN before it is bypassed.
	proxyFallbackDelay = 2 * time.Second
	// A host counts as firewalled while no manager at another site has accepted a connection. Dials wait firewallProbeDelay for that.
	firewallProbeDelay, firewallProbeInterval = time.Second, time.Minute
)

// Routes describes the relays of a client's site. The zero value has none.
type Routes struct {
	// ListRelays returns addresses of depots at the site. It is called for each dial while the host seems firewalled.
	ListRelays func() []string
	// RemoteManagers are the addresses of the managers at other sites.
	RemoteManagers []string
	// RelayTicket authorizes a client that has no certificate yet.
	RelayTicket string
}

// Router chooses how a client reaches a node: through the environment's proxy, else directly, else through a relay.
// A nil Router always connects directly. It is safe for concurrent use, and all Dialers of a client share one.
type Router struct {
	routes      Routes
	findProxy   func(address string) *url.URL // nil for an address without a proxy
	hasProxyURL bool

	proxyWarning sync.Once
	// Once a route has been silent while its fallback connected, later dials start both at once.
	isProxySilent, isDirectSilent atomic.Bool
	// hasDirectRoute is set for good by a direct connection to a remote manager, so neither load nor a dead node causes relaying.
	hasDirectRoute atomic.Bool
	firewallProbe  rate.Sometimes
	relays         atomic.Pointer[[]string]
	tunnelCount    atomic.Uint32
	monitors       sync.Map // of *relayMonitor, by the relay's address
}

// NewRouter reads the proxy variables, of which the lower-case ones take precedence, as in curl.
func NewRouter(routes Routes) *Router {
	proxyURL := cmp.Or(os.Getenv("https_proxy"), os.Getenv("HTTPS_PROXY"))
	hasProxyURL := newProxyFinder(proxyURL, "")("depotfs.invalid") != nil
	if proxyURL != "" && !hasProxyURL { // httpproxy discards its parse error
		malformedProxyWarning.Do(func() {
			slog.Warn("HTTPS_PROXY is not a valid URL; trying without it. Percent-encode special characters in its user name and password")
		})
	}
	findProxy := newProxyFinder(proxyURL, cmp.Or(os.Getenv("no_proxy"), os.Getenv("NO_PROXY")))
	return &Router{routes: routes, findProxy: findProxy, hasProxyURL: hasProxyURL, firewallProbe: rate.Sometimes{Interval: firewallProbeInterval}}
}

// malformedProxyWarning is logged once per process. It omits the URL, which may contain a password.
var malformedProxyWarning sync.Once

func newProxyFinder(proxyURL, noProxy string) func(address string) *url.URL {
	findProxy := (&httpproxy.Config{HTTPSProxy: proxyURL, NoProxy: noProxy}).ProxyFunc()
	return func(address string) *url.URL {
		proxy, _ := findProxy(&url.URL{Scheme: "https", Host: address}) // only the scheme http can fail
		return proxy
	}
}

// HasProxy reports whether a dial to address tries a proxy first.
func (r *Router) HasProxy(address string) bool { return r != nil && r.findProxy(address) != nil }

// IsFirewalled reports whether direct connections to other sites seem to be dropped.
func (r *Router) IsFirewalled() bool { return r.isDirectSilent.Load() && !r.hasDirectRoute.Load() }

// HasDirectRoute reports whether a manager at another site has accepted a direct connection.
func (r *Router) HasDirectRoute() bool { return r.hasDirectRoute.Load() }

// SetFirewalled takes an earlier process's result of IsFirewalled, which saves the wait for direct connections.
func (r *Router) SetFirewalled(isFirewalled bool) { r.isDirectSilent.Store(isFirewalled) }

// dialRouted returns a socket or a tunnel to address.
func (d Dialer) dialRouted(ctx context.Context, address string) (net.Conn, error) {
	dial := func(ctx context.Context) (net.Conn, error) { return d.dialDirectly(ctx, address) }
	r := d.Router
	if r == nil {
		return dial(ctx)
	}
	if r.routes.ListRelays != nil && !r.hasDirectRoute.Load() {
		dial = addFallback(dial, dialHedgeDelay, &r.isDirectSilent, func(ctx context.Context) (net.Conn, error) { return d.dialIfFirewalled(ctx, address) })
	}
	if proxy := r.findProxy(address); proxy != nil {
		dial = addFallback(func(ctx context.Context) (net.Conn, error) { return d.dialProxy(ctx, proxy, address) }, proxyFallbackDelay, &r.isProxySilent, dial)
	}
	return dial(ctx)
}

// addFallback returns a dialWithFallback that skips delay once fallback has overtaken primary, which it records in isPrimarySilent.
func addFallback(primary dialFunc, delay time.Duration, isPrimarySilent *atomic.Bool, fallback dialFunc) dialFunc {
	if isPrimarySilent.Load() {
		delay = 0
	}
	return func(ctx context.Context) (net.Conn, error) {
		return dialWithFallback(ctx, delay, primary, func(ctx context.Context, isPrimaryPending bool) (net.Conn, error) {
			conn, err := fallback(ctx)
			if err == nil && isPrimaryPending {
				isPrimarySilent.Store(true)
			}
			return conn, err
		})
	}
}

func (d Dialer) dialDirectly(ctx context.Context, address string) (net.Conn, error) {
	if d.Dial != nil {
		return d.Dial(ctx, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	conn, err := d.dialAnyHost(ctx, hosts, port)
	if err == nil && d.Router != nil && slices.Contains(d.Router.routes.RemoteManagers, address) {
		d.Router.hasDirectRoute.Store(true)
	}
	return conn, err
}

// dialAnyHost staggers the IP addresses of one name. A net.Dialer would wait seconds for one that drops packets.
func (d Dialer) dialAnyHost(ctx context.Context, hosts []string, port string) (net.Conn, error) {
	dialFirst := func(ctx context.Context) (net.Conn, error) {
		return d.newNetDialer().DialContext(ctx, "tcp", net.JoinHostPort(hosts[0], port))
	}
	if len(hosts) == 1 {
		return dialFirst(ctx)
	}
	return dialWithFallback(ctx, dialHedgeDelay, dialFirst, func(ctx context.Context, _ bool) (net.Conn, error) { return d.dialAnyHost(ctx, hosts[1:], port) })
}

// dialIfFirewalled uses the relays in rotation, so that a stalled one does not hold the connections to all managers.
func (d Dialer) dialIfFirewalled(ctx context.Context, address string) (net.Conn, error) {
	r := d.Router
	if r.firewallProbe.Do(d.probeRemoteManagers); r.hasDirectRoute.Load() {
		return nil, errNoFallback
	}
	relays := r.routes.ListRelays()
	if r.relays.Store(&relays); len(relays) == 0 || slices.Contains(relays, address) {
		return nil, errNoFallback
	}
	firstIndex := r.tunnelCount.Add(1) % uint32(len(relays))
	return d.dialAnyRelay(ctx, slices.Concat(relays[firstIndex:], relays[:firstIndex]), address)
}

// probeRemoteManagers waits for one connection, or for all to fail. The probes continue after firewallProbeDelay.
func (d Dialer) probeRemoteManagers() {
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	for _, address := range d.Router.routes.RemoteManagers {
		probes.Go(func() {
			if conn, err := d.dialDirectly(ctx, address); err == nil {
				_ = conn.Close()
				cancel()
			}
		})
	}
	go func() {
		probes.Wait()
		cancel()
	}()
	if !d.Router.IsFirewalled() {
		_ = wait.Sleep(ctx, firewallProbeDelay) // ctx ends when the result is known
	}
}

func (d Dialer) dialAnyRelay(ctx context.Context, relays []string, address string) (net.Conn, error) {
	if len(relays) == 0 {
		return nil, errNoFallback
	}
	return dialWithFallback(ctx, dialHedgeDelay,
		func(ctx context.Context) (net.Conn, error) { return d.dialRelay(ctx, relays[0], address) },
		func(ctx context.Context, _ bool) (net.Conn, error) { return d.dialAnyRelay(ctx, relays[1:], address) })
}
