package depot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// minExchangeGap spaces out the exchanges that changes of the load cause.
	minExchangeGap = 20 * time.Millisecond
	// A fill waits at most maxExchangeWait for the loads of its site, and is then judged without them.
	maxExchangeWait = 50 * time.Millisecond
	exchangeTimeout = time.Second
)

// loadExchange is the state of a depot's reports to its site's coordinator. The mutex of the loadTracker guards it.
type loadExchange struct {
	coordinator exnode.Depot  // zero until a fill names another depot
	changed     chan struct{} // has a value if the load should be reported soon
	ended       chan struct{} // closed when the next exchange ends
	endedAt     time.Time
}

// ExchangeLoad makes this depot the coordinator of its caller.
func (s controlService) ExchangeLoad(ctx context.Context, request *pb.ExchangeLoadRequest) (*pb.ExchangeLoadResponse, error) {
	if peer := transport.GetPeer(ctx); peer.Role != identity.RoleDepot {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("only a depot may exchange its load"))
	} else if peer.Site != s.getSite() {
		return nil, newInvalidArgumentError(fmt.Errorf("the caller is at site %s, but this depot is at %s", peer.Site, s.getSite()))
	}
	s.load.mutex.Lock()
	s.load.meter.RecordReport(time.Now(), request.GetLoad())
	s.load.mutex.Unlock()
	load := s.getSiteLoad()
	load.DepotId = s.id[:]
	return &pb.ExchangeLoadResponse{Load: load}, nil
}

// getSiteLoad is getLoad with the peers.
func (s *Server) getSiteLoad() *pb.DepotLoad {
	load := s.getLoad()
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	load.Peers = s.load.meter.ListPeers(time.Now())
	return load
}

// setCoordinator makes coordinator the depot to exchange loads with.
// Unless they are recent, it returns a channel that is closed once they are.
func (s *Server) setCoordinator(coordinator exnode.Depot) (updated <-chan struct{}) {
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	exchange := &s.load.exchange
	if coordinator.ID == s.id {
		exchange.coordinator = exnode.Depot{}
	} else if exchange.coordinator != coordinator || time.Since(exchange.endedAt) >= placement.ExchangeInterval {
		exchange.coordinator, updated = coordinator, exchange.ended
		wait.Notify(exchange.changed)
	}
	return updated
}

// waitForSiteLoad is setCoordinator, and waits briefly for the loads.
func (s *Server) waitForSiteLoad(coordinator exnode.Depot) {
	if updated := s.setCoordinator(coordinator); updated != nil {
		select {
		case <-updated:
		case <-time.After(maxExchangeWait):
		}
	}
}

// runLoadExchange reports the load whenever a fill starts or ends, and periodically while the depot is busy, until ctx ends.
func (s *Server) runLoadExchange(ctx context.Context) {
	for isBusy := false; wait.Sleep(ctx, minExchangeGap) == nil; isBusy = s.exchangeLoad(ctx) {
		var due <-chan time.Time
		if isBusy {
			due = time.After(placement.ExchangeInterval - minExchangeGap)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.load.exchange.changed:
		case <-due:
		}
	}
}

// exchangeLoad ignores a failure: the peers' loads then expire, and writers name another coordinator.
func (s *Server) exchangeLoad(ctx context.Context) (isBusy bool) {
	exchange := &s.load.exchange
	s.load.mutex.Lock()
	report, isBusy := s.load.meter.GetReport(time.Now())
	coordinator := exchange.coordinator
	s.load.mutex.Unlock()
	if coordinator == (exnode.Depot{}) {
		return false
	}
	report.FreeBytes = s.store.GetUsage().FreeBytes
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	answer, _ := s.peers.ExchangeLoad(ctx, coordinator, report)
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	if answer != nil {
		s.load.meter.RecordAnswer(time.Now(), answer)
	}
	close(exchange.ended)
	exchange.ended, exchange.endedAt = make(chan struct{}), time.Now()
	return isBusy
}

// recordReader takes a block that the cache has loaded from another site.
func (t *loadTracker) recordReader(byteCount int) {
	t.inboundBytes.Add(int64(byteCount))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.meter.RecordReader(time.Now()); time.Since(t.exchange.endedAt) > exchangeTimeout {
		wait.Notify(t.exchange.changed)
	}
}
