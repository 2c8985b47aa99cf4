package reachability

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestClientsAreReferredOnlyToAServingManagerThatMissesFewerSites(t *testing.T) {
	missing := func(sites ...string) *pb.ManagerHealth { return &pb.ManagerHealth{OutboundBlockedSites: sites} }
	atSite := func(site string) *pb.GetGroupStatusResponse {
		return &pb.GetGroupStatusResponse{Name: "b", Leader: "a", Health: missing(), Members: []*pb.RaftMember{{Name: "a", Site: "x"}, {Name: "b", Site: site}}}
	}
	for name, test := range map[string]struct {
		peer       *pb.GetGroupStatusResponse
		isRepeated bool
		expected   int
	}{
		"a better peer":             {&pb.GetGroupStatusResponse{Leader: "a", Health: missing()}, false, http.StatusServiceUnavailable},
		"a repeated attempt":        {&pb.GetGroupStatusResponse{Leader: "a", Health: missing()}, true, http.StatusOK},
		"an equal peer":             {&pb.GetGroupStatusResponse{Leader: "a", Health: missing("y")}, false, http.StatusOK},
		"a leaderless peer":         {&pb.GetGroupStatusResponse{Health: missing()}, false, http.StatusOK},
		"a peer at the missed site": {atSite("x"), false, http.StatusOK},
		"a peer at another site":    {atSite("y"), false, http.StatusServiceUnavailable},
		"a silent peer":             {nil, false, http.StatusOK},
	} {
		synctest.Test(t, func(t *testing.T) {
			referrer := Referrer{
				GetGroupStatus:   getIdleStatus,
				ListBlockedSites: func() (outbound, inbound []string) { return []string{"x"}, nil },
				SurveyManagers:   func(context.Context) []survey.Reply { return []survey.Reply{{Status: test.peer}} },
			}
			go referrer.Run(t.Context())
			time.Sleep(2 * referralInterval)
			request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
			if test.isRepeated {
				request.Header.Set(transport.RepeatedAttemptHeader, "1")
			}
			transport.RefuseIf(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), referrer.CheckRequest).ServeHTTP(response, request)
			require.Equal(t, test.expected, response.Code, name)
		})
	}
}
