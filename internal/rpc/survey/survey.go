// Package survey asks each manager for its own view, which needs no quorum.
package survey

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// Reply is one manager's answer to a survey.
type Reply struct {
	Address string
	Status  *pb.GetGroupStatusResponse // nil if Err is set
	Err     error
	// ReceivedAt is the caller's wall-clock time at the answer.
	ReceivedAt time.Time
}

// QueryManagers asks the managers at addresses, and every other one that they name. It waits up to timeout for each.
func QueryManagers(ctx context.Context, client *http.Client, addresses []string, timeout time.Duration) []Reply {
	var (
		calls        sync.WaitGroup
		mutex        sync.Mutex
		replies      []Reply
		asked        sync.Map
		queryManager func(address string)
	)
	queryManager = func(address string) {
		if _, isAsked := asked.LoadOrStore(address, nil); isAsked {
			return
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			service := pbconnect.NewGroupServiceClient(client, "https://"+address, transport.WithoutCompression())
			status, err := service.GetGroupStatus(ctx, &pb.GetGroupStatusRequest{})
			for _, member := range status.GetMembers() {
				queryManager(member.GetAddress())
			}
			mutex.Lock()
			defer mutex.Unlock()
			replies = append(replies, Reply{Address: address, Status: status, Err: err, ReceivedAt: clock.Wall()})
		})
	}
	for _, address := range addresses {
		queryManager(address)
	}
	calls.Wait()
	return replies
}

// NewNoReplyError returns the error for a survey that no manager answered. A
// refusal of the caller's credentials says more than a connection failure.
func NewNoReplyError(replies []Reply) error {
	cause := errors.New("no manager address is configured")
	for _, reply := range replies {
		if code := connect.CodeOf(reply.Err); code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated {
			return reply.Err
		}
		cause = reply.Err
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("no manager answered: %s", cause.Error()))
}
