package trees

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tree that was removed file by file is restored item by item, under an upload that marks its destination as unfinished.
// The first item stores a record of the whole set, so that any later restore selects the same items. Each item that leaves
// the trash by any restore leaves a row behind. FinishRestore thus knows every part, whichever command took it and wherever it went.

func encodeRestoreKey(source string, upload core.UploadID) core.Key {
	return encodeRestorePrefix(source + "\x00").WithUint64(uint64(upload))
}

func encodeRestorePrefix(prefix string) core.Key {
	return core.NewKey(core.TableExpiring).WithString("r" + prefix)
}

// encodeRestoredPartKey takes the cursor of a trash item, or a prefix of such cursors.
func encodeRestoredPartKey(cursor string) core.Key {
	return core.NewKey(core.TableExpiring).WithString("p" + cursor)
}

// getRestoreDeadline is later than the expiry of every item that is in the trash now.
func (r *Reader) getRestoreDeadline() core.Time {
	return r.Time().Add(r.Settings().GetTrashRetention()).Add(r.Settings().GetTrashRetention())
}

func containsRevision(interval *pb.RemovalInterval, revision uint64) bool {
	return interval.GetAfterRevision() < revision && revision <= interval.GetLastRevision()
}

// recordRestoredPart follows the restore of item.
func (t *Transaction) recordRestoredPart(request *pb.RestoreTrashRequest, item trash.Item, isIncomplete bool) error {
	if t.PredatesFormat(5) {
		return t.recordFormat4RestoreUpload(request)
	} else if item.Overwritten || item.Entry.Parent != core.TrashDirectory {
		return nil
	}
	part, err := t.describePart(item)
	if err != nil {
		return err
	}
	part.IsIncomplete = isIncomplete
	t.SetExpiringRow(encodeRestoredPartKey(item.GetCursor()), part, t.getRestoreDeadline())
	if request.GetTree() == nil {
		return nil
	}
	return t.beginRestore(core.UploadID(request.GetUploadId()), request.GetTree(), item)
}

func (r *Reader) describePart(item trash.Item) (*pb.RestoredPartRecord, error) {
	part := &pb.RestoredPartRecord{RemovedRevision: uint64(item.Entry.Revision)}
	totals, err := r.CountTree(item.Entry)
	if totals.CountEntries() > 1 {
		part.DirectoryId = uint64(item.Entry.Directory)
	}
	return part, err
}

// beginRestore stores the record of a restore unless it has one. MarkRestoredPart has checked the upload.
func (t *Transaction) beginRestore(id core.UploadID, restore *pb.TreeRestore, item trash.Item) error {
	source := string(restore.GetSource())
	if id == 0 || core.ValidatePath(source) != nil || !exnode.IsWithin(item.Entry.Path, source) {
		return core.Reject(connect.CodeInvalidArgument, "tree needs an upload_id, and a source that contains %q", item.Entry.Path)
	}
	if _, found, err := rowstore.Get(&t.Rows, encodeRestoreKey(source, id), core.DecodeExpiringRow[pb.RestoreRecord]); err != nil || found {
		return err
	}
	upload, _, uploadErr := t.GetUpload(id)
	root, err := t.RequireEntry(upload.Root)
	if err == nil && root.IsDirectory() { // the first part may be the empty root, which no parent's mark covers
		err = t.MarkRestoredPart(id, core.JoinPath(root.Path, exnode.UnfinishedMarkerName))
	}
	record := &pb.RestoreRecord{
		UploadId: uint64(id), Owner: upload.Owner, Restore: restore, Destination: []byte(upload.Root), DirectoryId: uint64(root.Directory),
	}
	t.SetExpiringRow(encodeRestoreKey(source, id), record, t.getRestoreDeadline())
	return cmp.Or(uploadErr, err)
}

// RestoreRecords are the records of restores by their source.
type RestoreRecords map[string][]*pb.RestoreRecord

// ListRestores returns the records whose source is at, above or below a canonical path.
func (r *Reader) ListRestores(root string) (RestoreRecords, error) {
	prefixes := []string{exnode.DirectoryPrefix(root)}
	for source := root; source != core.RootPath; source = path.Dir(source) {
		prefixes = append(prefixes, source+"\x00")
	}
	if root != core.RootPath {
		prefixes = append(prefixes, core.RootPath+"\x00")
	}
	records := RestoreRecords{}
	for _, prefix := range prefixes {
		keys := rowstore.WithPrefix(encodeRestorePrefix(prefix))
		for record, err := range rowstore.ScanRange(&r.Rows, keys, core.DecodeExpiringRow[pb.RestoreRecord]) {
			if err != nil {
				return nil, err
			}
			source := string(record.GetRestore().GetSource())
			records[source] = append(records[source], record)
		}
	}
	return records, nil
}

// FindInterval returns the latest bounds of the restores that have selected item, or nil if none has.
func (r RestoreRecords) FindInterval(item trash.Item) (latest *pb.RemovalInterval) {
	for source := item.Entry.Path; len(r) > 0 && !item.Overwritten; source = path.Dir(source) {
		for _, record := range r[source] {
			if interval := record.GetRestore().GetInterval(); containsRevision(interval, uint64(item.Entry.Revision)) {
				latest = &pb.RemovalInterval{
					AfterRevision: max(latest.GetAfterRevision(), interval.GetAfterRevision()),
					LastRevision:  max(latest.GetLastRevision(), interval.GetLastRevision()),
				}
			}
		}
		if source == core.RootPath {
			break
		}
	}
	return latest
}

// ListOpenRestores returns the unfinished ones of records that the caller may finish.
func (r *Reader) ListOpenRestores(access *namespace.Access, records RestoreRecords) (open []*pb.OpenRestore) {
	for source, ofSource := range records {
		for _, record := range ofSource {
			if !record.GetIsFinished() && r.mayFinishRestore(access, record) {
				open = append(open, &pb.OpenRestore{
					UploadId: record.GetUploadId(), Source: []byte(source), Destination: record.GetDestination(),
				})
			}
		}
	}
	return open
}

// mayFinishRestore also admits the other users who can continue a restore in place. Its record tells them no other path.
func (r *Reader) mayFinishRestore(access *namespace.Access, record *pb.RestoreRecord) bool {
	if access.IsOwner(record.GetOwner()) {
		return true
	}
	destination := string(record.GetDestination())
	root, found, err := access.GetEntry(destination)
	return err == nil && found && access.MayWrite(root) && destination == string(record.GetRestore().GetSource())
}

// FinishRestore checks one batch of the parts of a restore. If its destination has the last one too, the upload and its marks end.
func (t *Transaction) FinishRestore(request *pb.FinishRestoreRequest) (*pb.FinishRestoreResponse, error) {
	id, source := core.UploadID(request.GetUploadId()), string(request.GetSource())
	record, found, err := rowstore.Get(&t.Rows, encodeRestoreKey(source, id), core.DecodeExpiringRow[pb.RestoreRecord])
	if err != nil || !found || !t.mayFinishRestore(t.Access, record) {
		return nil, cmp.Or(err, core.Reject(connect.CodeNotFound, "%s has no restore of %q with upload_id %d", t.Caller.GetName(), source, id))
	} else if record.GetIsFinished() {
		return &pb.FinishRestoreResponse{}, nil
	}
	destination, err := t.locateRestoreDestination(record)
	if err != nil {
		return nil, err
	}
	access := t.Access
	if !access.IsOwner(record.GetOwner()) { // the owner may know of parts that the caller does not
		access = t.NewAccess(nil)
	}
	response, err := t.checkRestoredParts(access, record.GetRestore(), destination, request.GetCursor())
	if err != nil || response.GetIsMissingPart() || len(response.GetNextCursor()) > 0 {
		return response, err
	}
	record.IsFinished = true
	t.SetExpiringRow(encodeRestoreKey(source, id), record, t.getRestoreDeadline())
	t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: destination})
	upload, isOpen, err := t.GetUpload(id)
	if err = cmp.Or(err, t.ClearMarksWithin(id, destination)); err == nil && isOpen {
		err = t.DropUpload(upload)
	}
	return response, err
}

// locateRestoreDestination follows the moves of a restore's directory.
func (t *Transaction) locateRestoreDestination(record *pb.RestoreRecord) (string, error) {
	id := core.DirectoryID(record.GetDirectoryId())
	if _, exists, err := t.FindDirectoryEntry(id); err != nil || !exists {
		return string(record.GetDestination()), err
	}
	top, currentPath, err := t.GetDirectoryPath(id)
	if top != core.RootDirectory {
		currentPath = string(record.GetDestination())
	}
	return currentPath, err
}

// checkRestoredParts visits the items that are still in the trash, and then those that have been restored. The cursor is the key of a row.
func (r *Reader) checkRestoredParts(access *namespace.Access, restore *pb.TreeRestore, destination string, cursor []byte) (*pb.FinishRestoreResponse, error) {
	source, interval, rowCount := string(restore.GetSource()), restore.GetInterval(), 0
	for _, prefix := range []core.Key{core.NewKey(core.TableTrashPath), encodeRestoredPartKey("")} {
		keys := rowstore.WithPrefix(slices.Clip(prefix).WithString(exnode.DirectoryPrefix(source))).StartAfter(cursor)
		for row, err := range rowstore.ScanRange(&r.Rows, keys, r.newPartDecoder(access, prefix)) {
			isPresent := true
			if err == nil && containsRevision(interval, row.part.GetRemovedRevision()) {
				isPresent, err = r.hasPartAt(access, path.Join(destination, strings.TrimPrefix(row.path, source)), row.part)
			}
			if rowCount++; err != nil || !isPresent {
				return &pb.FinishRestoreResponse{IsMissingPart: true}, err
			} else if rowCount == MaxCheckedParts {
				return &pb.FinishRestoreResponse{NextCursor: row.key}, nil
			}
		}
	}
	purged := map[string]uint64{}
	response, err := &pb.FinishRestoreResponse{}, r.AddPurgedRemovals(access, purged, source)
	for _, revision := range purged {
		response.IsMissingPart = response.GetIsMissingPart() || revision > interval.GetAfterRevision()
	}
	return response, err
}

// MaxCheckedParts bounds the rows that one FinishRestore command visits.
var MaxCheckedParts = 8 * core.BatchLimit

// partRow is an item of the trash, or one that has been restored. part is nil if the item belongs to no restore of the caller.
type partRow struct {
	key  core.Key
	path string
	part *pb.RestoredPartRecord
}

// newPartDecoder returns the decoder of the rows with prefix, which the cursor of a trash item follows.
func (r *Reader) newPartDecoder(access *namespace.Access, prefix core.Key) rowstore.Decoder[partRow] {
	return func(suffix, value []byte) (row partRow, err error) {
		row.key = core.NewKey(prefix[0]).WithBytes(suffix)
		var name string
		if row.path, name, _ = strings.Cut(string(row.key[len(prefix):]), "\x00"); prefix[0] == core.TableExpiring {
			row.part, err = core.DecodeExpiringRow[pb.RestoredPartRecord](suffix, value)
			return row, err
		}
		item, err := r.RequireTrashItem(name)
		if err == nil && !item.Overwritten && r.MayKnowOfRemoval(access, item) {
			row.part, err = r.describePart(item)
		}
		return row, err
	}
}

// hasPartAt accepts any entry for a file, since a restore overwrites no newer one. A tree must be the restored one.
func (r *Reader) hasPartAt(access *namespace.Access, path string, part *pb.RestoredPartRecord) (bool, error) {
	entry, found, err := access.GetEntry(path)
	if err != nil && core.IgnoreRefusal(err) == nil {
		return true, nil // the caller cannot read it either
	}
	return found && !part.GetIsIncomplete() && (part.GetDirectoryId() == 0 || core.DirectoryID(part.GetDirectoryId()) == entry.Directory), err
}
