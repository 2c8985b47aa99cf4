// Package groupclient calls individual managers, for the operations that must
// work without a quorum or that stream from one manager.
package groupclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// maxStatusTimeout is how long a survey waits for a silent manager.
	maxStatusTimeout   = 5 * time.Second
	leaderPollInterval = 200 * time.Millisecond
)

// ErrNoLeader means that managers answer, but none of them leads.
var ErrNoLeader = connect.NewError(connect.CodeUnavailable, errors.New("the catalog is unavailable: the managers have no leader"))

// Client reaches the managers of one cluster.
type Client struct {
	HTTP *http.Client
	// Addresses are the managers to ask first. They name the others.
	Addresses []string
	// Timeout limits how long an operation waits without progress.
	Timeout time.Duration
}

// Reply is one manager's answer to a survey.
type Reply struct {
	Address string
	Status  *pb.GetGroupStatusResponse // nil if Err is set
	Err     error
}

func (c Client) newService(address string) pbconnect.GroupServiceClient {
	return pbconnect.NewGroupServiceClient(c.HTTP, "https://"+address, transport.WithoutCompression())
}

// SurveyManagers asks every manager that it can discover for its own view.
func (c Client) SurveyManagers(ctx context.Context) []Reply {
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
			ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, maxStatusTimeout))
			defer cancel()
			status, err := c.newService(address).GetGroupStatus(ctx, &pb.GetGroupStatusRequest{})
			for _, member := range status.GetMembers() {
				queryManager(member.GetAddress())
			}
			mutex.Lock()
			defer mutex.Unlock()
			replies = append(replies, Reply{Address: address, Status: status, Err: err})
		})
	}
	for _, address := range c.Addresses {
		queryManager(address)
	}
	calls.Wait()
	return replies
}

// FindMostAdvanced returns the status with the most up-to-date log, or nil if no manager answered.
func FindMostAdvanced(replies []Reply) (best *pb.GetGroupStatusResponse) {
	for _, reply := range replies {
		if best == nil || consensus.ComparePositions(reply.Status.GetLast(), best.GetLast()) > 0 {
			best = reply.Status
		}
	}
	return best
}

// FindLeader returns the reply of a manager that leads the group.
func FindLeader(replies []Reply) (Reply, bool) {
	for _, reply := range replies {
		if reply.Err == nil && reply.Status.GetLeader() == reply.Status.GetName() {
			return reply, true
		}
	}
	return Reply{}, false
}

// WaitForLeader surveys the managers until one leads, for up to c.Timeout.
func (c Client) WaitForLeader(ctx context.Context) (Reply, error) {
	for start := time.Now(); ctx.Err() == nil; time.Sleep(leaderPollInterval) {
		replies := c.SurveyManagers(ctx)
		if leader, hasLeader := FindLeader(replies); hasLeader {
			return leader, nil
		}
		var err error = ErrNoLeader
		if FindMostAdvanced(replies) == nil {
			err = NewNoReplyError(replies)
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Since(start) > c.Timeout {
			return Reply{}, err
		}
	}
	return Reply{}, ctx.Err()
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
