package uploads

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/pending"
)

// ListShardUploads returns the other uploads that match, of the shards of any count with the destination of upload.
func (r *Reader) ListShardUploads(upload pending.Upload, matches func(pending.Upload) bool) (uploads []pending.Upload, _ error) {
	for other, err := range r.ScanUploadsWithin(upload.Root) {
		if err != nil {
			return nil, err
		}
		if other.Shard != nil && other.ID != upload.ID && other.Owner == upload.Owner && other.Root == upload.Root &&
			other.Kind == upload.Kind && bytes.Equal(other.Selection, upload.Selection) && matches(other) {
			uploads = append(uploads, other)
		}
	}
	return uploads, nil
}

// supersedeShards takes an undivided upload that has succeeded. It ends the interrupted shards that it covers, so the
// running ones can no longer wait for those.
func (t *Transaction) supersedeShards(upload pending.Upload) error {
	if upload.Shard != nil || t.PredatesFormat(5) {
		return nil
	}
	for other, err := range t.ScanUploadsWithin(upload.Root) {
		switch {
		case err != nil || other.Shard == nil || other.Owner != upload.Owner || other.Root != upload.Root:
		case len(upload.Selection) > 0 && !bytes.Equal(upload.Selection, other.Selection):
		case other.Interrupted && other.Run == nil:
			err = t.DropShardUpload(other)
		default:
			other.Shard = proto.CloneOf(other.Shard)
			other.Shard.IsUpdate = true
			t.WriteUpload(other)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sharesStagedOutputs reports whether another shard still needs what an upload without a run has staged.
func (r *Reader) sharesStagedOutputs(upload pending.Upload) (bool, error) {
	if upload.Shard == nil {
		return false, nil
	}
	others, err := r.ListShardUploads(upload, func(other pending.Upload) bool { return other.GetStagingVersion() == upload.GetStagingVersion() })
	return len(others) > 0, err
}

// DropShardUpload ends the upload of a shard whose share another upload has covered.
func (t *Transaction) DropShardUpload(upload pending.Upload) (err error) {
	if upload.IsFile() {
		err = t.ClearMarksWithin(upload.ID, "")
	}
	return cmp.Or(err, t.supersedeUpload(upload.ID))
}
