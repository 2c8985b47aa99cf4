// Package admission decides whether the depots have room for an upload. It does no I/O.
package admission

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/suvela/depotfs/exnode"
)

// SiteSpace is the space on the depots of one site that accept new replicas.
type SiteSpace struct {
	Site      exnode.Site
	FreeBytes int64
	UsedBytes int64
}

// Demand is data that an upload has yet to store.
type Demand struct {
	Bytes    int64 // before replication
	Replicas int
}

// Check returns an error that says why, unless byteCount bytes fit under
// policy in addition to what is reserved for other uploads and repairs. If
// there are more sites than replicas, room must also remain to repair the loss of the fullest.
func Check(sites []SiteSpace, reserved []Demand, byteCount int64, policy exnode.Policy) error {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site SiteSpace) bool { return slices.Contains(policy.ExcludedSites, site.Site) })
	request := Demand{Bytes: byteCount, Replicas: policy.TargetReplicas}
	if len(sites) < request.Replicas {
		return fmt.Errorf("too few sites: %d replicas need %d sites, but only %d have a usable depot", request.Replicas, request.Replicas, len(sites))
	}
	if err := checkPinnedSites(sites, byteCount, policy.PinnedSites); err != nil || byteCount == 0 {
		return err
	}
	demands := append(slices.Clone(reserved), request)
	if !canPlace(sites, demands) {
		return fmt.Errorf("too little space: %s", describeShortage(sites, reserved, request))
	}
	if len(sites) == request.Replicas {
		return nil
	}
	fullest := findFullestSite(sites, byteCount)
	survivors := slices.DeleteFunc(slices.Clone(sites), func(site SiteSpace) bool { return site == fullest })
	if !canPlace(survivors, append(demands, Demand{Bytes: fullest.UsedBytes, Replicas: 1})) {
		return fmt.Errorf("too little space would remain to repair the loss of site %s: without it, %s", fullest.Site, describeShortage(survivors, reserved, request))
	}
	return nil
}

func checkPinnedSites(sites []SiteSpace, byteCount int64, pinnedSites []exnode.Site) error {
	for _, pinned := range pinnedSites {
		index := slices.IndexFunc(sites, func(site SiteSpace) bool { return site.Site == pinned })
		if index < 0 {
			return fmt.Errorf("pinned site %s has no usable depot", pinned)
		}
		if free := sites[index].FreeBytes; free < byteCount {
			return fmt.Errorf("too little space: pinned site %s has %s free, the upload needs %s", pinned, formatSize(float64(free)), formatSize(float64(byteCount)))
		}
	}
	return nil
}

// canPlace reports whether the demands fit together. A site holds at most one
// replica of each byte, so B bytes fit at k sites if the sum over sites of
// min(free, B) is at least kB. With mixed replica counts, the same must hold for
// the demands with at least k replicas, for each k. Sums are floats so that they cannot overflow.
func canPlace(sites []SiteSpace, demands []Demand) bool {
	demands = slices.SortedStableFunc(slices.Values(demands), func(a, b Demand) int { return cmp.Compare(b.Replicas, a.Replicas) })
	var distinctBytes, replicatedBytes float64
	for _, demand := range demands {
		distinctBytes += float64(demand.Bytes)
		// The outer conversion forbids a fused multiply-add, whose result would depend on the CPU.
		replicatedBytes += float64(float64(demand.Bytes) * float64(min(demand.Replicas, len(sites))))
		var usableBytes float64
		for _, site := range sites {
			usableBytes += min(float64(site.FreeBytes), distinctBytes)
		}
		if usableBytes < replicatedBytes {
			return false
		}
	}
	return true
}

// findFullestSite returns the site that could hold the most once byteCount more bytes are stored.
func findFullestSite(sites []SiteSpace, byteCount int64) SiteSpace {
	return slices.MaxFunc(sites, func(a, b SiteSpace) int {
		return cmp.Compare(a.UsedBytes+min(a.FreeBytes, byteCount), b.UsedBytes+min(b.FreeBytes, byteCount))
	})
}

func describeShortage(sites []SiteSpace, reserved []Demand, request Demand) string {
	var freeBytes, reservedBytes float64
	for _, site := range sites {
		freeBytes += float64(site.FreeBytes)
	}
	for _, demand := range reserved {
		reservedBytes += float64(float64(demand.Bytes) * float64(demand.Replicas))
	}
	return fmt.Sprintf("%d sites have %s free, of which %s is reserved for other uploads and repairs, but %s must be stored at each of %d distinct sites",
		len(sites), formatSize(freeBytes), formatSize(reservedBytes), formatSize(float64(request.Bytes)), request.Replicas)
}

func formatSize(byteCount float64) string { return humanize.IBytes(uint64(min(byteCount, 1<<63))) }
