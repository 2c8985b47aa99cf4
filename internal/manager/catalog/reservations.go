package catalog

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Admission runs in the state machine, so two requests cannot both be granted the
// same space. Each admitted byte is in a reservation until its extent is
// registered, and in the ledger from then on.

// ReadPool joins a proposer's estimate of the sites to what the catalog has admitted. The trash counts as free, except during the hold.
func (r *reader) ReadPool(space *pb.ClusterSpace) (admission.Pool, error) {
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
func (r *reader) isAdmissionHeld() (bool, error) {
	if r.predatesFormat(4) || r.CountTrashBytes() == 0 {
		return false, nil
	}
	return r.IsHeld()
}

// CountTrashBytes returns the size of the trash before replication.
func (r *reader) CountTrashBytes() int64 { return r.ledger.trash.CountBytes() }

// ReadPoolWithTrash is like ReadPool, but counts the trash as stored data.
func (r *reader) ReadPoolWithTrash(space *pb.ClusterSpace) (admission.Pool, error) {
	pool := r.readPoolWithoutTrash(space)
	pool.Stored = admission.SumDemands(pool.Stored, r.ledger.trash)
	return pool, nil
}

func (r *reader) readPoolWithoutTrash(space *pb.ClusterSpace) admission.Pool {
	pool, listedBytes := admission.Pool{DefaultReplicas: r.settings.DefaultReplicas, Stored: r.ledger.live}, r.SumBytesBySite()
	pool.RefusesAnyShortage = r.predatesFormat(5)
	depotCounts := r.depots.CountUndrainedBySite() // a concurrent drain may have taken depots since the estimate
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
	for _, upload := range r.uploadRows.active {
		if upload.RemainingBytes != 0 {
			pool.Reserved.AddBytes(upload.Policy, upload.RemainingBytes)
		}
	}
	return pool
}

func (u Upload) getReservedBytes() int64 {
	if u.Interrupted {
		return 0
	}
	return u.RemainingBytes
}

// checkSpace runs check on the pool, and turns its error into a refusal.
func (r *reader) checkSpace(space *pb.ClusterSpace, check func(admission.Pool) error) error {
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

// admitChange rejects a change to the ledger, such as t.charges.space.live, unless it passes the admission rule.
func (r *reader) admitChange(space *pb.ClusterSpace, change admission.Demand) error {
	if !change.HasGrowth() {
		return nil
	}
	return r.checkSpace(space, func(pool admission.Pool) error { return pool.CheckChange(change) })
}

// admitUpload rejects a reservation of remainingBytes that does not fit. It replaces the upload's stored reservation, if any.
func (t *transaction) admitUpload(upload Upload, remainingBytes int64) error {
	if remainingBytes < 0 {
		return reject(connect.CodeInvalidArgument, "remaining_bytes %d is negative", remainingBytes)
	}
	if t.isFormat1Command {
		return t.admitFormat1Upload(upload, remainingBytes)
	}
	var replaced Upload
	ownerBytes := min(remainingBytes, admission.MaxRequestBytes)
	for _, other := range t.uploadRows.active {
		if other.ID == upload.ID {
			replaced = *other
		} else if other.Owner == upload.Owner {
			ownerBytes += other.RemainingBytes
		}
	}
	if err := t.checkDestinationGroup(upload.Root, min(remainingBytes, admission.MaxRequestBytes)); err != nil {
		return err
	}
	// The quota is enforced as extents are registered. This check avoids sending bytes that cannot be saved.
	return cmp.Or(t.checkQuota(upload.Owner, account{dataBytes: ownerBytes}), t.checkSpace(t.space, func(pool admission.Pool) error {
		pool.Reserved.AddBytes(replaced.Policy, -replaced.getReservedBytes())
		return pool.CheckUpload(upload.Policy, remainingBytes)
	}))
}

// updateUpload admits a reservation again if it grows, or if the upload has lost it.
func (t *transaction) updateUpload(command *pb.UpdateUploadCommand) error {
	upload, err := t.RequireUpload(command.GetRequest().GetToken(), t.caller.GetName())
	if err != nil {
		return err
	}
	reservedBytes := upload.getReservedBytes()
	if t.isFormat1Command {
		reservedBytes = upload.RemainingBytes
	}
	remainingBytes := upload.limitRemainingBytes(command.GetRequest(), reservedBytes)
	if remainingBytes < 0 || remainingBytes > reservedBytes {
		if err := t.admitUpload(upload, remainingBytes); err != nil {
			return err
		}
	}
	if !t.predatesFormat(4) {
		upload.Progress = cmp.Or(command.GetRequest().GetProgress(), upload.Progress)
	}
	t.recordHeartbeat(upload, remainingBytes)
	return nil
}

// limitRemainingBytes keeps a request that a SaveFiles has overtaken from reserving the registered bytes again.
func (u Upload) limitRemainingBytes(request *pb.UpdateUploadRequest, reservedBytes int64) int64 {
	if totalBytes := request.GetTotalBytes(); totalBytes > 0 {
		return min(request.GetRemainingBytes(), max(reservedBytes, totalBytes-u.RegisteredBytes))
	}
	return request.GetRemainingBytes()
}

// consumeReservation takes the extents that the command has registered out of an upload's
// reservation. What it adds beyond that, also through a file's own policy, must pass the admission rule.
func (t *transaction) consumeReservation(upload Upload) error {
	if t.isFormat1Command {
		t.recordHeartbeat(upload, upload.RemainingBytes)
		return nil
	}
	consumedBytes := min(upload.getReservedBytes(), t.insertedBytes)
	if err := t.admitChange(t.space, admission.SumDemands(t.charges.space.live, admission.NewDemand(upload.Policy, -consumedBytes))); err != nil {
		return err
	}
	if !t.predatesFormat(3) {
		upload.RegisteredBytes += t.insertedBytes
	}
	t.recordHeartbeat(upload, upload.getReservedBytes()-consumedBytes)
	return t.addTraffic(upload.Owner, t.insertedBytes, 0)
}

func (t *transaction) recordHeartbeat(upload Upload, remainingBytes int64) {
	upload.RemainingBytes = remainingBytes
	upload.LastHeartbeat, upload.RootRemoved, upload.IsRepeated = t.time, false, false
	t.setInterrupted(upload, false)
}
