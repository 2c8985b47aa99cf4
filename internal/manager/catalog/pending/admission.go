package pending

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ReadPool joins a proposer's estimate of the sites to what the catalog has admitted. The trash counts as free, except during the hold.
func (r *Reader) ReadPool(space *pb.ClusterSpace) (admission.Pool, error) {
	pool := r.readPoolWithoutTrash(space)
	if isHeld, err := r.isAdmissionHeld(); isHeld || err != nil {
		return pool, err
	}
	// The trash has at most one replica of each byte at a site, and is purged as uploads need its space.
	trashBytes := r.CountTrashBytes()
	for index, site := range pool.Sites {
		purgeableBytes := min(trashBytes, site.CapacityBytes-site.FreeBytes)
		pool.Sites[index].FreeBytes += purgeableBytes - min(site.DeficitBytes, max(0, purgeableBytes))
	}
	return pool, nil
}

// isAdmissionHeld reports whether the hold keeps the trash from being purged, under the rules that consider that.
func (r *Reader) isAdmissionHeld() (bool, error) {
	if r.PredatesFormat(4) || r.CountTrashBytes() == 0 {
		return false, nil
	}
	return r.IsHeld()
}

// CountTrashBytes returns the size of the trash before replication.
func (r *Reader) CountTrashBytes() int64 { return r.Ledger.Trash.CountBytes() }

// ReadPoolWithTrash is like ReadPool, but counts the trash as stored data.
func (r *Reader) ReadPoolWithTrash(space *pb.ClusterSpace) admission.Pool {
	pool := r.readPoolWithoutTrash(space)
	pool.Stored = admission.SumDemands(pool.Stored, r.Ledger.Trash)
	return pool
}

func (r *Reader) readPoolWithoutTrash(space *pb.ClusterSpace) admission.Pool {
	pool, listedBytes := admission.Pool{DefaultReplicas: r.Settings().DefaultReplicas, Stored: r.Ledger.Live}, r.SumBytesBySite()
	pool.RefusesAnyShortage, pool.NeedsRepair = r.PredatesFormat(5), space.GetNeedsRepair()
	depotCounts := r.Depots().CountUndrainedBySite() // a concurrent drain may have taken depots since the estimate
	for _, estimate := range space.GetSites() {
		site := exnode.Site(estimate.GetSite())
		if depotCounts[site] == 0 {
			continue
		}
		addedBytes := max(0, listedBytes[site]-estimate.GetListedBytes())
		drainedCount := max(0, int64(estimate.GetDepotCount())-depotCounts[site]) // estimates before format 4 have no count and no deficit
		pool.Sites = append(pool.Sites, admission.SiteSpace{
			Site: site, SlackBytes: estimate.GetSlackBytes(), DeficitBytes: estimate.GetDeficitBytes(),
			CapacityBytes: max(0, estimate.GetCapacityBytes()-drainedCount*estimate.GetMaxDepotCapacityBytes()),
			FreeBytes:     max(0, estimate.GetFreeBytes()-addedBytes-drainedCount*estimate.GetMaxDepotFreeBytes()),
		})
	}
	for _, upload := range r.UploadRows.Active {
		if upload.RemainingBytes != 0 {
			pool.Reserved.AddBytes(upload.Policy, upload.RemainingBytes)
		}
	}
	return pool
}

// CheckSpace runs check on the pool, and turns its error into a refusal.
func (r *Reader) CheckSpace(space *pb.ClusterSpace, check func(admission.Pool) error) error {
	if space == nil {
		return nil // a log entry of a release with another rule must not be refused when it is replayed
	}
	pool, err := r.ReadPool(space)
	if err != nil {
		return err
	}
	if err := check(pool); err != nil {
		if isHeld, _ := r.isAdmissionHeld(); isHeld { // ReadPool has read the same rows
			err = fmt.Errorf(`%w; the trash keeps its space until an admin runs "depotfs catalog release"`, err)
		}
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return nil
}

// AdmitChange rejects a change to the ledger, such as t.charges.space.live, unless it passes the admission rule.
func (r *Reader) AdmitChange(space *pb.ClusterSpace, change admission.Demand) error {
	if !change.HasGrowth() {
		return nil
	}
	return r.CheckSpace(space, func(pool admission.Pool) error { return pool.CheckChange(change) })
}
