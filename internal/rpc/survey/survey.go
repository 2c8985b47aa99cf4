// Package survey asks each manager for its own view, which needs no quorum.
package survey

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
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

// FindServingFollower is for a caller that cannot reach the leader. It returns the reply of a manager
// that names a leader which did not answer, and that has since served a linearizable read.
func FindServingFollower(ctx context.Context, client *http.Client, replies []Reply, timeout time.Duration) (Reply, bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, reply := range replies {
		leader := reply.Status.GetLeader()
		hasAnswered := slices.ContainsFunc(replies, func(other Reply) bool { return other.Status.GetName() == leader })
		if leader != "" && !hasAnswered && IsReady(ctx, client, reply.Address) {
			return reply, true
		}
	}
	return Reply{}, false
}

// IsReady reports whether the manager at address serves a linearizable read before ctx ends.
func IsReady(ctx context.Context, client *http.Client, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// QueryEach calls query for all targets at once, and returns the results in their order. Each call's context ends after timeout.
func QueryEach[Target, Result any](ctx context.Context, targets []Target, timeout time.Duration, query func(context.Context, Target) Result) []Result {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make([]Result, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() { results[index] = query(ctx, target) })
	}
	calls.Wait()
	return results
}
