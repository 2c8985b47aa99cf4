package transport

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

func TestIdleAnonymousRequestsLeaveRoomForMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 64
		guard := newOverloadGuard(identity.RoleManager, Limits{RequestCount: requestCount})
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, rpcPathPrefix+"Service/Method", nil)
		request.ContentLength = -1
		for index := range requestCount {
			release, _ := guard.acquireShares(request, fmt.Sprint("address-", index%4))
			require.Equal(t, index < requestCount/2, release != nil, "request %d", index)
		}
		request = request.WithContext(WithPeer(t.Context(), identity.Identity{Role: identity.RoleUser, Name: "alice"}))
		for range 4 {
			release, resource := guard.acquireShares(request, "alice")
			require.NotNil(t, release, resource)
		}
	})
}
