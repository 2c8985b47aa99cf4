package uploads

import (
	"cmp"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
)

// checkFormat1Quota counts only the sizes of a user's saved and pending files. addedBytes must be in neither yet.
func (r *Reader) checkFormat1Quota(user string, addedBytes int64) error {
	principal, _, err := r.GetPrincipal(user)
	quota := principal.GetQuotaBytes()
	if err != nil || quota == 0 || addedBytes <= 0 {
		return err
	}
	usage, err := r.SumFormat1Usage(user)
	if err == nil && addedBytes > quota-usage {
		return core.Reject(connect.CodeResourceExhausted, "quota exceeded: %s uses %d of %d bytes, and needs %d more", user, usage, quota, addedBytes)
	}
	return err
}

// SumFormat1Usage returns the sizes of a user's saved and pending files.
func (r *Reader) SumFormat1Usage(user string) (int64, error) {
	root, err := r.GetDirectory(core.RootDirectory)
	if err != nil {
		return 0, err
	}
	usage := root.Summary.Users[user].Totals.Bytes
	for upload := range r.ScanUploads() {
		if upload.Owner != user {
			continue
		}
		for content, err := range r.ScanPending(upload.ID, "") {
			if err != nil {
				return 0, err
			}
			usage += content.Size
		}
	}
	return usage, nil
}

// CheckFormat1Growth rejects a command that has raised a user's usage past the quota. r reads
// the state before it, and sumNewUsage is the SumFormat1Usage of its transaction.
func (r *Reader) CheckFormat1Growth(user string, sumNewUsage func(user string) (int64, error)) error {
	if principal, _, err := r.GetPrincipal(user); err != nil || principal.GetQuotaBytes() == 0 {
		return err
	}
	before, beforeErr := r.SumFormat1Usage(user)
	after, err := sumNewUsage(user)
	return cmp.Or(beforeErr, err, r.checkFormat1Quota(user, after-before))
}

type format1Site struct {
	name                 exnode.Site
	freeBytes, usedBytes int64
}

type format1Demand struct {
	byteCount int64
	replicas  int
}

// admitFormat1Upload rejects a reservation unless it fits, also after the loss of the fullest site.
func (t *Transaction) admitFormat1Upload(upload pending.Upload, byteCount int64) error {
	space := t.Format1Space
	demands, ownerBytes := []format1Demand{{space.GetRepairBytes(), 1}}, byteCount
	for other := range t.ScanUploads() {
		if other.ID != upload.ID && !other.Interrupted {
			demands = append(demands, format1Demand{other.RemainingBytes, other.Policy.TargetReplicas})
			if other.Owner == upload.Owner {
				ownerBytes += min(other.RemainingBytes, math.MaxInt64-ownerBytes)
			}
		}
	}
	if err := t.checkFormat1Quota(upload.Owner, ownerBytes); err != nil {
		return err
	}
	var sites []format1Site
	listedBytes := t.SumBytesBySite()
	for _, estimate := range space.GetSites() {
		name, addedBytes := exnode.Site(estimate.GetSite()), int64(0)
		if estimate.ListedBytes != nil {
			addedBytes = max(0, listedBytes[name]-estimate.GetListedBytes())
		}
		if !slices.Contains(upload.Policy.ExcludedSites, name) {
			sites = append(sites, format1Site{name, max(0, estimate.GetFreeBytes()-addedBytes), estimate.GetUsedBytes() + addedBytes})
		}
	}
	if !fitsFormat1Rule(sites, demands, byteCount, upload.Policy) {
		return core.Reject(connect.CodeResourceExhausted, "too little space or too few sites for %d bytes at %d sites", byteCount, upload.Policy.TargetReplicas)
	}
	return nil
}

func fitsFormat1Rule(sites []format1Site, reserved []format1Demand, byteCount int64, policy exnode.Policy) bool {
	for _, pinned := range policy.PinnedSites {
		if !slices.ContainsFunc(sites, func(site format1Site) bool { return site.name == pinned && site.freeBytes >= byteCount }) {
			return false
		}
	}
	demands := append(slices.Clone(reserved), format1Demand{byteCount, policy.TargetReplicas})
	switch {
	case len(sites) < policy.TargetReplicas || byteCount > 0 && !canPlaceFormat1(sites, demands):
		return false
	case byteCount == 0 || len(sites) == policy.TargetReplicas:
		return true
	}
	fullest := slices.MaxFunc(sites, func(a, b format1Site) int {
		return cmp.Compare(a.usedBytes+min(a.freeBytes, byteCount), b.usedBytes+min(b.freeBytes, byteCount))
	})
	survivors := slices.DeleteFunc(slices.Clone(sites), func(site format1Site) bool { return site == fullest })
	return canPlaceFormat1(survivors, append(demands, format1Demand{fullest.usedBytes, 1}))
}

func canPlaceFormat1(sites []format1Site, demands []format1Demand) bool {
	var distinctBytes, replicatedBytes float64
	for _, demand := range slices.SortedStableFunc(slices.Values(demands), func(a, b format1Demand) int { return cmp.Compare(b.replicas, a.replicas) }) {
		distinctBytes += float64(demand.byteCount)
		// The outer conversion forbids a fused multiply-add, whose result would depend on the CPU.
		replicatedBytes += float64(float64(demand.byteCount) * float64(min(demand.replicas, len(sites))))
		var usableBytes float64
		for _, site := range sites {
			usableBytes += min(float64(site.freeBytes), distinctBytes)
		}
		if usableBytes < replicatedBytes {
			return false
		}
	}
	return true
}
