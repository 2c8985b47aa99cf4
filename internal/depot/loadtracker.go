package depot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// loadTracker is a [placement.LoadMeter] for concurrent use.
type loadTracker struct {
	mutex         sync.Mutex
	meter         *placement.LoadMeter
	freeSlots     int // negative after callers without a slot were admitted beyond the limit
	slotsByCaller map[string]int
	exchange      loadExchange
	// The totals of the file bytes from and to other sites.
	inboundBytes, outboundBytes atomic.Int64
}

// startLoadTracker runs the exchange with the site's other depots, until the returned function is called.
func (s *Server) startLoadTracker() (stop func()) {
	s.load = loadTracker{
		meter: placement.NewLoadMeter(s.id), freeSlots: min(maxFillSlots, transport.GetDescriptorShare()), slotsByCaller: map[string]int{},
		exchange: loadExchange{changed: make(chan struct{}, 1), ended: make(chan struct{})},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var exchange sync.WaitGroup
	exchange.Go(func() { s.runLoadExchange(ctx) })
	return func() {
		cancel()
		exchange.Wait()
	}
}

func (t *loadTracker) getLoad() *pb.DepotLoad {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.meter.GetLoad(time.Now())
}

func (s *Server) getLoad() *pb.DepotLoad {
	load := s.load.getLoad()
	load.FreeBytes = s.store.GetUsage().FreeBytes
	return load
}

func (t *loadTracker) addWaits(waitCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.meter.AddWaits(time.Now(), waitCount)
}

// finishCommit ends the wait of a commit of byteCount bytes.
func (t *loadTracker) finishCommit(byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.meter.AddWaits(time.Now(), -1)
	t.meter.RecordSealed(byteCount)
}

// addUnsentBytes takes a change in the bytes of a user's load. With isPulled, they have gone to a depot of another site.
func (t *loadTracker) addUnsentBytes(byteCount int64, isPulled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.meter.AddUnsentBytes(byteCount); isPulled {
		t.meter.RecordSent(time.Now(), -byteCount)
	}
}

// recordFillLocked is [placement.LoadMeter.RecordFill], and has the site told when a fill starts or ends.
func (t *loadTracker) recordFillLocked(fill placement.Fill, missingBytes, receivedBytes int64, fillCount int) {
	t.meter.RecordFill(time.Now(), fill, missingBytes, receivedBytes, fillCount)
	if fillCount != 0 && fill.Size >= placement.MinMeasuredSize {
		wait.Notify(t.exchange.changed)
	}
}

func (t *loadTracker) recordFill(fill placement.Fill, missingBytes, receivedBytes int64, fillCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordFillLocked(fill, missingBytes, receivedBytes, fillCount)
}
