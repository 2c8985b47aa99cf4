package pending

import (
	"cmp"
	"crypto/sha256"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// HeartbeatInterval is how often a client shows that it is alive.
	HeartbeatInterval = 2 * time.Second
	// InterruptTimeout is the silence after which an upload is interrupted and
	// loses its reservation. Its client's next request makes it active again.
	InterruptTimeout = 10 * time.Second
	// A resumable upload is dropped after this many repair windows of silence, any other after T.
	resumableWindows = 6
	// streamDropTimeout is the least such silence for the stream of a command. Its client may only be suspended, and cannot read its input again.
	streamDropTimeout = 7 * 24 * time.Hour
	// minDropTimeout is the least such silence, however short W and T are.
	minDropTimeout = 2 * time.Minute
)

// Upload is a set of pending files and a reservation of space.
type Upload struct {
	ID                core.UploadID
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
	OpenedAt          core.Time
	LastHeartbeat     core.Time
	Interrupted       bool
	RootRemoved       bool // since the last heartbeat; it is dropped instead of becoming interrupted
	IsRepeated        bool // like RootRemoved, after another upload has replaced its stream or completed its tree
	WriterSite        exnode.Site
	Run               *pb.UploadRun // nil if it has none; it must not be modified
	Shard             *pb.Shard     // the same

	Ancestors []*pb.Ancestor // the private directories that were above Root when one was moved or removed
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

// GetDropTimeout returns the silence after which an upload is dropped.
func (u Upload) GetDropTimeout(settings core.Settings) time.Duration {
	switch {
	case u.IsResumable():
		return max(minDropTimeout, resumableWindows*settings.RepairWindow)
	case u.IsStream():
		return max(streamDropTimeout, resumableWindows*settings.RepairWindow)
	default:
		return max(minDropTimeout, settings.MinLease)
	}
}

// IsTree reports whether the upload saves a directory tree.
func (u Upload) IsTree() bool { return u.Kind == pb.UploadKind_UPLOAD_KIND_TREE }

// IsFile reports whether the upload saves the one file at its root.
func (u Upload) IsFile() bool {
	return u.Kind == pb.UploadKind_UPLOAD_KIND_FILE && u.Root != core.RootPath
}

// IsStream reports whether the upload is that of one file whose data cannot be read again, such as standard input.
func (u Upload) IsStream() bool { return u.IsFile() && !u.IsResumable() }

// IsUnmarkedFile reports whether the upload is that of one file that marks no directory and cannot be resumed, such as a copy.
func (u Upload) IsUnmarkedFile() bool {
	return u.Kind == pb.UploadKind_UPLOAD_KIND_UNSPECIFIED && u.Root != core.RootPath && !u.IsResumable()
}

// MarksWhenSaving reports whether the upload marks a directory by saving into it, and not by a declaration.
func (u Upload) MarksWhenSaving() bool { return u.IsFile() || u.IsTree() && !u.SendsDeclarations }

// HasParts reports whether the upload is one of several parts of an attempt.
func (u Upload) HasParts() bool { return u.Run.GetPartCount() > 1 }

// sourceIDSize is the length of the digest by which a mark remembers its upload's source.
const sourceIDSize = 16

// EncodeMark returns the record of a new mark of the upload.
func (u Upload) EncodeMark() *pb.MarkRecord {
	isDeclared := !u.MarksWhenSaving()
	record := &pb.MarkRecord{Owner: u.Owner, OpenTime: int64(u.OpenedAt), IsDeclared: isDeclared, IsClosed: isDeclared, Selection: u.Selection}
	if u.AddRunToMark(record); u.IsFile() {
		_, name := core.SplitPath(u.Root)
		record.FileName = []byte(name)
	}
	if u.IsResumable() {
		digest := sha256.Sum256(u.Source)
		record.SourceId = digest[:sourceIDSize]
	}
	return record
}

// AddRunToMark keeps a mark open until the upload's run closes, if it has one.
func (u Upload) AddRunToMark(record *pb.MarkRecord) {
	if u.Run != nil {
		record.IsDeclared, record.IsClosed, record.RunId, record.IsFromAttempt = true, false, u.Run.GetRunId(), u.Run.GetAttemptRevision() != 0
	}
}

func encodeUploadKey(id core.UploadID) core.Key {
	return core.NewKey(core.TableUpload).WithUint64(uint64(id))
}

func decodeUpload(suffix, value []byte) (Upload, error) {
	record, err := rowstore.DecodeMessage[pb.UploadRecord](suffix, value)
	return Upload{
		ID:                core.UploadID(record.GetToken().GetId()),
		Generation:        record.GetToken().GetGeneration(),
		Owner:             record.GetOwner(),
		Root:              string(record.GetRoot()),
		Source:            record.GetSource(),
		Policy:            pbconv.DecodePolicy(record.GetPolicy()),
		RemainingBytes:    record.GetRemainingBytes(),
		RegisteredBytes:   record.GetRegisteredBytes(),
		Progress:          record.GetProgress(),
		LastHeartbeat:     core.Time(record.GetHeartbeatTime()),
		Interrupted:       record.GetInterrupted(),
		Kind:              record.GetKind(),
		IsSelection:       record.GetIsSelection(),
		SendsDeclarations: record.GetSendsDeclarations(),
		Selection:         record.GetSelection(),
		OpenedAt:          core.Time(record.GetOpenTime()),
		RootRemoved:       record.GetRootRemoved(),
		IsRepeated:        record.GetIsRepeated(),
		WriterSite:        exnode.Site(record.GetWriterSite()),
		Ancestors:         record.GetAncestors(),
		Run:               record.GetRun(),
		Shard:             record.GetShard(),
	}, err
}

// EncodeToken returns what the current client presents with each request.
func (u Upload) EncodeToken() *pb.UploadToken {
	return &pb.UploadToken{Id: uint64(u.ID), Generation: u.Generation}
}

// WriteUpload stores an upload, in its row and in memory.
func (t *Transaction) WriteUpload(upload Upload) {
	t.ReplaceUploadRow(upload.ID, &pb.UploadRecord{
		Token:             upload.EncodeToken(),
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
		Ancestors:         upload.Ancestors,
		Run:               upload.Run,
		Shard:             upload.Shard,
	})
}

// SetInterrupted stores an upload, and records a change if its state differs.
func (t *Transaction) SetInterrupted(upload Upload, interrupted bool) {
	if upload.Interrupted != interrupted {
		t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: upload.Root})
	}
	upload.Interrupted = interrupted
	t.WriteUpload(upload)
}

// GetUpload returns an active or interrupted upload.
func (r *Reader) GetUpload(id core.UploadID) (Upload, bool, error) {
	return rowstore.Get(&r.Rows, encodeUploadKey(id), decodeUpload)
}

// RequireUpload returns the upload of a user's token. It fails with
// CodeAborted if the upload has ended or another client has resumed it.
func (r *Reader) RequireUpload(token *pb.UploadToken, user string) (Upload, error) {
	upload, found, err := r.GetUpload(core.UploadID(token.GetId()))
	switch {
	case err != nil:
	case r.PredatesEpoch(token) && (!found || upload.IsTree() || upload.IsResumable()): // commits, extents and restarts that its client saw acknowledged may be lost
		err = core.Reject(connect.CodeAborted, "%s since upload %d was opened", errorkind.CatalogRebuiltMessage, token.GetId())
	case !found:
		err = r.rejectEndedUpload(core.UploadID(token.GetId()))
	case upload.Owner != user:
		err = core.Reject(connect.CodePermissionDenied, "upload %d belongs to %s, not to %s", upload.ID, upload.Owner, user)
	case upload.Generation != token.GetGeneration():
		err = core.Reject(connect.CodeAborted, "another client has resumed the upload of %q", upload.Root)
	}
	return upload, err
}

// EncodeSupersededKey returns the key of the tombstone of a superseded upload.
func EncodeSupersededKey(id core.UploadID) core.Key {
	return core.NewKey(core.TableTombstone).WithString("u").WithUint64(uint64(id))
}

// rejectEndedUpload tells the client of a superseded upload that it may open another.
func (r *Reader) rejectEndedUpload(id core.UploadID) error {
	if !r.PredatesFormat(4) {
		if _, isSuperseded, err := r.GetTombstone(EncodeSupersededKey(id)); err != nil || isSuperseded {
			return cmp.Or(err, core.Reject(connect.CodeAborted, "%s: upload %d has ended", errorkind.UploadSupersededMessage, id))
		}
	}
	return core.Reject(connect.CodeAborted, "upload %d has ended: its directory was moved or removed, or it was aborted, closed or has expired", id)
}

func (r *Reader) decodePendingRow(_, value []byte) (replication.Content, error) {
	return r.RequireContent(core.DecodeContentID(value))
}

// ScanPending iterates over the pending contents of an upload in order of
// path, starting after the given path, which may be empty.
func (r *Reader) ScanPending(upload core.UploadID, after string) core.Scan[replication.Content] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(replication.EncodePendingKey(upload, "")).StartAfter(replication.EncodePendingKey(upload, after)), r.decodePendingRow)
}

// GetPendingContent returns the content that upload is saving at path.
func (r *Reader) GetPendingContent(upload core.UploadID, path string) (replication.Content, bool, error) {
	return rowstore.Get(&r.Rows, replication.EncodePendingKey(upload, path), r.decodePendingRow)
}

// NewEndedGenerationTest returns a function that reports whether a tag is a generation that has ended in this view.
func (r *Reader) NewEndedGenerationTest() func(tag uint64) bool {
	isOpen := map[uint64]bool{}
	for upload := range r.ScanUploads() {
		isOpen[upload.Generation] = true
	}
	revision := uint64(r.Revision())
	return func(tag uint64) bool { return tag != 0 && tag <= revision && !isOpen[tag] }
}

// GetReservedBytes returns the bytes that admission counts for the upload.
func (u Upload) GetReservedBytes() int64 {
	if u.Interrupted {
		return 0
	}
	return u.RemainingBytes
}

// HasSameAttempt is also true of two uploads without a run.
func (u Upload) HasSameAttempt(other Upload) bool {
	return u.Run.GetAttemptRevision() == other.Run.GetAttemptRevision()
}

// IsShardOf reports whether two shards with one destination divide the source in the same way.
func (u Upload) IsShardOf(other Upload) bool {
	return u.HasSameAttempt(other) && u.Shard.GetCount() == other.Shard.GetCount()
}

// WholeVersion selects the staging directory into which the sealed parts are merged. A lone part stages there directly.
const WholeVersion = -1

// EncodeRunScope returns the scope of the staging directories of a run.
func EncodeRunScope(runID uint64) []byte { return core.Key{'r'}.WithUint64(runID) }

// EncodeUploadScope returns the scope of the staging directories of an upload without a run.
func EncodeUploadScope(id core.UploadID) []byte { return core.Key{'u'}.WithUint64(uint64(id)) }

// GetStagingScope returns the scope under which the upload's staging directories are indexed.
func (u Upload) GetStagingScope() []byte {
	if u.Run != nil {
		return EncodeRunScope(u.Run.GetRunId())
	}
	return EncodeUploadScope(core.UploadID(u.GetStagingVersion()))
}

// GetStagingVersion names the staging directories of an upload without a run.
func (u Upload) GetStagingVersion() uint64 { return cmp.Or(u.Shard.GetStagingVersion(), uint64(u.ID)) }

// FormatStagingName returns the name of the staging directories of part, which may be WholeVersion.
func (u Upload) FormatStagingName(part int) string {
	return exnode.FormatStagingName(cmp.Or(u.Run.GetStagingVersion(), u.GetStagingVersion()), part)
}

// GetStagingName returns the name of the staging directories that the upload may write.
func (u Upload) GetStagingName() string {
	if u.HasParts() {
		return u.FormatStagingName(int(u.Run.GetPart()))
	}
	return u.FormatStagingName(WholeVersion)
}
