// Package depotclient speaks the depot protocol.
//
// Every operation takes a batch and gives one result per item, in order. An
// item's error is a statement by the depot about that allocation. A call's
// error wraps [ErrUnreachable], unless the caller caused it (a cancelled
// context, an invalid argument, a failed callback); it says nothing about any
// allocation, and the call may or may not have taken effect. Every operation is
// safe to retry, and retrying is left to the caller.
//
// A requested lease of [LongestLease] asks for the depot's maximum. Granted
// leases are returned as deadlines on the caller's monotonic clock, and are
// never later than the depot's own.
package depotclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// The errors of single items. Package depoterr describes them.
var (
	ErrAbsent     = depoterr.ErrAbsent
	ErrIncomplete = depoterr.ErrIncomplete
	ErrCorrupt    = depoterr.ErrCorrupt
	ErrNoSpace    = depoterr.ErrNoSpace
	ErrConflict   = depoterr.ErrConflict
	ErrIO         = depoterr.ErrIO
)

var (
	// ErrUnreachable means that the depot gave no usable answer: it is down,
	// stalled, refused the request, or another depot now has its address.
	ErrUnreachable = errors.New("depot is unreachable")
	// ErrStalled accompanies ErrUnreachable when the cause is a stall timeout,
	// so the depot may be merely slow.
	ErrStalled = errors.New("no progress")
	// ErrUnknown is the result of an item whose request the caller ended before the depot's result arrived.
	ErrUnknown = errors.New("request ended before the depot's result arrived")
)

const (
	// LongestLease requests the depot's maximum lease.
	LongestLease time.Duration = 0
	// MaxBatchItems is the most items in one call. Refresh, Probe and Free
	// accept any number, and split them into consecutive requests.
	MaxBatchItems = wire.MaxBatchItems
)

// Client talks to any depot of one cluster. It is safe for concurrent use.
type Client struct {
	// GetEpoch, if set before the first request, returns the catalog epoch on which the caller's frees rest.
	GetEpoch func() uint64
	// CheckFree, if set before the first request, must succeed before each request of [wire.FencedProcedures].
	CheckFree func(context.Context) error

	// Each kind of traffic has its own connections: control requests never
	// queue behind data, and data connections keep their congestion windows.
	control *http.Client
	loads   *http.Client
	stores  *connectionPool

	dialer      transport.Dialer
	compression compression.Policy
	createdAt   time.Time
}

// New returns a client that connects through dialer.
func New(dialer transport.Dialer) *Client {
	client := &Client{
		dialer: dialer, createdAt: time.Now(),
		control: dialer.NewClient(identity.RoleDepot),
		loads:   dialer.NewClient(identity.RoleDepot),
		stores:  newConnectionPool(dialer.NewTransport(identity.RoleDepot)),
	}
	dialer.Limit.AddPool(client.stores.closeIdle)
	return client
}

// NewMultiplexed is like New, but all control requests to a depot share one connection, which outlives their timeouts.
func NewMultiplexed(dialer transport.Dialer) *Client {
	client := New(dialer)
	client.control = transport.NewClient(dialer.NewMultiplexedTransport(identity.RoleDepot))
	return client
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.control.CloseIdleConnections()
	c.loads.CloseIdleConnections()
	c.stores.closeIdle()
}

// addressedClient sends requests that only one depot will accept.
type addressedClient struct {
	client   *http.Client
	id       exnode.DepotID
	getEpoch func() uint64 // may be nil
}

// Do repeats a request that fails on a pooled connection, since that connection
// may date from before a restart of the depot.
func (c addressedClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(wire.DepotIDHeader, c.id.String())
	if c.getEpoch != nil {
		request.Header.Set(wire.EpochHeader, strconv.FormatUint(c.getEpoch(), 10))
	}
	var isReused bool
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GetConn: func(string) { isReused = false },
		GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused },
	})
	attempt := request.WithContext(ctx)
	for {
		response, err := c.client.Do(attempt)
		if err == nil || !isReused || ctx.Err() != nil || request.GetBody == nil {
			return response, err
		}
		attempt = request.WithContext(ctx)
		if attempt.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

func newProcedure[Request, Response any](c *Client, depot exnode.Depot, procedure string) *connect.Client[Request, Response] {
	return connect.NewClient[Request, Response](addressedClient{c.control, depot.ID, c.GetEpoch}, "https://"+depot.Address+procedure,
		connect.WithReadMaxBytes(wire.MaxMessageSize), transport.WithoutCompression())
}

func callUnary[Response, Request any](ctx context.Context, c *Client, depot exnode.Depot, procedure string, request *Request) (*Response, error) {
	if c.CheckFree != nil && slices.Contains(wire.FencedProcedures, procedure) {
		if err := c.CheckFree(ctx); err != nil {
			return nil, err
		}
	}
	response, err := newProcedure[Request, Response](c, depot, procedure).CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, classifyCallError(ctx, depot, err)
	}
	return response.Msg, nil
}

// classifyCallError charges err to the depot unless the caller cancelled ctx.
// A deadline that passes is the depot's failure to answer in time.
func classifyCallError(ctx context.Context, depot exnode.Depot, err error) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return context.Cause(ctx)
	}
	return newUnreachableError(depot, err)
}

func newUnreachableError(depot exnode.Depot, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, depot.Address, cause)
}

func checkResultCount(depot exnode.Depot, actual, expected int) error {
	if actual != expected {
		return newUnreachableError(depot, fmt.Errorf("response has %d results, expected %d", actual, expected))
	}
	return nil
}

// checkStatus returns the depot's explanation if it refused a data request.
func checkStatus(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	explanation, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	return fmt.Errorf("HTTP status %d: %q", response.StatusCode, explanation)
}

// callerError marks a failure of the caller's argument, reader or callback, which is not charged to a depot.
type callerError struct{ error }

// ClassifyFailure says what the error of a request shows about its depot.
func ClassifyFailure(err error) link.Failure {
	switch {
	case errors.Is(err, ErrStalled):
		return link.FailureStalled
	case errors.Is(err, ErrUnreachable):
		return link.FailureUnreachable
	default:
		return link.FailureRefused
	}
}
