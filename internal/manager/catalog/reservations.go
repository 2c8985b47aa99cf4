package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// admitUpload rejects a reservation that does not fit. It runs in the state
// machine, so two uploads cannot both be granted the same space.
func (t *transaction) admitUpload(upload Upload, space *pb.ClusterSpace) error {
	if upload.RemainingBytes < 0 {
		return reject(connect.CodeInvalidArgument, "remaining_bytes %d is negative", upload.RemainingBytes)
	}
	if err := t.checkReservationQuota(upload); err != nil {
		return err
	}
	reserved := []admission.Demand{{Bytes: space.GetRepairBytes(), Replicas: 1}}
	for other, err := range t.ScanUploads() {
		if err != nil {
			return err
		}
		if other.ID != upload.ID && !other.Interrupted {
			reserved = append(reserved, admission.Demand{Bytes: other.RemainingBytes, Replicas: other.Policy.TargetReplicas})
		}
	}
	if err := admission.Check(t.decodeSiteSpace(space), reserved, upload.RemainingBytes, upload.Policy); err != nil {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return nil
}

// decodeSiteSpace brings a proposer's estimate up to date. An upload that has finished since
// the estimate would otherwise count neither there nor as a reservation.
func (t *transaction) decodeSiteSpace(space *pb.ClusterSpace) []admission.SiteSpace {
	sites, listedBytes := make([]admission.SiteSpace, len(space.GetSites())), t.SumBytesBySite()
	for index, estimate := range space.GetSites() {
		site, addedBytes := exnode.Site(estimate.GetSite()), int64(0)
		if estimate.ListedBytes != nil {
			addedBytes = max(0, listedBytes[site]-estimate.GetListedBytes())
		}
		sites[index] = admission.SiteSpace{Site: site, FreeBytes: max(0, estimate.GetFreeBytes()-addedBytes), UsedBytes: estimate.GetUsedBytes() + addedBytes}
	}
	return sites
}

func (t *transaction) updateUpload(command *pb.UpdateUploadCommand) error {
	upload, err := t.RequireUpload(command.GetRequest().GetToken(), t.caller.GetName())
	if err != nil {
		return err
	}
	reservedBytes := upload.RemainingBytes
	upload.RemainingBytes = command.GetRequest().GetRemainingBytes()
	if upload.RemainingBytes < 0 || upload.RemainingBytes > reservedBytes {
		if err := t.admitUpload(upload, command.GetSpace()); err != nil {
			return err
		}
	}
	t.recordHeartbeat(upload)
	return nil
}

func (t *transaction) recordHeartbeat(upload Upload) {
	upload.LastHeartbeat, upload.Superseded, upload.RootRemoved = t.time, false, false
	t.setInterrupted(upload, false)
}
