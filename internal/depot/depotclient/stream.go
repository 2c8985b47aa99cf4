package depotclient

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// StreamRequest describes a store request whose items are already serialized.
type StreamRequest struct {
	Depot    exnode.Depot
	Options  wire.StoreOptions
	BodySize int64
	// OnEvent receives the response's events in order, on another goroutine,
	// until Wait or Abort returns.
	OnEvent func(*pb.StoreEvent)
}

// Stream is a store request in progress: one link of a chain. Depots forward
// through it; other callers use [Client.Store]. It must end with Wait or Abort.
type Stream struct {
	client      *Client
	request     StreamRequest
	conn        *connection
	watchdog    *watchdog
	unsentBytes atomic.Int64 // like all of a stream's counts, in decoded bytes
	cancel      context.CancelCauseFunc
	getCause    func() error
	detach      func() bool // stops cancellation from closing conn

	sample    []byte    // the first bytes, while they are too few for choosing the coding
	isStarted bool      // the head has been sent, or could not be
	body      io.Writer // takes decoded bytes; nil if the head could not be sent

	done chan struct{}
	err  error // set before done is closed
}

var errAborted = errors.New("request aborted by its sender")

// OpenStream connects to a depot for a store request.
func (c *Client) OpenStream(ctx context.Context, request StreamRequest) (*Stream, error) {
	watchdog := newWatchdog(request.Options.StallTimeout)
	ctx, cancel := watchdog.watchContext(ctx)
	conn, err := c.stores.acquire(ctx, request.Depot.Address)
	if err != nil {
		cancel(err)
		return nil, context.Cause(ctx)
	}
	stream := &Stream{
		client: c, request: request, conn: conn, watchdog: watchdog, done: make(chan struct{}),
		cancel: cancel, getCause: func() error { return context.Cause(ctx) }, detach: context.AfterFunc(ctx, conn.abort),
	}
	stream.unsentBytes.Store(request.BodySize)
	if compression.MayEncode(stream.inspectPath(), request.BodySize) {
		watchdog.setSuspended(true) // the head waits for the first bytes, which decide the coding
	} else if err := stream.startRequest(false); err != nil {
		return nil, cmp.Or(stream.Wait(), err)
	}
	return stream, nil
}

func (s *Stream) inspectPath() transport.Path { return s.client.dialer.InspectPath(s.conn.Conn) }

// startRequest sends the head, and starts reading the response. After an error, Wait returns the cause.
func (s *Stream) startRequest(isEncoded bool) error {
	s.isStarted = true
	s.watchdog.setSuspended(false)
	go func() { s.finishResponse(s.readResponse()) }()
	s.body = transport.NewBulkWriter(s.conn.Conn)
	if isEncoded {
		s.body = s.client.compression.NewWriter(transport.NewBulkRequestWriter(chunkedBody{s}, s.conn.Conn), s.inspectPath)
	}
	return s.conn.writeHead(http.MethodPost, wire.StorePath+"?"+s.request.Options.EncodeQuery(), s.request.Depot.ID, formatBodyHeaders(s.request.BodySize, isEncoded))
}

func (c *connection) writeHead(method, target string, id exnode.DepotID, headers string) error {
	_, err := fmt.Fprintf(c, "%s %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n%s\r\n\r\n", method, target, identity.RoleDepot.ServerName(), wire.DepotIDHeader, id, headers)
	return err
}

func (c *connection) readHead() (*http.Response, error) {
	if err := <-c.readable; err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, nil)
}

func (s *Stream) finishResponse(err error) {
	if err != nil {
		s.cancel(err)
		s.err = s.getCause()
	}
	close(s.done)
}

func (s *Stream) readResponse() error {
	request := s.request
	response, err := s.conn.readHead() //nolint:bodyclose // Close would block to drain the body; Wait disposes of the connection.
	if err != nil {
		return err
	}
	if err := checkStatus(response); err != nil {
		return err
	}
	body := bufio.NewReader(response.Body)
	for {
		event := &pb.StoreEvent{}
		err := protodelim.UnmarshalOptions{MaxSize: wire.MaxMessageSize}.UnmarshalFrom(body, event)
		if errors.Is(err, io.EOF) && s.unsentBytes.Load() == 0 {
			return nil
		} else if err != nil {
			return wire.RejectEOF(err)
		}
		if int(event.Hop) == request.Options.Hop {
			s.watchdog.recordMessage(event.Progress)
		} else if int(event.Hop) < request.Options.Hop || int(event.Hop) >= request.Options.CountHops() {
			return fmt.Errorf("event names hop %d, expected %d to %d", event.Hop, request.Options.Hop, request.Options.CountHops()-1)
		}
		request.OnEvent(event)
	}
}

// Write sends the next part of the body. After an error, the caller must call Wait, which returns the cause.
func (s *Stream) Write(data []byte) (int, error) {
	if !s.isStarted {
		return len(data), s.writeFirstBytes(data)
	}
	s.watchdog.recordSent(len(data))
	s.unsentBytes.Add(-int64(len(data)))
	return s.body.Write(data)
}

// Wait blocks until the response ends or the depot stalls.
func (s *Stream) Wait() error {
	if !s.isStarted {
		s.Abort()
	}
	<-s.done
	if s.err == nil && s.detach() {
		s.client.stores.release(s.conn)
	}
	s.cancel(nil)
	if errors.Is(s.err, syscall.ECONNRESET) {
		// After a power loss, every pooled connection to the depot is dead and looks alive.
		s.client.stores.closeIdleTo(s.conn.address)
	} else if errors.Is(s.err, ErrStalled) && s.client.dialer.Router.HasProxy(s.conn.address) {
		// A proxy keeps tunnels open after it loses their upstream connections. Each idle one would cost a store or a probe its timeout.
		s.client.Close()
	}
	return s.err
}

// Abort ends the request at once.
func (s *Stream) Abort() {
	s.cancel(errAborted)
	if !s.isStarted {
		s.isStarted = true
		s.finishResponse(errAborted)
	}
	<-s.done
}
