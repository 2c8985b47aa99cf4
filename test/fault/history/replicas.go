package history

import (
	"iter"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// ObservationInterval is the time between two periodic observations of a file.
const ObservationInterval = 500 * time.Millisecond

// listExtents yields the extents observed on one of the occasions, or on any if none is given.
func (h *History) listExtents(occasions ...Occasion) iter.Seq2[*Observation, ObservedExtent] {
	return func(yield func(*Observation, ObservedExtent) bool) {
		for index := range h.Observations {
			observation := &h.Observations[index]
			if len(occasions) > 0 && !slices.Contains(occasions, observation.Occasion) {
				continue
			}
			for _, extent := range observation.Extents {
				if !yield(observation, extent) {
					return
				}
			}
		}
	}
}

// countSites deliberately does not use the product's health rule, which is under test.
func (e ObservedExtent) countSites(counts func(ObservedReplica) bool) int {
	sites := make(map[exnode.Site]bool)
	for _, replica := range e.Replicas {
		if counts(replica) {
			sites[replica.Site] = true
		}
	}
	return len(sites)
}

func isPresent(replica ObservedReplica) bool { return replica.Answer == Present }

// wasDamaged reports whether a fault during the interval may have cost the depot its replicas.
func (h *History) wasDamaged(address string, during Interval) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return fault.From <= during.To && during.From <= fault.To && slices.Contains(fault.DamagedAddresses, address)
	})
}

// indexUploadTimes maps each content, by its size, to the start of its upload.
func (h *History) indexUploadTimes() map[int64]time.Duration {
	times := make(map[int64]time.Duration)
	for _, operation := range h.Operations {
		if operation.Kind == Put {
			times[operation.State.Size] = operation.From
		}
	}
	return times
}

// checkSavedFiles accepts a replica whose depot failed between its confirmation and the observation.
func (h *History) checkSavedFiles(result *Result) {
	uploadTimes := h.indexUploadTimes()
	for observation, extent := range h.listExtents(AfterPut) {
		siteCount := extent.countSites(func(replica ObservedReplica) bool {
			if replica.Answer == Present {
				return replica.ActualExpiry >= observation.From+h.MinLease
			}
			return replica.Answer == Unreachable || replica.IsDelisted ||
				h.wasDamaged(replica.Address, Interval{uploadTimes[observation.Size], observation.To})
		})
		result.require(siteCount >= h.MinReplicas, "%s at %v: %+v", observation.Path, observation.From, extent)
	}
}

func (h *History) checkRepairs(result *Result) {
	for observation, extent := range h.listExtents(AfterRepair) {
		siteCount := extent.countSites(func(replica ObservedReplica) bool { return isPresent(replica) || replica.IsDelisted })
		result.require(siteCount >= h.MinReplicas, "%s at %v: %+v", observation.Path, observation.From, extent)
	}
}

func (h *History) checkClaimedLeases(result *Result) {
	for observation, extent := range h.listExtents() {
		for _, replica := range extent.Replicas {
			// A disk that was rolled back has lost renewals that it had acknowledged.
			isExplained := func() bool {
				return h.wasDamaged(replica.Address, Interval{observation.From - h.MaxLease, observation.To})
			}
			if isPresent(replica) {
				result.require(replica.ClaimedExpiry <= replica.ActualExpiry || isExplained(), "%s at %v: %+v", observation.Path, observation.From, replica)
			}
		}
	}
}

// checkListedReplicas requires that a listed replica exists, and that an extent
// is listed at k sites, unless a fault explains the loss. So no trim went below k.
func (h *History) checkListedReplicas(result *Result) {
	uploadTimes := h.indexUploadTimes()
	for observation, extent := range h.listExtents() {
		lifetime := Interval{uploadTimes[observation.Size], observation.To}
		for _, replica := range extent.Replicas {
			isFreed := replica.Answer == Absent && !replica.IsDelisted && !h.wasDamaged(replica.Address, lifetime)
			result.require(!isFreed, "%s at %v: %+v", observation.Path, observation.From, replica)
		}
		if extent.countSites(func(ObservedReplica) bool { return true }) < h.MinReplicas {
			since := max(lifetime.From, observation.From-h.RepairWindow)
			isExplained := slices.ContainsFunc(h.Faults, func(fault Fault) bool {
				return len(fault.DamagedAddresses) > 0 && fault.From <= observation.To && since <= fault.To
			})
			result.require(isExplained, "%s at %v is listed below k: %+v", observation.Path, observation.From, extent)
		}
	}
}

// checkLapses compares the depots' expiry records with the last time that each
// allocation was listed. Unlisted allocations are garbage, and are meant to expire.
func (h *History) checkLapses(result *Result) {
	type sighting struct {
		at            time.Duration
		path, address string
	}
	lastSightings := make(map[exnode.AllocationID]sighting)
	for observation, extent := range h.listExtents() {
		for _, replica := range extent.Replicas {
			if observation.From >= lastSightings[replica.Allocation].at {
				lastSightings[replica.Allocation] = sighting{observation.From, observation.Path, replica.Address}
			}
		}
	}
	expiryTimes := make(map[exnode.AllocationID]time.Duration)
	for _, expiry := range h.Expiries {
		expiryTimes[expiry.Allocation] = expiry.At
	}
	for allocation, last := range lastSightings {
		expiredAt, hasExpired := expiryTimes[allocation]
		hasLapsed := hasExpired && expiredAt <= last.at+3*ObservationInterval &&
			!h.wasDamaged(last.address, Interval{expiredAt - h.MaxLease, expiredAt})
		result.require(!hasLapsed, "allocation %s of %s on %s expired at %v and was listed at %v", allocation, last.path, last.address, expiredAt, last.at)
	}
}
