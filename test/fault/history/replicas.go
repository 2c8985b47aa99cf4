package history

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// ObservationInterval is the time between two periodic observations of a file.
const ObservationInterval = 500 * time.Millisecond

// listExtents yields the extents observed for one of the triggers, or for any if none is given.
func (h *History) listExtents(triggers ...Trigger) iter.Seq2[*Observation, ObservedExtent] {
	return func(yield func(*Observation, ObservedExtent) bool) {
		for index := range h.Observations {
			observation := &h.Observations[index]
			if len(triggers) > 0 && !slices.Contains(triggers, observation.Trigger) {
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
		return fault.overlaps(during) && slices.Contains(fault.DamagedAddresses, address)
	})
}

// wasStopped reports whether a fault during the interval may have kept the depot from answering.
func (h *History) wasStopped(address string, during Interval) bool {
	return h.HasUnrecordedFaults || slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return fault.overlaps(during) && slices.Contains(fault.StoppedAddresses, address)
	})
}

// wasWiped reports whether a fault that began in the interval emptied the depot's disk. A new depot then has its address,
// so it never answers again. An earlier wipe does not count, even if the depot was still down: nothing could be confirmed there.
func (h *History) wasWiped(address string, during Interval) bool {
	const maxKillTime = 100 * time.Millisecond
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return during.overlaps(Interval{fault.From, min(fault.To, fault.From+maxKillTime)}) && slices.Contains(fault.WipedAddresses, address)
	})
}

// wasIsolated reports whether the depot was cut off from all other sites at the given time.
func (h *History) wasIsolated(address string, at time.Duration) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return fault.overlaps(Interval{at, at}) && slices.Contains(fault.IsolatedAddresses, address)
	})
}

// contentKey identifies one uploaded content.
type contentKey struct {
	path string
	size int64
}

func (o *Observation) getContentKey() contentKey { return contentKey{o.Path, o.Size} }

// indexUploadTimes maps each content to the start of its upload. The archive is absent, because it precedes every fault.
func (h *History) indexUploadTimes() map[contentKey]time.Duration {
	times := make(map[contentKey]time.Duration)
	for _, operation := range h.Operations {
		if operation.Kind == Put {
			times[contentKey{operation.Path, operation.State.Size}] = operation.From
		}
	}
	return times
}

// checkSavedFiles accepts a replica whose depot failed between its confirmation and the observation.
// A depot that no fault had stopped or wiped must answer.
func (h *History) checkSavedFiles(result *Result) {
	uploadTimes := h.indexUploadTimes()
	for observation, extent := range h.listExtents(AfterPut) {
		siteCount := extent.countSites(func(replica ObservedReplica) bool {
			if replica.Answer == Present {
				return replica.ActualExpiry >= observation.From+h.MinLease
			}
			during := Interval{observation.From, max(observation.To, replica.RetriedUntil)}
			sinceUpload := Interval{uploadTimes[observation.getContentKey()], during.To}
			if replica.Answer == Unreachable {
				return replica.IsDelisted || h.wasStopped(replica.Address, during) || h.wasWiped(replica.Address, sinceUpload)
			}
			return replica.IsDelisted || h.wasDamaged(replica.Address, sinceUpload)
		})
		result.require(siteCount >= h.MinReplicas, "%s at %v: %+v", observation.Path, observation.From, extent)
	}
}

func (h *History) checkRepairs(result *Result) {
	for observation, extent := range h.listExtents(AfterRepair) {
		siteCount := extent.countSites(func(replica ObservedReplica) bool {
			return (isPresent(replica) || replica.IsDelisted) && !h.wasIsolated(replica.Address, observation.From)
		})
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

// indexCreationTimes maps each allocation to a lower bound of the time of its creation: a
// lease period before the last observation of its content that did not list it yet.
func (h *History) indexCreationTimes() map[exnode.AllocationID]time.Duration {
	observations := slices.SortedFunc(slices.Values(h.Observations), func(a, b Observation) int { return cmp.Compare(a.From, b.From) })
	boundsByContent := h.indexUploadTimes()
	times := make(map[exnode.AllocationID]time.Duration)
	for _, observation := range observations {
		for _, extent := range observation.Extents {
			for _, replica := range extent.Replicas {
				if _, isKnown := times[replica.Allocation]; !isKnown {
					times[replica.Allocation] = boundsByContent[observation.getContentKey()]
				}
			}
		}
		boundsByContent[observation.getContentKey()] = max(boundsByContent[observation.getContentKey()], observation.From-h.MaxLease)
	}
	return times
}

// checkListedReplicas requires that a listed replica is intact, unless its depot was damaged since its creation.
func (h *History) checkListedReplicas(result *Result) {
	creationTimes := h.indexCreationTimes()
	for observation, extent := range h.listExtents() {
		for _, replica := range extent.Replicas {
			isLost := (replica.Answer == Absent || replica.Answer == Corrupt) && !replica.IsDelisted
			result.require(!isLost || h.wasDamaged(replica.Address, Interval{creationTimes[replica.Allocation], max(observation.To, replica.RetriedUntil)}),
				"%s at %v: %+v", observation.Path, observation.From, replica)
		}
	}
}

// checkListedSites requires that an extent is listed at k sites, so no trim went below k.
// Each site that it lacks must be matched by a site that was damaged within the last W.
func (h *History) checkListedSites(result *Result) {
	uploadTimes := h.indexUploadTimes()
	sitesByAddress := make(map[string]exnode.Site)
	for _, extent := range h.listExtents() {
		for _, replica := range extent.Replicas {
			sitesByAddress[replica.Address] = replica.Site
		}
	}
	for observation, extent := range h.listExtents() {
		sites := make(map[exnode.Site]bool)
		for _, replica := range extent.Replicas {
			sites[replica.Site] = true
		}
		window := Interval{max(uploadTimes[observation.getContentKey()], observation.From-h.RepairWindow), observation.To}
		for address, site := range sitesByAddress {
			if len(sites) < h.MinReplicas && h.wasDamaged(address, window) {
				sites[site] = true
			}
		}
		result.require(len(sites) >= h.MinReplicas, "%s at %v: %+v", observation.Path, observation.From, extent)
	}
}

// checkLapses compares the depots' expiry records with the last time that each
// allocation was listed. Unlisted allocations are garbage, and are meant to expire.
func (h *History) checkLapses(result *Result) {
	type replicaObservation struct {
		at            time.Duration
		path, address string
	}
	lastObservations := make(map[exnode.AllocationID]replicaObservation)
	for observation, extent := range h.listExtents() {
		for _, replica := range extent.Replicas {
			if observation.From >= lastObservations[replica.Allocation].at {
				lastObservations[replica.Allocation] = replicaObservation{observation.From, observation.Path, replica.Address}
			}
		}
	}
	expiryTimes := make(map[exnode.AllocationID]time.Duration)
	for _, expiry := range h.Expiries {
		expiryTimes[expiry.Allocation] = expiry.At
	}
	for allocation, last := range lastObservations {
		expiredAt, hasExpired := expiryTimes[allocation]
		hasLapsed := hasExpired && expiredAt <= last.at+3*ObservationInterval &&
			!h.wasDamaged(last.address, Interval{expiredAt - h.MaxLease, expiredAt})
		result.require(!hasLapsed, "allocation %s of %s on %s expired at %v and was listed at %v", allocation, last.path, last.address, expiredAt, last.at)
	}
}
