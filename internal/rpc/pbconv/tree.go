package pbconv

import (
	"io/fs"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const stickyBit = 0o1000

var uploadStates = map[pb.UploadState]exnode.UploadState{
	pb.UploadState_UPLOAD_STATE_ACTIVE:      exnode.UploadActive,
	pb.UploadState_UPLOAD_STATE_INTERRUPTED: exnode.UploadInterrupted,
	pb.UploadState_UPLOAD_STATE_ENDED:       exnode.UploadEnded,
}

// EncodeMode returns the permission bits and the sticky bit of mode, as Unix numbers them.
func EncodeMode(mode fs.FileMode) uint32 {
	if mode&fs.ModeSticky != 0 {
		return uint32(mode.Perm()) | stickyBit
	}
	return uint32(mode.Perm())
}

// DecodeMode is the inverse of EncodeMode.
func DecodeMode(bits uint32) fs.FileMode {
	if bits&stickyBit != 0 {
		return fs.FileMode(bits).Perm() | fs.ModeSticky
	}
	return fs.FileMode(bits).Perm()
}

// DecodeUploadState converts the state of an upload.
func DecodeUploadState(state pb.UploadState) exnode.UploadState { return uploadStates[state] }

// DecodeMarks converts unfinished marks.
func DecodeMarks(messages []*pb.UnfinishedMark) (marks []exnode.UnfinishedMark) {
	for _, message := range messages {
		marks = append(marks, exnode.UnfinishedMark{
			Upload: exnode.UploadID(message.GetUploadId()), Owner: message.GetOwner(),
			State: DecodeUploadState(message.GetState()), IsDirect: message.GetIsDirect(),
		})
	}
	return marks
}

func decodeTree(message *pb.Tree) exnode.Tree {
	return exnode.Tree{
		Version: exnode.Version(message.GetVersion()), Files: message.GetFiles(), Directories: message.GetDirectories(),
		Bytes: message.GetBytes(), Unfinished: DecodeMarks(message.GetUnfinished()), HasUncountedEntries: message.GetHasUncountedEntries(),
	}
}
