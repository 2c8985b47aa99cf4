package renewal

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	pollTimeout = 5 * time.Second
	// minRoundInterval limits the rate of the polls that FetchExtents requests.
	minRoundInterval = 5 * time.Millisecond
)

// GossipConfig holds the parameters of a Gossip. All are required.
type GossipConfig struct {
	Leases  *lease.Table
	Catalog *catalog.Catalog
	// ListPeers returns the other managers. It must not need a leader.
	ListPeers func() []consensus.Member
	Client    *http.Client
	Logger    *slog.Logger
}

// Gossip copies the other managers' lease observations into the local table.
// It saves duplicate sweeps: a manager that hears nothing renews everything itself.
type Gossip struct {
	config GossipConfig
	wake   chan struct{}

	mutex sync.Mutex
	// peerRevision is the highest catalog revision that a peer has reported.
	peerRevision catalog.Revision

	unrenewedByPeer sync.Map // peer name to its last unrenewed_depot_ids
}

// NewGossip returns a Gossip. The caller must call Run.
func NewGossip(config GossipConfig) *Gossip {
	return &Gossip{config: config, wake: make(chan struct{}, 1)}
}

// Run polls the peers until ctx ends. A slow peer delays no other.
func (g *Gossip) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	var cursors, isPolling sync.Map // by peer name
	for {
		for _, peer := range g.config.ListPeers() {
			if _, isBusy := isPolling.LoadOrStore(peer.Name, nil); !isBusy {
				polls.Go(func() {
					defer isPolling.Delete(peer.Name)
					cursor, _ := cursors.LoadOrStore(peer.Name, &pb.LeaseCursor{})
					cursors.Store(peer.Name, g.pollPeer(ctx, peer, cursor.(*pb.LeaseCursor)))
				})
			}
		}
		time.Sleep(minRoundInterval)
		select {
		case <-g.wake:
		case <-time.After(readTiming(g.config.Catalog).getPollInterval()):
		case <-ctx.Done():
			return
		}
	}
}

// pollPeer merges the peer's observations after cursor, and returns the next cursor.
func (g *Gossip) pollPeer(ctx context.Context, peer consensus.Member, cursor *pb.LeaseCursor) *pb.LeaseCursor {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	client := pbconnect.NewLeaseServiceClient(g.config.Client, "https://"+peer.Address, transport.WithoutCompression())
	for more := true; more; {
		sentAt := time.Now()
		response, err := client.PollLeases(ctx, &pb.PollLeasesRequest{Cursor: cursor})
		if clock := response.GetClock(); clock != nil {
			g.config.Leases.ObserveClock(clock, sentAt)
		}
		if err == nil {
			err = mergeObservations(g.config.Leases, response.GetObservations(), sentAt)
		}
		if err != nil {
			g.config.Logger.Debug("lease poll failed", "manager", peer.Name, "error", err)
			break
		}
		cursor, more = response.GetCursor(), response.GetMore()
		g.unrenewedByPeer.Store(peer.Name, response.GetUnrenewedDepotIds())
		g.recordRevision(catalog.Revision(response.GetRevision()))
	}
	return cursor
}

func (g *Gossip) recordRevision(revision catalog.Revision) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.peerRevision = max(g.peerRevision, revision)
}

// getLatestRevision returns the highest catalog revision that this manager has applied or heard of.
func (g *Gossip) getLatestRevision() catalog.Revision {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return max(g.peerRevision, g.config.Leases.GetRevision())
}
