package pending

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A plain heartbeat only keeps an active upload active, and may be applied after its client's later requests.
// So it never changes a reservation, and never revives an upload that a command has interrupted or abandoned since.

func (u Upload) acceptsPlainHeartbeat() bool {
	return !u.Interrupted && !u.RootRemoved && !u.IsRepeated
}

// EncodePlainHeartbeat returns nil if request has any other effect on upload, and so needs a command of its own.
func (u Upload) EncodePlainHeartbeat(request *pb.UpdateUploadRequest) *pb.RecordHeartbeatsCommand_Heartbeat {
	if !request.GetIsPeriodic() || request.GetIsContested() || !u.acceptsPlainHeartbeat() ||
		u.LimitRemainingBytes(request, u.RemainingBytes) != u.RemainingBytes {
		return nil
	}
	heartbeat := &pb.RecordHeartbeatsCommand_Heartbeat{Token: request.GetToken()}
	if !proto.Equal(request.GetProgress(), u.Progress) {
		heartbeat.Progress = request.GetProgress()
	}
	return heartbeat
}

// RecordHeartbeats executes a batch of plain heartbeats.
func (t *Transaction) RecordHeartbeats(command *pb.RecordHeartbeatsCommand) error {
	for _, heartbeat := range command.GetHeartbeats() {
		upload, found, err := t.GetUpload(core.UploadID(heartbeat.GetToken().GetId()))
		if err != nil {
			return err
		} else if found && upload.Generation == heartbeat.GetToken().GetGeneration() && upload.acceptsPlainHeartbeat() {
			upload.LastHeartbeat, upload.Progress = t.Time(), cmp.Or(heartbeat.GetProgress(), upload.Progress)
			t.WriteUpload(upload)
		}
	}
	return nil
}

// LimitRemainingBytes keeps a request that a SaveFiles has overtaken from reserving the registered bytes again.
func (u Upload) LimitRemainingBytes(request *pb.UpdateUploadRequest, reservedBytes int64) int64 {
	if totalBytes := request.GetTotalBytes(); totalBytes > 0 {
		return min(request.GetRemainingBytes(), max(reservedBytes, totalBytes-u.RegisteredBytes))
	}
	return request.GetRemainingBytes()
}
