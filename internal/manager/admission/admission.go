// Package admission decides whether the depots have room for more data. It does
// no I/O and is deterministic, so the catalog's state machine can run it.
//
// A site holds at most one replica of a byte, so free space alone does not show
// that a loss can be repaired. The rule asks whether a placement of all data
// exists on the sites that would survive. The reconciler can reach any such
// placement by moving replicas, so the current one does not matter.
package admission

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/dustin/go-humanize"

	"github.com/suvela/depotfs/exnode"
)

// MaxRequestBytes bounds one request, so that no sum overflows.
const MaxRequestBytes = 1 << 60

// SiteSpace is the space on the depots of one site that accept new replicas.
type SiteSpace struct {
	Site exnode.Site
	// CapacityBytes is what listed replicas occupy, plus FreeBytes.
	CapacityBytes int64
	FreeBytes     int64
	// SlackBytes of the capacity may be unusable, because an extent cannot be split between depots.
	SlackBytes int64
	// DeficitBytes would have to be freed before FreeBytes rises, as when another program has filled a disk.
	DeficitBytes int64
}

// Pool is the space of a cluster and all that is promised from it.
type Pool struct {
	Sites []SiteSpace
	// DefaultReplicas is the cluster's k. Room is kept for the loss of fewer sites than that.
	DefaultReplicas int
	Stored          Demand // saved and pending files
	Reserved        Demand // what open uploads have yet to register
	// RefusesAnyShortage is the rule of catalog formats before 5: while any added replica does not fit, nothing may grow.
	RefusesAnyShortage bool
	// NeedsRepair means that replicas on other depots have yet to be copied to Sites. They need slack even if no further site is lost.
	NeedsRepair bool
}

// CheckUpload returns an error that says why, unless an upload can send byteCount more bytes under policy.
func (p Pool) CheckUpload(policy exnode.Policy, byteCount int64) error {
	usable := slices.DeleteFunc(slices.Clone(p.Sites), func(site SiteSpace) bool {
		return site.CapacityBytes == 0 || slices.Contains(policy.ExcludedSites, site.Site)
	})
	if count := policy.TargetReplicas; len(usable) < count {
		return fmt.Errorf("too few sites: %d replicas need %d sites, but only %d have a usable depot", count, count, len(usable))
	}
	for _, pinned := range policy.PinnedSites {
		site, err := p.findPinnedSite(pinned)
		if err != nil {
			return err
		}
		if available := max(0, site.FreeBytes-p.Reserved.Pins[pinned]); available < byteCount {
			return fmt.Errorf("too little space: pinned site %s has %s free, the upload needs %s", pinned, formatSize(available), formatSize(byteCount))
		}
	}
	if byteCount == 0 {
		return nil
	}
	if byteCount > MaxRequestBytes {
		return fmt.Errorf("too little space: the upload needs %s, the limit is %s", formatSize(byteCount), formatSize(int64(MaxRequestBytes)))
	}
	// A client does not wait for moves, so its bytes must also fit into the space that is free now.
	request, freeBytes := NewDemand(policy, byteCount), listBytes(usable, func(site SiteSpace) int64 { return site.FreeBytes })
	if !canPlace(freeBytes, SumDemands(p.Reserved, request).listLoads(getTargetReplicas)) {
		return fmt.Errorf("too little space: %d sites have %s free, of which %s is reserved for uploads, but %s must be stored at each of %d distinct sites",
			len(usable), formatSize(sumBytes(freeBytes)), formatSize(p.Reserved.countReplicatedBytes(getTargetReplicas)), formatSize(byteCount), policy.TargetReplicas)
	}
	return p.CheckChange(request)
}

// CheckChange is the admission rule. It returns an error that says why, unless
// everything that change adds to still fits. So a pool that has lost capacity
// refuses what would make it worse, and nothing else.
func (p Pool) CheckChange(change Demand) error {
	total := SumDemands(p.Stored, p.Reserved, change)
	// A change that lost a race can subtract from a class that is gone. Its commit reports the conflict.
	maps.DeleteFunc(total.Classes, func(_ Class, byteCount int64) bool { return byteCount < 0 })
	for _, pinned := range slices.Sorted(maps.Keys(change.Pins)) {
		if change.Pins[pinned] > 0 {
			if err := p.checkPin(pinned, total.Pins[pinned]); err != nil {
				return err
			}
		}
	}
	if change.countReplicatedBytes(getTargetReplicas) > 0 {
		// Replicas that the reconciler adds later need slack, as a repair does.
		needsSlack := change.CountBytes() <= 0
		if err := p.checkTargets(total, needsSlack); err != nil && (p.RefusesAnyShortage || p.worsensShortage(total, needsSlack)) {
			return err
		}
	}
	if change.countReplicatedBytes(getMinReplicas) > 0 {
		return p.checkRepair(total)
	}
	return nil
}

// CheckSites returns an error that says why, unless the data that is already
// admitted fits on p.Sites at k, with room for repair.
func (p Pool) CheckSites() error {
	return cmp.Or(p.CheckPlacement(), p.checkRepair(SumDemands(p.Stored, p.Reserved)))
}

// CheckAddedReplicas returns an error that says why, unless the data that is already admitted fits on p.Sites at its
// target counts, and each of reducedSites that is still among them can hold its pins.
func (p Pool) CheckAddedReplicas(reducedSites ...exnode.Site) error {
	total := SumDemands(p.Stored, p.Reserved)
	for _, pinned := range reducedSites {
		if err := p.checkPin(pinned, total.Pins[pinned]); err != nil && total.Pins[pinned] > 0 {
			return err
		}
	}
	return p.checkTargets(total, false)
}

// CheckPlacement is like CheckSites, but requires neither slack nor room for repair.
func (p Pool) CheckPlacement() error {
	total := SumDemands(p.Stored, p.Reserved)
	for _, class := range total.ListClasses() {
		if count := class.MinReplicas; len(p.Sites) < count {
			return fmt.Errorf("too few sites: %s of files need %d sites, but only %d have a usable depot", formatSize(total.Classes[class]), count, len(p.Sites))
		}
	}
	p.NeedsRepair = false
	return p.checkLoss(total, 0)
}

// FindLargestUpload returns the most bytes that CheckUpload accepts under policy.
func (p Pool) FindLargestUpload(policy exnode.Policy) int64 {
	return int64(sort.Search(MaxRequestBytes, func(byteCount int) bool { return p.CheckUpload(policy, int64(byteCount)+1) != nil }))
}

// CountRepairableLosses returns how many sites can be lost, whichever they
// are, with room left to return all data to k, and how many the rule requires.
func (p Pool) CountRepairableLosses() (repairable, required int) {
	total := SumDemands(p.Stored, p.Reserved)
	required = p.getRequiredLosses(total)
	for repairable < required && p.checkLoss(total, repairable+1) == nil {
		repairable++
	}
	return repairable, required
}

// CountMissingUploadBytes returns how much more space must be free, at least, for the reserved uploads to finish.
func (p Pool) CountMissingUploadBytes() int64 {
	freeBytes := listBytes(p.Sites, func(site SiteSpace) int64 { return site.FreeBytes - site.SlackBytes })
	missingBytes := countMissingBytes(freeBytes, p.Reserved.listLoads(getTargetReplicas))
	for index, site := range p.Sites {
		missingBytes = max(missingBytes, float64(p.Reserved.Pins[site.Site])-freeBytes[index])
	}
	return int64(min(missingBytes, MaxRequestBytes))
}

func (p Pool) findPinnedSite(name exnode.Site) (SiteSpace, error) {
	index := slices.IndexFunc(p.Sites, func(site SiteSpace) bool { return site.Site == name })
	if index < 0 {
		return SiteSpace{}, fmt.Errorf("pinned site %s has no usable depot", name)
	}
	return p.Sites[index], nil
}

// checkPin accepts a site that is down, because a replaced file inherits its pins and another site stands in.
func (p Pool) checkPin(name exnode.Site, pinnedBytes int64) error {
	if site, err := p.findPinnedSite(name); err == nil && pinnedBytes > getRepairBytes(site) {
		return fmt.Errorf("too little space: %s would be pinned to site %s, which can hold %s", formatSize(pinnedBytes), name, formatSize(getRepairBytes(site)))
	}
	return nil
}

// checkTargets requires room for all data at its target count, with no site lost.
func (p Pool) checkTargets(total Demand, needsSlack bool) error {
	if capacities := p.listCapacities(needsSlack); !canPlace(capacities, total.listLoads(getTargetReplicas)) {
		return fmt.Errorf("too little space: %s of files would have %s of replicas at distinct sites, which do not fit on %s",
			formatSize(total.CountBytes()), formatSize(total.countReplicatedBytes(getTargetReplicas)), formatCapacities(capacities))
	}
	return nil
}

// worsensShortage reports whether total lacks more room at its target counts than the data that is already admitted. After the
// loss of a site, files with many replicas may not fit on the others, which can still have room for files with fewer.
func (p Pool) worsensShortage(total Demand, needsSlack bool) bool {
	capacities, admitted := p.listCapacities(needsSlack), SumDemands(p.Stored, p.Reserved)
	return countMissingBytes(capacities, total.listLoads(getTargetReplicas)) > countMissingBytes(capacities, admitted.listLoads(getTargetReplicas))
}

func (p Pool) listCapacities(needsSlack bool) []float64 {
	if needsSlack {
		return listBytes(p.Sites, getRepairBytes)
	}
	return listBytes(p.Sites, getCapacityBytes)
}

// checkRepair requires room for all data at k, with up to the required number
// of sites lost. Replicas above k do not count, because they give way.
func (p Pool) checkRepair(total Demand) error {
	for lostCount := range p.getRequiredLosses(total) + 1 {
		if err := p.checkLoss(total, lostCount); err != nil {
			return err
		}
	}
	return nil
}

func (p Pool) checkLoss(total Demand, lostCount int) error {
	capacities, shortage := p.listSurvivorBytes(lostCount), "too little space"
	if canPlace(capacities, total.listLoads(getMinReplicas)) {
		return nil
	}
	if lostCount > 0 {
		shortage += fmt.Sprintf(" would remain to repair the loss of the largest %d of %d sites", lostCount, len(p.Sites))
	}
	return fmt.Errorf("%s: %s of files need their replicas at distinct sites, which do not fit on %s",
		shortage, formatSize(total.CountBytes()), formatCapacities(capacities))
}

// formatCapacities includes the smallest of unequal capacities, because it can be the limit when their sum is not.
func formatCapacities(capacities []float64) string {
	text := fmt.Sprintf("%d sites that can hold %s", len(capacities), formatSize(sumBytes(capacities)))
	if len(capacities) > 0 && slices.Min(capacities) < slices.Max(capacities) {
		text += ", the smallest only " + formatSize(slices.Min(capacities))
	}
	return text
}

// getRequiredLosses returns the highest min(k - 1, sites - k) of any class. The
// cluster's k caps it, or one small file with a high k would shrink the pool for everyone.
func (p Pool) getRequiredLosses(total Demand) (lostCount int) {
	for class := range total.Classes {
		lostCount = max(lostCount, min(class.MinReplicas-1, p.DefaultReplicas-1, len(p.Sites)-class.MinReplicas))
	}
	return lostCount
}

// listSurvivorBytes returns the capacities that remain after the worst loss of lostCount sites, which is that of the largest.
func (p Pool) listSurvivorBytes(lostCount int) []float64 {
	if lostCount == 0 {
		return p.listCapacities(p.NeedsRepair)
	}
	capacities := listBytes(p.Sites, getRepairBytes)
	slices.Sort(capacities)
	return capacities[:len(capacities)-lostCount]
}

func getCapacityBytes(site SiteSpace) int64 { return site.CapacityBytes }
func getRepairBytes(site SiteSpace) int64   { return site.CapacityBytes - site.SlackBytes }

// listBytes returns floats, so that sums cannot overflow.
func listBytes(sites []SiteSpace, getBytes func(SiteSpace) int64) []float64 {
	byteCounts := make([]float64, len(sites))
	for index, site := range sites {
		byteCounts[index] = float64(max(0, getBytes(site)))
	}
	return byteCounts
}

func sumBytes(byteCounts []float64) (total float64) {
	for _, byteCount := range byteCounts {
		total += byteCount
	}
	return total
}

// canPlace reports whether loads fit together on sites of the given capacities. A
// site holds at most one replica of each byte, so B bytes fit at k sites if the sum
// over sites of min(capacity, B) is at least kB. With mixed replica counts, the same
// must hold for the loads with at least k replicas, for each k (the Gale-Ryser theorem).
// A load that needs more sites than there are takes one replica at each.
func canPlace(capacities []float64, loads []load) bool {
	return countMissingBytes(capacities, loads) == 0
}

// countMissingBytes returns the most by which any of the conditions of canPlace fails.
func countMissingBytes(capacities []float64, loads []load) (missingBytes float64) {
	var distinctBytes, replicatedBytes float64
	for _, next := range slices.SortedStableFunc(slices.Values(loads), func(a, b load) int { return cmp.Compare(b.replicas, a.replicas) }) {
		distinctBytes += next.byteCount
		replicatedBytes += multiply(next.byteCount, min(next.replicas, len(capacities)))
		var usableBytes float64
		for _, capacity := range capacities {
			usableBytes += min(capacity, distinctBytes)
		}
		missingBytes = max(missingBytes, replicatedBytes-usableBytes)
	}
	return missingBytes
}

// CountUnplacedBytes returns how many bytes of replicas are left over in the best placement on sites that can hold siteBytes.
func CountUnplacedBytes(siteBytes map[exnode.Site]int64, bytesByReplicaCount map[int]int64) int64 {
	capacities := make([]float64, 0, len(siteBytes))
	for _, byteCount := range siteBytes {
		capacities = append(capacities, float64(max(0, byteCount)))
	}
	loads := make([]load, 0, len(bytesByReplicaCount))
	for replicas, byteCount := range bytesByReplicaCount {
		loads = append(loads, load{float64(byteCount), replicas})
	}
	return int64(min(countMissingBytes(capacities, loads), MaxRequestBytes))
}

func formatSize[T int64 | float64](byteCount T) string {
	return humanize.IBytes(uint64(min(max(float64(byteCount), 0), 1<<63)))
}

// WithoutData returns the pool as it would be if all files were removed and all uploads ended.
func (p Pool) WithoutData() Pool {
	empty := Pool{DefaultReplicas: p.DefaultReplicas}
	for _, site := range p.Sites {
		site.FreeBytes = site.CapacityBytes
		empty.Sites = append(empty.Sites, site)
	}
	return empty
}
