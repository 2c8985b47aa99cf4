package reachability

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// idlePeer fails from faultTime on, unless it has a connection that was used within the last minute.
type idlePeer struct {
	Prober
	faultTime time.Time
	mutex     sync.Mutex
	usedAt    time.Time
}

func (p *idlePeer) ProbeDepots(ctx context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().After(p.faultTime) && time.Since(p.usedAt) > time.Minute {
		return nil, errors.New("no new connection")
	}
	p.usedAt = time.Now()
	return p.Prober.ProbeDepots(ctx, request)
}

func TestLeaderThatCanOpenNoNewConnectionHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const faultDelay = 5 * time.Minute
		s := &simulation{repairWindow: time.Hour, leaders: []string{"a"}, startedAt: time.Now()}
		s.isBlocked = func(manager string, _ uint32, elapsed time.Duration) bool {
			return manager == "a" && elapsed > faultDelay
		}
		peers := map[string]*idlePeer{}
		for _, name := range []string{"a", "b", "c"} {
			peers[name] = &idlePeer{Prober: simulatedManager{s, name}, faultTime: s.startedAt.Add(faultDelay)}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*faultDelay)
		defer cancel()

		Monitor{
			Group: simulatedManager{s, "a"}, LocalProber: simulatedManager{s, "a"}, Logger: slog.New(slog.DiscardHandler),
			ListDepots: func() []catalog.Depot { return make([]catalog.Depot, 1) },
			GetProber:  func(member consensus.Member) Prober { return peers[member.Name] },
		}.Run(ctx)

		require.Equal(t, []string{"a", "b"}, s.leaders)
	})
}
