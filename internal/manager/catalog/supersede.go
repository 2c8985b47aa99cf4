package catalog

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// supersedeUploads marks the uploads that a completed one has done the work of: their root is at
// or below its own, and every file that they left pending has been saved since they began. They
// stay resumable, and a client that is still alive clears the mark with its next request.
func (t *transaction) supersedeUploads(completed Upload) error {
	return t.visitUploadsWithin(completed.Root, func(upload Upload) error {
		_, rootExists, err := t.GetEntry(upload.Root)
		if !rootExists || upload.ID == completed.ID {
			return err
		}
		for content, err := range t.ScanPending(upload.ID, "") {
			if err != nil {
				return err
			}
			if entry, _, err := t.GetEntry(content.Path); entry.Revision < Revision(upload.ID) {
				return err
			}
		}
		t.markSuperseded(upload)
		return nil
	})
}

// abandonUploads handles the uploads at or below a path that the caller removes. A recursive
// removal also drops them, which returns their space: an interrupted one at once, and an
// active one if its client, which may have just been killed, sends no further request.
func (t *transaction) abandonUploads(request *pb.RemoveRequest) (removedCount int, err error) {
	err = t.visitUploadsWithin(string(request.GetPath()), func(upload Upload) error {
		if request.GetRecursive() && t.mayModify(upload.Owner) {
			removedCount++
			if upload.Interrupted {
				return t.abortUpload(upload)
			}
			upload.RootRemoved = true
		}
		t.markSuperseded(upload)
		return nil
	})
	return removedCount, err
}

func (t *transaction) visitUploadsWithin(root string, visit func(Upload) error) error {
	for upload, err := range t.ScanUploads() {
		if err == nil && exnode.IsWithin(upload.Root, root) {
			err = visit(upload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) markSuperseded(upload Upload) {
	upload.Superseded = true
	t.writeUpload(upload)
	t.recordChange(Change{Kind: UploadChanged, Path: upload.Root})
}
