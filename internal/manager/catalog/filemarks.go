package catalog

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file makes the missing name that marks a half-written file follow that file.

// getOpenName returns the missing name that stands for the rest of a file.
func getOpenName(fileName string) string { return undeclaredRest + fileName + "/" }

// encodeFileMarks returns the marks that have the open name of an entry, in the form in which they follow it.
func (t *transaction) encodeFileMarks(entry Entry) (encoded []*pb.FileMark, _ error) {
	if t.predatesFormat(4) || !entry.IsFile() {
		return nil, nil
	}
	marks, err := t.ListFileMarks(entry)
	for _, mark := range marks {
		closed := proto.CloneOf(mark.record)
		closed.MissingCount, closed.IsClosed, closed.IsShared, closed.RunningUploadIds, closed.IsFromMove = 0, true, false, nil, true
		closed.RunId, closed.IsFromAttempt = 0, false
		encoded = append(encoded, &pb.FileMark{UploadId: uint64(mark.Upload), Record: closed})
	}
	return encoded, err
}

// takeOpenName deletes the open name of an entry, and returns the marks that had it.
func (t *transaction) takeOpenName(entry Entry) ([]*pb.FileMark, error) {
	marks, err := t.encodeFileMarks(entry)
	for _, mark := range marks {
		err = cmp.Or(err, t.deleteMissingName(markID{UploadID(mark.GetUploadId()), entry.parent}, getOpenName(entry.name)))
	}
	return marks, err
}

// moveOpenName follows the move of source to destinationPath. replaced is the entry that was there, or nil.
func (t *transaction) moveOpenName(source Entry, destinationPath string, replaced *Entry) error {
	if replaced != nil {
		if _, err := t.takeOpenName(*replaced); err != nil {
			return err
		}
	}
	marks, err := t.takeOpenName(source)
	if err != nil {
		return err
	}
	return t.addOpenName(destinationPath, marks)
}

// addOpenName gives marks the open name of the file at path.
func (t *transaction) addOpenName(path string, marks []*pb.FileMark) error {
	if len(marks) == 0 {
		return nil
	}
	file, err := t.access.RequireEntry(path)
	if err != nil {
		return err
	}
	for _, mark := range marks {
		id, names := markID{UploadID(mark.GetUploadId()), file.parent}, [][]byte{[]byte(getOpenName(file.name))}
		if err := cmp.Or(t.setMark(id.directory, id.upload, mark.GetRecord()), t.addMissingNames(id, names)); err != nil {
			return err
		}
	}
	return nil
}

// restoreOpenName follows the restore of an item to path. A file from a removed directory has its open name in that.
func (t *transaction) restoreOpenName(item TrashItem, path string) error {
	if item.Entry.parent == trashDirectory {
		return t.addOpenName(path, item.fileMarks)
	}
	return t.moveOpenName(item.Entry, path, nil)
}

// acceptOpenFile deletes the open name of entry from the mark of an upload, if it has that and the caller may abort it there.
func (t *transaction) acceptOpenFile(entry Entry, info *pb.UploadInfo) (isAccepted bool, _ error) {
	mayAccept := t.access.IsOwner(info.GetOwner()) || t.access.IsOwner(entry.Owner) && info.GetState() != pb.UploadState_UPLOAD_STATE_ACTIVE
	if t.predatesFormat(4) || !entry.IsFile() || !mayAccept {
		return false, nil
	}
	id := markID{UploadID(info.GetId()), entry.parent}
	if entry.runUpload == id.upload {
		accepted := entry
		accepted.runUpload = 0
		t.updateEntry(entry, accepted)
	} else if isMissing, err := t.isMissing(id, getOpenName(entry.name)); !isMissing {
		return false, err
	}
	return true, t.deleteMissingName(id, getOpenName(entry.name))
}
