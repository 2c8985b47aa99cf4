package hints

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	// maxWarmDepots is the largest pool to all of whose depots a transfer connects in advance. In a
	// larger one, few of those connections would be used.
	maxWarmDepots = 32
	// A transfer opens a connection for each bytesPerConnection, and about maxWarmConnections at most.
	bytesPerConnection = 256 << 10
	maxWarmConnections = 48
	// depotRetention is how long a depot that no manager has named again is remembered.
	depotRetention = 24 * time.Hour
	// Below minDistantRoundTrip, handshakes take too little time to be worth doing in advance.
	minDistantRoundTrip = 2 * time.Millisecond
)

// DepotHistory is what a client has learned about distant depots.
type DepotHistory struct {
	// Seen has one more than maxWarmDepots entries if the pool is larger.
	Seen []SeenDepot `json:"seen,omitempty"`
	// DownloadBytes is the size of the last download, which stands in for that of the next.
	DownloadBytes int64           `json:"download_bytes,omitempty"`
	RoundTrips    link.RoundTrips `json:"round_trips,omitempty"`
}

// SeenDepot is a depot that a manager has named.
type SeenDepot struct {
	ID      exnode.DepotID `json:"id"`
	Site    exnode.Site    `json:"site"`
	Address string         `json:"address"`
	SeenAt  time.Time      `json:"seen_at"` // to the hour, so that the file seldom changes
}

// Connector opens connections to depots. A depotclient.Client is one.
type Connector interface {
	ConnectForStores(ctx context.Context, depot exnode.Depot, connectionCount int)
	ConnectForLoads(ctx context.Context, depot exnode.Depot, connectionCount int)
}

// Warmer connects to depots, and measures the path to them, while the first upload and the
// first download of a process still wait for a manager. It is safe for concurrent use.
type Warmer struct {
	ctx            context.Context
	connector      Connector
	network        *link.Network
	maxConnections int
	stores, loads  sync.Once

	mutex         sync.Mutex
	seen          map[exnode.DepotID]SeenDepot
	downloadBytes int64
}

// NewWarmer returns a warmer that keeps to about maxConnections for each direction, and stops when ctx ends.
func NewWarmer(ctx context.Context, connector Connector, network *link.Network, maxConnections int, history DepotHistory) *Warmer {
	w := &Warmer{
		ctx: ctx, connector: connector, network: network, maxConnections: min(maxConnections, maxWarmConnections),
		seen: map[exnode.DepotID]SeenDepot{}, downloadBytes: history.DownloadBytes,
	}
	network.RestoreRoundTrips(history.RoundTrips)
	for _, depot := range history.Seen {
		if time.Since(depot.SeenAt).Abs() < depotRetention {
			w.seen[depot.ID] = depot
		}
	}
	return w
}

// PrepareUpload starts the connections for an upload of byteCount bytes.
func (w *Warmer) PrepareUpload(byteCount int64) {
	w.stores.Do(func() { w.startConnections(w.network.Send, w.connector.ConnectForStores, byteCount, predictTargets) })
}

// predictTargets returns the depot of each site that an upload will use, if they have equal capacities and free space.
func predictTargets(depots []exnode.Depot) []exnode.Depot {
	candidates := make([]placement.Candidate, len(depots))
	for index, depot := range depots {
		candidates[index] = placement.Candidate{Depot: depot, CapacityBytes: 1}
	}
	pool := placement.NewPool(candidates, nil)
	pool.OrderDepots(time.Now())
	return pool.ListFirstDepots(placement.Request{})
}

// PrepareDownload starts the connections for a download.
func (w *Warmer) PrepareDownload() {
	w.loads.Do(func() {
		w.startConnections(w.network.Receive, w.connector.ConnectForLoads, w.getHistory().DownloadBytes, slices.Clone)
	})
}

// startConnections divides the connections among the depots that selectTargets returns. Every other depot gets one.
func (w *Warmer) startConnections(flow *link.Flow, connect func(context.Context, exnode.Depot, int), byteCount int64, selectTargets func([]exnode.Depot) []exnode.Depot) {
	var depots []exnode.Depot
	for _, seen := range w.getHistory().Seen {
		depots = append(depots, exnode.Depot{ID: seen.ID, Site: seen.Site, Address: seen.Address})
	}
	if len(depots) == 0 {
		return
	}
	flow.MeasurePath(depots[rand.IntN(len(depots))])
	if len(depots) > min(maxWarmDepots, w.maxConnections) {
		return
	}
	targets := selectTargets(depots)
	spareCount := max(0, int(min(byteCount/bytesPerConnection, int64(w.maxConnections)))-len(depots))
	for _, depot := range depots {
		connectionCount := 1
		if slices.Contains(targets, depot) {
			connectionCount += spareCount / len(targets)
		}
		go connect(w.ctx, depot, connectionCount)
	}
}

// RecordDepots takes depots that a manager has named. With isWholePool, they replace all others.
func (w *Warmer) RecordDepots(depots []exnode.Depot, isWholePool bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isWholePool {
		clear(w.seen)
	}
	seenAt := time.Now().UTC().Truncate(time.Hour)
	for _, depot := range depots {
		if _, isKnown := w.seen[depot.ID]; isKnown || len(w.seen) <= maxWarmDepots {
			w.seen[depot.ID] = SeenDepot{ID: depot.ID, Site: depot.Site, Address: depot.Address, SeenAt: seenAt}
		}
	}
}

// RecordDownload takes the size of a download that has ended.
func (w *Warmer) RecordDownload(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.downloadBytes = min(byteCount, maxWarmConnections*bytesPerConnection) / bytesPerConnection * bytesPerConnection
}

// GetHistory returns the argument for a later process's NewWarmer. isKnown is false if this process has
// not found the depots distant, whether because they are near or because it has not used them.
func (w *Warmer) GetHistory() (history DepotHistory, isKnown bool) {
	history = w.getHistory()
	history.RoundTrips = w.network.ListRoundTrips()
	return history, w.network.Send.GetRoundTrip() >= minDistantRoundTrip
}

func (w *Warmer) getHistory() DepotHistory {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	compareAddresses := func(a, b SeenDepot) int { return cmp.Compare(a.Address, b.Address) }
	return DepotHistory{Seen: slices.SortedFunc(maps.Values(w.seen), compareAddresses), DownloadBytes: w.downloadBytes}
}
