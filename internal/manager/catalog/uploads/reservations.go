package uploads

import (
	"cmp"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Admission runs in the state machine, so two requests cannot both be granted the
// same space. Each admitted byte is in a reservation until its extent is
// registered, and in the ledger from then on.

// AdmitUpload rejects a reservation of remainingBytes that does not fit. It replaces the upload's stored reservation, if any.
func (t *Transaction) AdmitUpload(upload pending.Upload, remainingBytes int64) error {
	if remainingBytes < 0 {
		return core.Reject(connect.CodeInvalidArgument, "remaining_bytes %d is negative", remainingBytes)
	}
	if t.IsFormat1Command {
		return t.admitFormat1Upload(upload, remainingBytes)
	}
	var replaced pending.Upload
	ownerBytes := min(remainingBytes, admission.MaxRequestBytes)
	for _, other := range t.UploadRows.Active {
		if other.ID == upload.ID {
			replaced = *other
		} else if other.Owner == upload.Owner {
			ownerBytes += other.RemainingBytes
		}
	}
	if err := t.CheckDestinationGroup(upload.Root, min(remainingBytes, admission.MaxRequestBytes)); err != nil {
		return err
	}
	// The quota is enforced as extents are registered. This check avoids sending bytes that cannot be saved.
	return cmp.Or(t.CheckQuota(upload.Owner, accounting.Account{DataBytes: ownerBytes}), t.CheckSpace(t.Space, func(pool admission.Pool) error {
		pool.Reserved.AddBytes(replaced.Policy, -replaced.GetReservedBytes())
		return pool.CheckUpload(upload.Policy, remainingBytes)
	}))
}

// UpdateUpload admits a reservation again if it grows, or if the upload has lost it.
func (t *Transaction) UpdateUpload(command *pb.UpdateUploadCommand) error {
	upload, err := t.RequireUpload(command.GetRequest().GetToken(), t.Caller.GetName())
	if err != nil {
		return err
	}
	reservedBytes := upload.GetReservedBytes()
	if t.IsFormat1Command {
		reservedBytes = upload.RemainingBytes
	}
	remainingBytes := upload.LimitRemainingBytes(command.GetRequest(), reservedBytes)
	if remainingBytes < 0 || remainingBytes > reservedBytes {
		t.Space = creditUnlistedBytes(t.Space, min(remainingBytes, command.GetRequest().GetProgress().GetStoredBytes()-upload.RegisteredBytes))
		if err := t.AdmitUpload(upload, remainingBytes); err != nil {
			return err
		}
	}
	if !t.PredatesFormat(4) {
		upload.Progress = cmp.Or(command.GetRequest().GetProgress(), upload.Progress)
	}
	t.recordHeartbeat(upload, remainingBytes)
	return nil
}

// ConsumeReservation takes the extents that the command has registered out of an upload's
// reservation. What it adds beyond that, also through a file's own policy, must pass the admission rule.
func (t *Transaction) ConsumeReservation(upload pending.Upload) error {
	if t.IsFormat1Command {
		t.recordHeartbeat(upload, upload.RemainingBytes)
		return nil
	}
	consumedBytes := min(upload.GetReservedBytes(), t.InsertedBytes)
	if err := t.AdmitChange(creditUnlistedBytes(t.Space, t.InsertedBytes-consumedBytes), admission.SumDemands(t.Charges.Space.Live, admission.NewDemand(upload.Policy, -consumedBytes))); err != nil {
		return err
	}
	if !t.PredatesFormat(3) {
		upload.RegisteredBytes += t.InsertedBytes
	}
	t.recordHeartbeat(upload, upload.GetReservedBytes()-consumedBytes)
	return t.AddTraffic(upload.Owner, t.InsertedBytes, 0)
}

// creditUnlistedBytes returns space with up to storedBytes of each site's unlisted bytes as free. An upload that has
// lost its reservation asks again for bytes that it has stored, and that would otherwise count twice.
func creditUnlistedBytes(space *pb.ClusterSpace, storedBytes int64) *pb.ClusterSpace {
	if storedBytes <= 0 {
		return space
	}
	space = proto.CloneOf(space)
	for _, site := range space.GetSites() {
		creditBytes := min(site.GetUnlistedBytes(), storedBytes)
		site.FreeBytes, site.CapacityBytes = site.GetFreeBytes()+creditBytes, site.GetCapacityBytes()+creditBytes
	}
	return space
}

func (t *Transaction) recordHeartbeat(upload pending.Upload, remainingBytes int64) {
	upload.RemainingBytes = remainingBytes
	upload.LastHeartbeat, upload.RootRemoved, upload.IsRepeated = t.Time(), false, false
	t.SetInterrupted(upload, false)
}
