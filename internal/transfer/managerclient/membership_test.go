package managerclient

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

// fakeGroup has three members, whose numbers start at firstNumber. Other addresses refuse connections.
type fakeGroup struct{ firstNumber atomic.Int32 }

func (g *fakeGroup) listManagers() (managers []Manager) {
	for index := range int32(3) {
		managers = append(managers, Manager{Address: fmt.Sprintf("manager-%d.invalid", g.firstNumber.Load()+index), Site: "site"})
	}
	return managers
}

func (g *fakeGroup) RoundTrip(request *http.Request) (*http.Response, error) {
	if !slices.Contains(g.listManagers(), Manager{Address: request.URL.Host, Site: "site"}) {
		return nil, syscall.ECONNREFUSED
	}
	header := http.Header{}
	for _, manager := range g.listManagers() {
		header.Add(transport.MemberHeader, manager.Address+" "+string(manager.Site))
	}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: http.NoBody}, nil
}

func (*fakeGroup) CloseIdleConnections() {}

func TestIdleClientOutlivesAllOfItsFirstManagers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, client := &fakeGroup{}, newTestClient(t)
		client.transport = group
		client.addEndpoints(group.listManagers())
		var reported atomic.Pointer[[]Manager]
		client.FollowMembership(func(managers []Manager) { reported.Store(&managers) })
		for range 7 {
			group.firstNumber.Add(1)
			time.Sleep(membershipInterval)
			synctest.Wait()
		}
		_, _, err := timeCall(t, client)
		require.NoError(t, err)
		require.Subset(t, *reported.Load(), group.listManagers())
	})
}
