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

func (d SeenDepot) getDepot() exnode.Depot {
	return exnode.Depot{ID: d.ID, Site: d.Site, Address: d.Address}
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
	w.stores.Do(func() { w.startConnections(w.network.Send, w.connector.ConnectForStores, byteCount) })
}

// PrepareDownload starts the connections for a download.
func (w *Warmer) PrepareDownload() {
	w.loads.Do(func() {
		w.startConnections(w.network.Receive, w.connector.ConnectForLoads, w.getHistory().DownloadBytes)
	})
}

func (w *Warmer) startConnections(flow *link.Flow, connect func(context.Context, exnode.Depot, int), byteCount int64) {
	depots := w.getHistory().Seen
	if len(depots) == 0 {
		return
	}
	flow.MeasurePath(depots[rand.IntN(len(depots))].getDepot())
	if len(depots) > min(maxWarmDepots, w.maxConnections) {
		return
	}
	connectionCount := int(min(byteCount/bytesPerConnection, int64(w.maxConnections)))
	for _, depot := range depots {
		go connect(w.ctx, depot.getDepot(), max(1, connectionCount/len(depots)))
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
