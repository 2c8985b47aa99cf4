package directory

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const announcementInterval = 3 * time.Second

// Announcer sends the managers' addresses to the offline depots whose heartbeats do not arrive.
// Such a depot may know only managers that have since been replaced. All fields are required.
type Announcer struct {
	Directory    *Directory
	Client       *http.Client // for depots
	ListDepots   func() []exnode.Depot
	ListManagers func() []string
}

// NewManagerListClient returns a client of the depot at address.
func NewManagerListClient(client *http.Client, address string) pbconnect.ManagerListServiceClient {
	// A response can have every revoked name.
	return pbconnect.NewManagerListServiceClient(client, "https://"+address, connect.WithReadMaxBytes(maxResponseBytes), transport.WithoutCompression())
}

// MaxManagerListBytes limits a request of ManagerListService.
const MaxManagerListBytes = 16 << 10

// Run announces until ctx ends, with at most one request in flight to each depot.
func (a Announcer) Run(ctx context.Context) {
	var requests sync.WaitGroup
	var inFlight sync.Map
	defer a.Client.CloseIdleConnections()
	defer requests.Wait()
	for wait.Sleep(ctx, announcementInterval) == nil {
		request := &pb.AnnounceManagersRequest{Addresses: a.ListManagers()}
		for _, depot := range a.ListDepots() {
			if !a.Directory.Get(depot.ID).IsOffline() || a.Directory.IsHeard(depot.ID) {
				continue
			}
			if _, isBusy := inFlight.LoadOrStore(depot.ID, nil); !isBusy {
				requests.Go(func() {
					defer inFlight.Delete(depot.ID)
					ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
					defer cancel()
					_, _ = NewManagerListClient(a.Client, depot.Address).AnnounceManagers(ctx, request) // the next round is the retry
				})
			}
		}
	}
}
