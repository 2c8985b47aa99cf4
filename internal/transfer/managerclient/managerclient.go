// Package managerclient sends unary RPCs to whichever manager can answer.
//
// A call starts at the manager that answered last, or at the leader if that manager is a distant follower.
// It moves to another when that one fails, or when another answers a readiness probe
// much sooner. It is never at two managers at once, so a slow group receives no more
// requests than a fast one. Every manager RPC is safe to repeat.
// A change that fails as unavailable has entered the catalog's log by then, or never will; see validity.go.
//
// A streaming RPC goes only to the manager that answered last, and its caller falls back on a unary one.
package managerclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ReadyPath answers 200 on a manager that can serve a linearizable read.
const ReadyPath = "/readyz"

// A long poll sends nothing by itself. A ping after pingInterval lets the kernel find a dead manager within its timeout
// for unacknowledged data. pingTimeout applies where it cannot, as behind a relay, and leaves a busy manager time to answer.
const pingInterval, pingTimeout = 4 * time.Second, 20 * time.Second

// Manager says where to reach one manager.
type Manager struct {
	Address string      `json:"address"`
	Site    exnode.Site `json:"site"`
}

// Client is a [connect.HTTPClient] for a group of managers. It is safe for concurrent use.
type Client struct {
	transport interface {
		http.RoundTripper
		CloseIdleConnections()
	}
	timeout    time.Duration
	stopProbes context.CancelFunc
	lifetime   context.Context // of probes
	callSlots  chan struct{}
	site       exnode.Site
	endpoints  atomic.Pointer[[]*endpoint] // only ever appended to, so an index stays valid
	membership *membership                 // nil without FollowMembership
	preferred  atomic.Int64                // index of the endpoint at which calls start

	reportedAt atomic.Pointer[time.Time] // of the last wait
	busyProbe  atomic.Pointer[probe]     // the last slow probe that no other manager has bettered

	renewalSlots chan struct{}
	failedAt     atomic.Pointer[time.Time] // of the last call that no manager answered

	distantLeader atomic.Pointer[endpoint] // as named by the last distant manager that answered
	isMoving      atomic.Bool              // a connection to the leader is being opened
}

// New returns a client that prefers a manager at site. A call that no manager
// answers within timeout fails with [connect.CodeUnavailable].
func New(dialer transport.Dialer, managers []Manager, site exnode.Site, timeout time.Duration) *Client {
	transports := &transportSet{}
	lifetime, stopProbes := context.WithCancel(context.Background())
	managers = slices.Clone(managers)
	mathrand.Shuffle(len(managers), func(i, j int) { managers[i], managers[j] = managers[j], managers[i] })
	client := &Client{transport: transports, timeout: timeout, stopProbes: stopProbes, lifetime: lifetime, site: site}
	client.callSlots, client.renewalSlots = make(chan struct{}, maxCallCount), make(chan struct{}, maxRenewalCount)
	for index := range transports {
		added := dialer.NewMultiplexedTransport(identity.RoleManager)
		added.DialContext, transports[index].Transport = client.timeDials(added.DialContext), added
		added.HTTP2.SendPingTimeout = min(added.HTTP2.SendPingTimeout, pingInterval)
		added.HTTP2.PingTimeout = min(added.HTTP2.PingTimeout, pingTimeout)
	}
	client.endpoints.Store(new([]*endpoint))
	client.addEndpoints(managers)
	client.RestoreHistory(History{})
	return client
}

func (c *Client) listEndpoints() []*endpoint { return *c.endpoints.Load() }

// addEndpoints skips the managers whose address is known, and reports whether it added any. Calls must not overlap.
func (c *Client) addEndpoints(managers []Manager) bool {
	known := c.listEndpoints()
	extended := slices.Clip(known)
	for _, manager := range managers {
		if !slices.ContainsFunc(known, func(e *endpoint) bool { return e.address == manager.Address }) {
			extended = append(extended, &endpoint{
				address: manager.Address, site: manager.Site, isAtClientSite: c.site != "" && manager.Site == c.site, transport: c.transport, lifetime: c.lifetime,
			})
		}
	}
	c.endpoints.Store(&extended)
	return len(extended) > len(known)
}

// NewService returns a generated service client that calls through client:
//
//	files := managerclient.NewService(client, pbconnect.NewFileServiceClient)
func NewService[S any](client *Client, newClient func(connect.HTTPClient, string, ...connect.ClientOption) S, options ...connect.ClientOption) S {
	return newClient(client, "https://"+identity.RoleManager.ServerName(), transport.WithoutCompression(), connect.WithClientOptions(options...))
}

// NewRequestID returns the random ID that makes a mutation take effect once.
func NewRequestID() []byte {
	id := make([]byte, 16)
	rand.Read(id)
	return id
}

type serverTimeKey struct{}

// WithServerTime extends the timeout of calls in which the manager is expected
// to work or wait for up to duration, such as a long poll.
func WithServerTime(ctx context.Context, duration time.Duration) context.Context {
	return context.WithValue(ctx, serverTimeKey{}, duration)
}

// Do implements [connect.HTTPClient].
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	if len(c.listEndpoints()) == 0 {
		return nil, errors.New("no manager address is configured")
	}
	if transport.SetPurposeHeader(request); isStream(request) {
		index := c.preferred.Load() // before the list, which may grow
		return c.listEndpoints()[index].openStream(request)
	}
	source := cmp.Or[io.ReadCloser](request.Body, http.NoBody)
	defer source.Close()
	body, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	serverTime, _ := request.Context().Value(serverTimeKey{}).(time.Duration)
	return call{client: c, request: request, body: body}.run(request.Context(), c.timeout, serverTime)
}

// ListAddresses returns the addresses of the managers that the client calls.
func (c *Client) ListAddresses() (addresses []string) {
	for _, endpoint := range c.listEndpoints() {
		addresses = append(addresses, endpoint.address)
	}
	return addresses
}

// Close ends the probes and closes idle connections.
func (c *Client) Close() {
	c.stopProbes()
	c.transport.CloseIdleConnections()
}
