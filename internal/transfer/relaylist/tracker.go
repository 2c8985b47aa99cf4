package relaylist

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	maxRelayCount   = 4
	refreshInterval = 30 * time.Second
	// stopTimeout lets a short command finish its first refresh.
	stopTimeout = time.Second
)

// Tracker supplies a client's router with relays. While the client uses them, it follows its site's depots, because a host
// that has lost its last relay cannot ask for another. It is safe for concurrent use.
type Tracker struct {
	Router *transport.Router

	credentialsPath string
	site            exnode.Site
	learned         atomic.Pointer[[]string]
	// isUsed is closed at the first need for a relay, and isRefreshed after the first refresh.
	isUsed, isRefreshed chan struct{}
	cancel              context.CancelFunc
}

// NewTracker returns the tracker of a client at site. Until Start, it uses only the stored list.
func NewTracker(credentialsPath string, site exnode.Site, managers []managerclient.Manager) *Tracker {
	t := &Tracker{credentialsPath: credentialsPath, site: site, isUsed: make(chan struct{}), isRefreshed: make(chan struct{})}
	t.learned.Store(new([]string))
	reportUse := sync.OnceFunc(func() { close(t.isUsed) })
	t.Router = transport.NewRouter(transport.Routes{RemoteManagers: ListRemoteManagers(managers, site), ListRelays: func() []string {
		// Another process may have stored a later list, and this one may be unable to store its own.
		relays := slices.Concat(loadList(credentialsPath)[site], *t.learned.Load())
		if slices.Sort(relays); len(relays) > 0 {
			reportUse()
		}
		return slices.Compact(relays)
	}})
	return t
}

// Start follows the directory until Stop.
func (t *Tracker) Start(directory pbconnect.MaintenanceServiceClient) {
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(context.Background())
	reportRefresh := sync.OnceFunc(func() { close(t.isRefreshed) })
	go func() {
		defer reportRefresh()
		select {
		case <-t.isUsed:
		case <-ctx.Done():
		}
		for ctx.Err() == nil && !t.Router.HasDirectRoute() {
			if response, err := directory.ListDepots(ctx, &pb.ListDepotsRequest{Site: string(t.site)}); err == nil {
				t.updateRelays(response.GetDepots())
			}
			reportRefresh()
			_ = wait.Sleep(ctx, refreshInterval)
		}
	}()
}

// Stop must follow Start.
func (t *Tracker) Stop() {
	defer t.cancel()
	select {
	case <-t.isUsed:
		select {
		case <-t.isRefreshed:
		case <-time.After(stopTimeout):
		}
	default:
	}
}

// updateRelays keeps the stored relays that are still usable, and adds others up to maxRelayCount.
func (t *Tracker) updateRelays(depots []*pb.DepotInfo) {
	list := loadList(t.credentialsPath)
	var usable []string
	for _, depot := range depots {
		if depot.GetOnline() && !depot.GetDraining() {
			usable = append(usable, depot.GetDepot().GetAddress())
		}
	}
	relays := slices.DeleteFunc(slices.Clone(list[t.site]), func(address string) bool { return !slices.Contains(usable, address) })
	for _, address := range usable {
		if len(relays) < maxRelayCount && !slices.Contains(relays, address) {
			relays = append(relays, address)
		}
	}
	if len(relays) == 0 || slices.Equal(relays, list[t.site]) {
		return
	}
	t.learned.Store(&relays)
	// Replacing another account's file would make it unreadable to that account.
	if file := new(unix.Stat_t); unix.Stat(getPath(t.credentialsPath), file) == nil && int(file.Uid) == os.Geteuid() {
		list[t.site] = relays
		_ = list.Save(t.credentialsPath) // the next refresh tries again
	}
}
