package depotclient

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// WriteRequest sends whole blocks of an allocation for which a Fill with FillItem.Hashes is in progress.
type WriteRequest struct {
	Target         exnode.Depot
	Key            exnode.WriteKey
	Offset, Length int64
	// Body supplies Length bytes. It is read on the goroutine that calls Write.
	Body io.Reader
	// OnProgress, if set, receives the bytes that the connection has taken, before it is given more.
	OnProgress func(sentBytes int64)
}

// Write returns nil once the depot has verified the blocks, which only the Fill makes durable.
// Its error is that of a call or that of an item. It has no timeout: the Fill reports the progress.
func (c *Client) Write(ctx context.Context, request WriteRequest) error {
	conn, err := c.stores.acquire(ctx, request.Target.Address)
	if err != nil {
		return classifyCallError(ctx, request.Target, err)
	}
	detach := context.AfterFunc(ctx, conn.abort)
	var outcome pb.ItemOutcome
	if err = c.sendRange(conn, request); err == nil {
		outcome, err = readOutcome(conn)
	}
	if detach() && err == nil {
		c.stores.release(conn)
	} else {
		conn.abort()
	}
	if failure, isCallerError := errors.AsType[callerError](err); isCallerError {
		return failure.error
	} else if err != nil {
		return classifyCallError(ctx, request.Target, err)
	}
	return wire.DecodeOutcome(outcome)
}

func (c *Client) sendRange(conn *connection, request WriteRequest) error {
	input := chunk.NewReader(request.Body)
	defer input.Release()
	body := &requestBody{
		client: c, conn: conn, depot: request.Target.ID, path: fmt.Sprintf("%s?offset=%d", wire.WritePath, request.Offset),
		headers: "Authorization: Bearer " + exnode.FormatHex(request.Key) + "\r\n", unsentBytes: request.Length,
	}
	for body.unsentBytes > 0 {
		data, err := input.ReadBlocks(body.unsentBytes)
		if err != nil {
			return callerError{wire.RejectEOF(err)}
		}
		if request.OnProgress != nil {
			request.OnProgress(request.Length - body.unsentBytes)
		}
		if _, err := body.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func readOutcome(conn *connection) (pb.ItemOutcome, error) {
	response, err := conn.readHead()
	if err != nil {
		return 0, err
	}
	body, err := io.ReadAll(io.LimitReader(response, 2))
	if err != nil {
		return 0, err
	} else if len(body) != 1 {
		return 0, errors.New("response to a write is not one byte long")
	}
	return pb.ItemOutcome(body[0]), nil
}
