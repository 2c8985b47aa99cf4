package catalog

import (
	"cmp"

	"google.golang.org/protobuf/proto"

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
		u.limitRemainingBytes(request, u.RemainingBytes) != u.RemainingBytes {
		return nil
	}
	heartbeat := &pb.RecordHeartbeatsCommand_Heartbeat{Token: request.GetToken()}
	if !proto.Equal(request.GetProgress(), u.Progress) {
		heartbeat.Progress = request.GetProgress()
	}
	return heartbeat
}

func (t *transaction) recordHeartbeats(command *pb.RecordHeartbeatsCommand) error {
	for _, heartbeat := range command.GetHeartbeats() {
		upload, found, err := t.GetUpload(UploadID(heartbeat.GetToken().GetId()))
		if err != nil {
			return err
		} else if found && upload.Generation == heartbeat.GetToken().GetEpoch() && upload.acceptsPlainHeartbeat() {
			upload.LastHeartbeat, upload.Progress = t.time, cmp.Or(heartbeat.GetProgress(), upload.Progress)
			t.writeUpload(upload)
		}
	}
	return nil
}
