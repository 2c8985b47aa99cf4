// Package groupclient calls individual managers, for the operations that must
// work without a quorum or that stream from one manager.
package groupclient

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/survey"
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

func (c Client) newService(address string) pbconnect.GroupServiceClient {
	return pbconnect.NewGroupServiceClient(c.HTTP, "https://"+address, transport.WithoutCompression())
}

// SurveyManagers asks every manager that it can discover for its own view.
func (c Client) SurveyManagers(ctx context.Context) []survey.Reply {
	return survey.QueryManagers(ctx, c.HTTP, c.Addresses, min(c.Timeout, maxStatusTimeout))
}

// FindMostAdvanced returns the status with the most up-to-date log, or nil if no manager answered.
func FindMostAdvanced(replies []survey.Reply) (best *pb.GetGroupStatusResponse) {
	for _, reply := range replies {
		if best == nil || consensus.ComparePositions(reply.Status.GetLast(), best.GetLast()) > 0 {
			best = reply.Status
		}
	}
	return best
}

// FindLeader returns the reply of a manager that leads the group.
func FindLeader(replies []survey.Reply) (survey.Reply, bool) {
	for _, reply := range replies {
		if reply.Err == nil && reply.Status.GetLeader() == reply.Status.GetName() {
			return reply, true
		}
	}
	return survey.Reply{}, false
}

// WaitForLeader surveys the managers until one leads, for up to c.Timeout. If this host cannot reach that one, it returns a ready follower.
func (c Client) WaitForLeader(ctx context.Context) (survey.Reply, error) {
	for start := time.Now(); ctx.Err() == nil; time.Sleep(leaderPollInterval) {
		replies := c.SurveyManagers(ctx)
		if leader, hasLeader := FindLeader(replies); hasLeader {
			return leader, nil
		}
		if follower, found := survey.FindServingFollower(ctx, c.HTTP, replies, min(c.Timeout, maxStatusTimeout)); found {
			return follower, nil
		}
		var err error = ErrNoLeader
		if FindMostAdvanced(replies) == nil {
			err = survey.NewNoReplyError(replies)
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Since(start) > c.Timeout {
			return survey.Reply{}, err
		}
	}
	return survey.Reply{}, ctx.Err()
}
