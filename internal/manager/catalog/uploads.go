package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	heartbeatInterval = 2 * time.Second
	// interruptTimeout is the silence after which an upload is interrupted and
	// loses its reservation. Its client's next request makes it active again.
	interruptTimeout = 10 * time.Second
	// A resumable upload is dropped after this many repair windows of silence, any other after T.
	resumableWindows = 6
	// streamDropTimeout is the least such silence for the stream of a command. Its client may only be suspended, and cannot read its input again.
	streamDropTimeout = 7 * 24 * time.Hour
	// minDropTimeout is the least such silence, however short W and T are.
	minDropTimeout = 2 * time.Minute
)

// UploadID names an open upload.
type UploadID uint64

// Upload is a set of pending files and a reservation of space.
type Upload struct {
	ID                UploadID
	Generation        uint64 // the revision at which the current client opened or resumed it
	Owner             string
	Root              string
	Source            []byte // identifies the local data; empty if the upload cannot be resumed
	Policy            exnode.Policy
	RemainingBytes    int64
	RegisteredBytes   int64
	Progress          *pb.UploadProgress // as a client last reported it, or nil
	Kind              pb.UploadKind
	IsSelection       bool // only without SendsDeclarations
	SendsDeclarations bool
	Selection         []byte // empty if the source is all of one directory
	OpenedAt          Time
	LastHeartbeat     Time
	Interrupted       bool
	RootRemoved       bool // since the last heartbeat; it is dropped instead of becoming interrupted
	IsRepeated        bool // like RootRemoved, after another upload has replaced its stream or completed its tree
	WriterSite        exnode.Site
	Run               *pb.UploadRun // nil if it has none; it must not be modified
	Shard             *pb.Shard     // the same

	ancestors []*pb.Ancestor // the private directories that were above Root when one was moved or removed
}

// IsResumable reports whether another client can continue the upload.
func (u Upload) IsResumable() bool { return len(u.Source) > 0 }

// GetState says whether the upload is active or interrupted.
func (u Upload) GetState() pb.UploadState {
	if u.Interrupted {
		return pb.UploadState_UPLOAD_STATE_INTERRUPTED
	}
	return pb.UploadState_UPLOAD_STATE_ACTIVE
}

// getDropTimeout returns the silence after which an upload is dropped.
func (u Upload) getDropTimeout(settings Settings) time.Duration {
	switch {
	case u.IsResumable():
		return max(minDropTimeout, resumableWindows*settings.RepairWindow)
	case u.isStream():
		return max(streamDropTimeout, resumableWindows*settings.RepairWindow)
	default:
		return max(minDropTimeout, settings.MinLease)
	}
}

// isStream reports whether the upload is that of one file whose data cannot be read again, such as standard input.
func (u Upload) isStream() bool { return u.isFile() && !u.IsResumable() }

// isUnmarkedFile reports whether the upload is that of one file that marks no directory and cannot be resumed, such as a copy.
func (u Upload) isUnmarkedFile() bool {
	return u.Kind == pb.UploadKind_UPLOAD_KIND_UNSPECIFIED && u.Root != rootPath && !u.IsResumable()
}

func encodeUploadKey(id UploadID) key { return newKey(tableUpload).withUint64(uint64(id)) }

func encodePendingKey(upload UploadID, path string) key {
	return newKey(tablePending).withUint64(uint64(upload)).withString(path)
}

func decodeUpload(suffix, value []byte) (Upload, error) {
	record, err := rowstore.DecodeMessage[pb.UploadRecord](suffix, value)
	return Upload{
		ID:                UploadID(record.GetToken().GetId()),
		Generation:        record.GetToken().GetEpoch(),
		Owner:             record.GetOwner(),
		Root:              string(record.GetRoot()),
		Source:            record.GetSource(),
		Policy:            pbconv.DecodePolicy(record.GetPolicy()),
		RemainingBytes:    record.GetRemainingBytes(),
		RegisteredBytes:   record.GetRegisteredBytes(),
		Progress:          record.GetProgress(),
		LastHeartbeat:     Time(record.GetHeartbeatTime()),
		Interrupted:       record.GetInterrupted(),
		Kind:              record.GetKind(),
		IsSelection:       record.GetIsSelection(),
		SendsDeclarations: record.GetSendsDeclarations(),
		Selection:         record.GetSelection(),
		OpenedAt:          Time(record.GetOpenTime()),
		RootRemoved:       record.GetRootRemoved(),
		IsRepeated:        record.GetIsRepeated(),
		WriterSite:        exnode.Site(record.GetWriterSite()),
		ancestors:         record.GetAncestors(),
		Run:               record.GetRun(),
		Shard:             record.GetShard(),
	}, err
}

func (u Upload) encodeToken() *pb.UploadToken {
	return &pb.UploadToken{Id: uint64(u.ID), Epoch: u.Generation}
}

func (t *transaction) writeUpload(upload Upload) {
	t.replaceUploadRow(upload.ID, &pb.UploadRecord{
		Token:             upload.encodeToken(),
		Owner:             upload.Owner,
		Root:              []byte(upload.Root),
		Source:            upload.Source,
		Policy:            pbconv.EncodePolicy(upload.Policy),
		RemainingBytes:    upload.RemainingBytes,
		RegisteredBytes:   upload.RegisteredBytes,
		Progress:          upload.Progress,
		HeartbeatTime:     int64(upload.LastHeartbeat),
		Interrupted:       upload.Interrupted,
		Kind:              upload.Kind,
		IsSelection:       upload.IsSelection,
		SendsDeclarations: upload.SendsDeclarations,
		Selection:         upload.Selection,
		OpenTime:          int64(upload.OpenedAt),
		RootRemoved:       upload.RootRemoved,
		IsRepeated:        upload.IsRepeated,
		WriterSite:        string(upload.WriterSite),
		Ancestors:         upload.ancestors,
		Run:               upload.Run,
		Shard:             upload.Shard,
	})
}

// GetUpload returns an active or interrupted upload.
func (r *reader) GetUpload(id UploadID) (Upload, bool, error) {
	return rowstore.Get(&r.rows, encodeUploadKey(id), decodeUpload)
}

// RequireUpload returns the upload of a user's token. It fails with
// CodeAborted if the upload has ended or another client has resumed it.
func (r *reader) RequireUpload(token *pb.UploadToken, user string) (Upload, error) {
	upload, found, err := r.GetUpload(UploadID(token.GetId()))
	switch {
	case err != nil:
	case r.predatesEpoch(token) && (!found || upload.isTree() || upload.IsResumable()): // commits, extents and restarts that its client saw acknowledged may be lost
		err = reject(connect.CodeAborted, "%s since upload %d was opened", errorkind.CatalogRebuiltMessage, token.GetId())
	case !found:
		err = r.rejectEndedUpload(UploadID(token.GetId()))
	case upload.Owner != user:
		err = reject(connect.CodePermissionDenied, "upload %d belongs to %s, not to %s", upload.ID, upload.Owner, user)
	case upload.Generation != token.GetEpoch():
		err = reject(connect.CodeAborted, "another client has resumed the upload of %q", upload.Root)
	}
	return upload, err
}

func encodeSupersededKey(id UploadID) key {
	return newKey(tableTombstone).withString("u").withUint64(uint64(id))
}

// rejectEndedUpload tells the client of a superseded upload that it may open another.
func (r *reader) rejectEndedUpload(id UploadID) error {
	if !r.predatesFormat(4) {
		if _, isSuperseded, err := r.getTombstone(encodeSupersededKey(id)); err != nil || isSuperseded {
			return cmp.Or(err, reject(connect.CodeAborted, "%s: upload %d has ended", errorkind.UploadSupersededMessage, id))
		}
	}
	return reject(connect.CodeAborted, "upload %d has ended: its directory was moved or removed, or it was aborted, closed or has expired", id)
}

func (r *reader) decodePendingRow(_, value []byte) (Content, error) {
	return r.RequireContent(decodeContentID(value))
}

// ScanPending iterates over the pending contents of an upload in order of
// path, starting after the given path, which may be empty.
func (r *reader) ScanPending(upload UploadID, after string) Scan[Content] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(encodePendingKey(upload, "")).StartAfter(encodePendingKey(upload, after)), r.decodePendingRow)
}

func (r *reader) getPendingContent(upload UploadID, path string) (Content, bool, error) {
	return rowstore.Get(&r.rows, encodePendingKey(upload, path), r.decodePendingRow)
}

func (t *transaction) openUpload(command *pb.OpenUploadCommand) (*pb.OpenUploadResponse, error) {
	request := command.GetRequest()
	policy, err := t.settings.ResolvePolicy(request.GetPolicy())
	if err := cmp.Or(err, ValidatePath(string(request.GetRoot())), validateRunRequest(request)); err != nil {
		return nil, err
	}
	if length := max(len(request.GetSource()), len(request.GetWriterSite())); length > maxSourceLength {
		return nil, reject(connect.CodeInvalidArgument, "source or writer_site has %d bytes, the limit is %d", length, maxSourceLength)
	}
	if length := len(request.GetSelection()); length > maxSelectionLength {
		return nil, reject(connect.CodeInvalidArgument, "selection has %d bytes, the limit is %d", length, maxSelectionLength)
	}
	if request.GetRequiresNewRoot() {
		if err := t.checkNewRoot(string(request.GetRoot())); err != nil {
			return nil, err
		}
	}
	upload := Upload{
		ID: UploadID(t.revision), Generation: uint64(t.revision), Owner: t.caller.GetName(), Root: string(request.GetRoot()),
		Source: request.GetSource(), Policy: policy, RemainingBytes: request.GetRemainingBytes(), LastHeartbeat: t.time,
		WriterSite: exnode.Site(request.GetWriterSite()), Kind: request.GetKind(), IsSelection: request.GetIsSelection(), OpenedAt: t.time,
		SendsDeclarations: request.GetSendsDeclarations(), Selection: request.GetSelection(),
	}
	if t.isFormat1Command {
		upload.OpenedAt = 0 // as on the managers that applied the command before they were upgraded
	}
	previous, resumed, err := t.findResumableUpload(upload, request.GetRun())
	if resumed {
		upload.ID, upload.OpenedAt, upload.ancestors, upload.Progress = previous.ID, previous.OpenedAt, previous.ancestors, previous.Progress
		t.enqueueOrphans(previous.Generation)
		err = t.deleteRegistrations(previous.Generation)
	} else if err == nil && (upload.isFile() || upload.isUnmarkedFile() && !t.predatesFormat(5)) {
		err = t.abandonEarlierStreams(upload)
	}
	err = cmp.Or(err, t.recordTakenAncestors(&upload), t.joinShards(&upload, previous, request.GetShard()))
	if err := cmp.Or(err, t.startUpload(upload), t.admitUpload(upload, upload.RemainingBytes), checkManagerSites(command.GetManagerSites(), policy)); err != nil {
		return nil, err
	}
	if request.GetRun() != nil {
		if err := t.joinRun(&upload, request.GetRun()); err != nil {
			return nil, err
		}
	}
	t.writeUpload(upload)
	t.recordChange(Change{Kind: UploadChanged, Path: upload.Root})
	response := &pb.OpenUploadResponse{
		Token: upload.encodeToken(), Resumed: resumed, Policy: pbconv.EncodePolicy(policy),
		Settings: t.settings.Encode(), HeartbeatIntervalNanos: int64(heartbeatInterval),
	}
	if upload.isTree() && !t.predatesFormat(5) {
		response.StagingName = []byte(upload.getStagingName())
		response.Run, err = t.getOpeningRunStatus(upload)
	}
	return response, err
}

func (t *transaction) checkNewRoot(root string) error {
	destination, err := t.findTarget(root)
	if destination.existing != nil && err == nil {
		return reject(connect.CodeAlreadyExists, "%q exists, but the upload requires a new root", root)
	}
	return err
}

func (t *transaction) findResumableUpload(upload Upload, run *pb.RunRequest) (Upload, bool, error) {
	if !upload.IsResumable() {
		return Upload{}, false, nil
	}
	for other, err := range t.scanUploadsWithin(upload.Root) {
		isResumed := err == nil && other.Owner == upload.Owner && other.Root == upload.Root && bytes.Equal(other.Source, upload.Source)
		if isResumed {
			isResumed, err = t.mayResume(run, other)
		}
		if isResumed || err != nil {
			return other, isResumed, err
		}
	}
	return Upload{}, false, nil
}

// abandonEarlierStreams returns the space of the earlier attempts that upload replaces: that of an interrupted
// one at once, and that of an active one if its client, which may have just been killed, stays silent.
func (t *transaction) abandonEarlierStreams(upload Upload) error {
	for other, err := range t.scanUploadsWithin(upload.Root) {
		isReplaced := upload.isFile() && other.isStream() || upload.isUnmarkedFile() && other.isUnmarkedFile()
		if err == nil && isReplaced && other.Owner == upload.Owner && other.Root == upload.Root {
			other.IsRepeated = true
			if other.Interrupted {
				err = t.abortUpload(other)
			} else {
				t.writeUpload(other)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abortRepeatedStream also clears the stream's mark if its file has been saved since, because finishFile has left that to an active upload.
func (t *transaction) abortRepeatedStream(upload Upload) error {
	file, found, err := t.GetEntry(upload.Root)
	if found && file.Revision > Revision(upload.ID) {
		err = t.clearMarksWithin(upload.ID, "")
	}
	return cmp.Or(err, t.abortUpload(upload))
}

func (t *transaction) closeUpload(request *pb.CloseUploadRequest) error {
	upload, err := t.RequireUpload(request.GetToken(), t.caller.GetName())
	if connect.CodeOf(err) == connect.CodeAborted && (!errorkind.IsCatalogRebuilt(err) || !request.GetCompleted()) {
		return t.closeEndedGeneration(request)
	}
	if err == nil && len(request.GetOrphanDepotNumbers()) > 0 {
		t.enqueueOrphansOn(request.GetOrphanDepotNumbers(), upload.Generation)
		err = t.deleteRegistrations(upload.Generation)
		upload.Generation = uint64(t.revision) // rejects the client's requests that are still in transit
	}
	switch {
	case err != nil:
		return err
	case request.GetKeepResumable():
		t.setInterrupted(upload, true)
		if upload.IsResumable() {
			return nil
		}
		return cmp.Or(t.discardPendingFiles(upload), t.discardStagedOutputs(upload))
	case request.GetCompleted():
		return cmp.Or(t.completeUpload(upload), t.dropUpload(upload))
	case upload.isFile(): // a file is saved whole or not at all, and its client wants no trace
		return cmp.Or(t.clearMarksWithin(upload.ID, ""), t.dropUpload(upload))
	default:
		return t.dropUpload(upload)
	}
}

func (t *transaction) setInterrupted(upload Upload, interrupted bool) {
	if upload.Interrupted != interrupted {
		t.recordChange(Change{Kind: UploadChanged, Path: upload.Root})
	}
	upload.Interrupted = interrupted
	t.writeUpload(upload)
}

func (t *transaction) discardPendingFiles(upload Upload) error {
	for content, err := range t.ScanPending(upload.ID, "") {
		if err != nil {
			return err
		} else if t.caller == nil && t.isBatchFull() {
			return errBatchFull
		}
		t.discardContent(content)
	}
	return nil
}

// dropUpload deletes an upload and discards its pending files.
func (t *transaction) dropUpload(upload Upload) error {
	if err := t.discardPendingFiles(upload); err != nil {
		return err
	} else if err := t.discardStagedOutputs(upload); err != nil {
		return err
	}
	t.replaceUploadRow(upload.ID, nil)
	t.recordChange(Change{Kind: UploadChanged, Path: upload.Root})
	return t.deleteRegistrations(upload.Generation)
}

// abortUpload drops an upload without its client, which may have died with allocations in flight.
func (t *transaction) abortUpload(upload Upload) error {
	t.enqueueOrphans(upload.Generation)
	err := t.dropUpload(upload)
	if errors.Is(err, errBatchFull) { // the generation ends now, because its unlisted allocations will be freed
		err, upload.Generation = cmp.Or(t.deleteRegistrations(upload.Generation), err), uint64(t.revision)
		t.writeUpload(upload)
	}
	return err
}

func (t *transaction) expireUploads() error {
	for upload, err := range t.ScanUploads() {
		switch silence := t.time.Sub(upload.LastHeartbeat); {
		case err != nil:
		case silence > interruptTimeout && (upload.RootRemoved || upload.IsRepeated) && t.hasTooManyMarks(upload.ID):
			err = t.abortUpload(upload) // its directories stay unfinished
		case silence > interruptTimeout && upload.RootRemoved:
			err = t.abortRemovedUpload(upload)
		case silence > interruptTimeout && upload.IsRepeated && upload.isTree():
			err = cmp.Or(t.supersedeUpload(upload.ID), t.closeSharedDirectories(upload.Root))
		case silence > interruptTimeout && upload.IsRepeated:
			err = t.abortRepeatedStream(upload)
		case silence > upload.getDropTimeout(t.settings):
			err = t.abortUpload(upload)
		case silence > interruptTimeout && !upload.Interrupted:
			t.setInterrupted(upload, true)
		}
		if err != nil || t.isBatchFull() {
			return err
		}
	}
	return nil
}
