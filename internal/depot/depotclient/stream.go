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
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// StreamRequest describes a store request whose body is already encoded.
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
	pool        *connectionPool
	conn        *connection
	watchdog    *watchdog
	unsentBytes atomic.Int64
	cancel      context.CancelCauseFunc
	detach      func() bool // stops cancellation from closing conn
	done        chan struct{}
	err         error // set before done is closed
}

var errAborted = errors.New("request aborted by its sender")

// OpenStream connects to a depot and sends the head of a store request.
func (c *Client) OpenStream(ctx context.Context, request StreamRequest) (*Stream, error) {
	watchdog := newWatchdog(request.Options.StallTimeout)
	ctx, cancel := watchdog.watchContext(ctx)
	conn, err := c.stores.acquire(ctx, request.Depot.Address)
	if err != nil {
		cancel(err)
		return nil, context.Cause(ctx)
	}
	watchdog.recordMessage(nil)
	stream := &Stream{
		pool: c.stores, conn: conn, watchdog: watchdog,
		cancel: cancel, detach: context.AfterFunc(ctx, conn.abort), done: make(chan struct{}),
	}
	stream.unsentBytes.Store(request.BodySize)
	go func() {
		defer close(stream.done)
		if err := stream.readResponse(request); err != nil {
			cancel(err)
			stream.err = context.Cause(ctx)
		}
	}()
	_, err = fmt.Fprintf(conn, "POST %s?%s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\nContent-Length: %d\r\n\r\n",
		wire.StorePath, request.Options.EncodeQuery(), identity.RoleDepot.ServerName(), wire.DepotIDHeader, request.Depot.ID, request.BodySize)
	if err != nil {
		return nil, cmp.Or(stream.Wait(), err)
	}
	return stream, nil
}

func (s *Stream) readResponse(request StreamRequest) error {
	if err := <-s.conn.readable; err != nil {
		return err
	}
	response, err := http.ReadResponse(s.conn.reader, nil) //nolint:bodyclose // Close would block to drain the body; Wait disposes of the connection.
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

// Write sends the next part of the body. After an error, Wait returns the cause.
func (s *Stream) Write(data []byte) (int, error) {
	s.watchdog.recordSent(len(data))
	s.unsentBytes.Add(-int64(len(data)))
	return transport.NewBulkWriter(s.conn.Conn).Write(data)
}

// Wait blocks until the response ends or the depot stalls.
func (s *Stream) Wait() error {
	<-s.done
	if s.err == nil && s.detach() {
		s.pool.release(s.conn)
	}
	s.cancel(nil)
	if errors.Is(s.err, syscall.ECONNRESET) {
		// After a power loss, every pooled connection to the depot is dead and looks alive.
		s.pool.closeIdleTo(s.conn.address)
	}
	return s.err
}

// Abort ends the request at once.
func (s *Stream) Abort() {
	s.cancel(errAborted)
	<-s.done
}
