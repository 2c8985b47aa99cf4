package reclaim

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// An upload's reservation includes what it has stored and not registered, and depots count the same bytes as used.
// So unlisted bytes are credited to the uploads, and in doubt the trash stays. They may be orphans instead.
// Only a client knows, so the credit ends once a client that cannot store has reported what it has left to store.

// freshHeartbeatCount heartbeats in a row include one that the client has sent after the first was applied.
// The reply to a heartbeat waits for the one before it to be applied.
const freshHeartbeatCount = 3

// uploadStall follows an upload that registers nothing while too few sites have room.
type uploadStall struct {
	registeredBytes int64
	lastHeartbeat   catalog.Time
	heartbeatCount  int
}

type uploadStalls map[catalog.UploadID]uploadStall

// countClaimedBytes returns the part of an upload's reservation that its client has data for.
func countClaimedBytes(upload catalog.Upload) int64 {
	return max(0, upload.RemainingBytes-max(0, upload.Progress.GetUnclaimedBytes()))
}

// countBytesInFlight returns the most that the open uploads can have stored and not registered, before replication.
func (s *uploadStalls) countBytesInFlight(view *catalog.View, isBlocked bool) (byteCount int64) {
	previous := *s
	*s = uploadStalls{}
	for upload := range view.ScanActiveUploads() {
		stall, found := previous[upload.ID]
		if !isBlocked || !found || stall.registeredBytes != upload.RegisteredBytes {
			stall = uploadStall{registeredBytes: upload.RegisteredBytes, lastHeartbeat: upload.LastHeartbeat}
		} else if stall.lastHeartbeat != upload.LastHeartbeat {
			stall.lastHeartbeat, stall.heartbeatCount = upload.LastHeartbeat, stall.heartbeatCount+1
		}
		(*s)[upload.ID] = stall
		if stall.heartbeatCount < freshHeartbeatCount {
			byteCount += countClaimedBytes(upload)
		} else if progress := upload.Progress; progress.GetTotalBytes() > 0 {
			byteCount += max(0, countClaimedBytes(upload)-max(0, progress.GetTotalBytes()-progress.GetDoneBytes()))
		}
	}
	return byteCount
}

// listUploadNeeds returns the needs of the open uploads. Some may be met already.
func (r *Reclaimer) listUploadNeeds(current *plan.Snapshot) (needs []spaceNeed) {
	pool := current.View.ReadPoolWithTrash(current.Resolver.EstimateSpace(current.View))
	for upload := range current.View.ScanActiveUploads() {
		pool.Reserved.AddBytes(upload.Policy, countClaimedBytes(upload)-upload.RemainingBytes)
	}
	pending, unlisted := r.sumPendingBytes(current.Space), SiteBytes{}
	for index, site := range pool.Sites {
		pool.Sites[index].FreeBytes = 0 // the estimate may have a later heartbeat than current.Space
		for _, depot := range current.Space.Depots[site.Site] {
			pool.Sites[index].FreeBytes += max(0, depot.FreeBytes)
			unlisted[site.Site] += depot.UnlistedBytes
		}
	}
	isBlocked := hasBlockedUpload(pool)
	bytesInFlight := r.stalls.countBytesInFlight(current.View, isBlocked && len(r.purges) == 0)
	for index, site := range pool.Sites {
		creditBytes := min(unlisted[site.Site], bytesInFlight)
		if creditBytes >= pool.Reserved.CountBytes() { // no extent is left to need the slack
			creditBytes += site.SlackBytes
		}
		pool.Sites[index].FreeBytes += creditBytes
	}
	pool.Sites = addAwaitedSpace(current, pool.Sites, isBlocked)
	for _, site := range pool.Sites {
		if pinnedBytes := pool.Reserved.Pins[site.Site]; pinnedBytes > 0 {
			needs = append(needs, newSiteNeed([]exnode.Site{site.Site}, pinnedBytes-site.FreeBytes+site.SlackBytes, pending))
		}
	}
	return append(needs, func(selected *purgeEffect) int64 {
		purged := admission.Pool{Sites: slices.Clone(pool.Sites), Reserved: admission.Demand{Classes: pool.Reserved.Classes}}
		for index, site := range pool.Sites {
			purged.Sites[index].FreeBytes = max(site.FreeBytes, site.SlackBytes) + pending[site.Site] + selected.freed[site.Site]
		}
		return purged.CountMissingUploadBytes()
	})
}

// hasBlockedUpload reports whether too few sites can take an extent of some open upload.
func hasBlockedUpload(pool admission.Pool) bool {
	isFull := func(site admission.SiteSpace) bool { return site.FreeBytes < site.SlackBytes || site.FreeBytes == 0 }
	openSiteCount := len(slices.DeleteFunc(slices.Clone(pool.Sites), isFull))
	for class := range pool.Reserved.Classes {
		if openSiteCount < class.MinReplicas {
			return true
		}
	}
	return false
}
