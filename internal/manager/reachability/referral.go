package reachability

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const referralInterval = time.Second

// Referrer sends clients to another manager while one connects to more sites than this one.
// This one could not confirm or verify the replicas there, and would call them unreachable.
// The manager that misses the fewest sites never refers anybody. Both functions are required.
type Referrer struct {
	ListBlockedSites func() (outbound, inbound []string)
	SurveyManagers   func(context.Context) []survey.Reply

	reason atomic.Pointer[string] // nil while this manager serves
}

// Run compares this manager with the others, whenever it misses a site, until ctx ends.
func (r *Referrer) Run(ctx context.Context) {
	for wait.Sleep(ctx, referralInterval) == nil {
		blockedSites, _ := r.ListBlockedSites()
		var reason *string
		if len(blockedSites) > 0 && slices.ContainsFunc(r.SurveyManagers(ctx), func(reply survey.Reply) bool {
			status := reply.Status
			isServing := status.GetLeader() != "" && !status.GetRecovering() && status.GetHealth() != nil
			return isServing && len(status.GetHealth().GetOutboundBlockedSites()) < len(blockedSites)
		}) {
			reason = new(fmt.Sprintf("this manager cannot connect to the depots at %s, and another one connects to more sites", strings.Join(blockedSites, ", ")))
		}
		r.reason.Store(reason)
	}
}

// ReferClients answers "unavailable" in place of handler, except to a client that has found no other manager.
func (r *Referrer) ReferClients(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if reason := r.reason.Load(); reason != nil && request.Header.Get(transport.RepeatedAttemptHeader) == "" {
			transport.WriteError(writer, request, connect.NewError(connect.CodeUnavailable, errors.New(*reason)))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
