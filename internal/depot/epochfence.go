package depot

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/depot/wire"
)

// EpochFence refuses the frees of managers whose catalog a restore or recovery has replaced, since the new catalog
// may list those allocations. It ends one maximum lease after the last contact with the new catalog, whose
// leases have then all ended. So an abandoned recovery does not block the working catalog for ever.
type EpochFence struct {
	mutex        sync.Mutex
	liveEpoch    uint64
	highestEpoch uint64
	heardAt      time.Time // when liveEpoch was last highestEpoch

	promisedEpoch uint64
	requestedAt   time.Time // when its activation last asked for promisedEpoch
}

// promiseTimeout outlasts the rounds of an activation. It lets the working managers continue after one that was given up.
const promiseTimeout = 30 * time.Second

// RecordPromise records the epoch that the depot has promised. isRequested means that its activation has just asked for it.
func (f *EpochFence) RecordPromise(epoch uint64, isRequested bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.promisedEpoch = epoch; isRequested {
		f.requestedAt = time.Now()
	}
}

// GetFencedEpoch returns the earliest epoch whose managers the depot's heartbeats support.
func (f *EpochFence) GetFencedEpoch() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.promisedEpoch == f.highestEpoch || time.Since(f.requestedAt) < promiseTimeout {
		return max(f.liveEpoch, f.promisedEpoch)
	}
	return f.liveEpoch
}

// SetLiveEpoch records the highest epoch among the managers that answer the depot's heartbeats now.
func (f *EpochFence) SetLiveEpoch(epoch uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if max(epoch, f.liveEpoch) >= f.highestEpoch {
		f.highestEpoch, f.heardAt = max(epoch, f.highestEpoch), time.Now()
	}
	f.liveEpoch = epoch
}

// RestoreEpoch records the highest epoch that the depot had heard of before it started.
func (f *EpochFence) RestoreEpoch(epoch uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.highestEpoch, f.heardAt = epoch, time.Now()
}

// GetLiveEpoch returns the last value of SetLiveEpoch.
func (f *EpochFence) GetLiveEpoch() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.liveEpoch
}

// checkRequest admits a request that names no epoch, as those of users do.
func (f *EpochFence) checkRequest(request *http.Request, maxLease time.Duration) error {
	epoch, err := strconv.ParseUint(request.Header.Get(wire.EpochHeader), 10, 64)
	if isFenced := err == nil && slices.Contains(wire.FencedProcedures, request.URL.Path); !isFenced {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requiredEpoch := f.liveEpoch
	if time.Since(f.heardAt) < maxLease {
		requiredEpoch = f.highestEpoch
	}
	if epoch < requiredEpoch {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the caller's catalog has epoch %d, and a restore or recovery has started epoch %d", epoch, requiredEpoch))
	}
	return nil
}

// GetEpochFence returns the fence that the depot's heartbeats must update.
func (s *Server) GetEpochFence() *EpochFence { return &s.epochFence }
