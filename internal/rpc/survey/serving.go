package survey

import (
	"context"
	"net/http"
	"slices"
	"time"
)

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
