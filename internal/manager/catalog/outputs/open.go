package outputs

import (
	"bytes"
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// OpenUpload executes the command that begins or resumes an upload, and joins it to its run and shards.
func (t *Transaction) OpenUpload(command *pb.OpenUploadCommand) (*pb.OpenUploadResponse, error) {
	request := command.GetRequest()
	policy, err := t.Settings().ResolvePolicy(request.GetPolicy())
	if err := cmp.Or(err, core.ValidatePath(string(request.GetRoot())), validateRunRequest(request)); err != nil {
		return nil, err
	}
	if length := max(len(request.GetSource()), len(request.GetWriterSite())); length > core.MaxSourceLength {
		return nil, core.Reject(connect.CodeInvalidArgument, "source or writer_site has %d bytes, the limit is %d", length, core.MaxSourceLength)
	}
	if length := len(request.GetSelection()); length > pending.MaxSelectionLength {
		return nil, core.Reject(connect.CodeInvalidArgument, "selection has %d bytes, the limit is %d", length, pending.MaxSelectionLength)
	}
	if request.GetRequiresNewRoot() {
		if err := t.checkNewRoot(string(request.GetRoot())); err != nil {
			return nil, err
		}
	}
	upload := pending.Upload{
		ID: core.UploadID(t.Revision()), Generation: uint64(t.Revision()), Owner: t.Caller.GetName(), Root: string(request.GetRoot()),
		Source: request.GetSource(), Policy: policy, RemainingBytes: request.GetRemainingBytes(), LastHeartbeat: t.Time(),
		WriterSite: exnode.Site(request.GetWriterSite()), Kind: request.GetKind(), IsSelection: request.GetIsSelection(), OpenedAt: t.Time(),
		SendsDeclarations: request.GetSendsDeclarations(), Selection: request.GetSelection(),
	}
	if t.IsFormat1Command {
		upload.OpenedAt = 0 // as on the managers that applied the command before they were upgraded
	}
	previous, resumed, err := t.findResumableUpload(upload, request.GetRun())
	if resumed {
		upload.ID, upload.OpenedAt, upload.Ancestors, upload.Progress = previous.ID, previous.OpenedAt, previous.Ancestors, previous.Progress
		t.EnqueueOrphans(previous.Generation)
		err = t.DeleteRegistrations(previous.Generation)
	} else if err == nil && (upload.IsFile() || upload.IsUnmarkedFile() && !t.PredatesFormat(5)) {
		err = t.abandonEarlierStreams(upload)
	}
	if request.GetUnclaimedBytes() > 0 {
		upload.Progress = &pb.UploadProgress{UnclaimedBytes: request.GetUnclaimedBytes()}
	}
	err = cmp.Or(err, t.RecordTakenAncestors(&upload), t.joinShards(&upload, previous, request.GetShard()))
	if err := cmp.Or(err, t.startUpload(upload), t.AdmitUpload(upload, upload.RemainingBytes), replication.CheckManagerSites(command.GetManagerSites(), policy)); err != nil {
		return nil, err
	}
	if request.GetRun() != nil {
		if err := t.joinRun(&upload, request.GetRun()); err != nil {
			return nil, err
		}
	}
	t.WriteUpload(upload)
	t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: upload.Root})
	response := &pb.OpenUploadResponse{
		Token: upload.EncodeToken(), Resumed: resumed, Policy: pbconv.EncodePolicy(policy),
		Settings: t.Settings().Encode(), HeartbeatIntervalNanos: int64(pending.HeartbeatInterval),
	}
	if upload.IsTree() && !t.PredatesFormat(5) {
		response.StagingName = []byte(upload.GetStagingName())
		response.Run, err = t.getOpeningRunStatus(upload)
	}
	return response, err
}

func (t *Transaction) checkNewRoot(root string) error {
	destination, err := t.FindTarget(root)
	if destination.Existing != nil && err == nil {
		return core.Reject(connect.CodeAlreadyExists, "%q exists, but the upload requires a new root", root)
	}
	return err
}

func (t *Transaction) findResumableUpload(upload pending.Upload, run *pb.RunRequest) (pending.Upload, bool, error) {
	if !upload.IsResumable() {
		return pending.Upload{}, false, nil
	}
	for other := range t.ScanUploadsWithin(upload.Root) {
		if other.Owner != upload.Owner || other.Root != upload.Root || !bytes.Equal(other.Source, upload.Source) {
			continue
		} else if isResumed, err := t.mayResume(run, other); isResumed || err != nil {
			return other, isResumed, err
		}
	}
	return pending.Upload{}, false, nil
}

// abandonEarlierStreams returns the space of the earlier attempts that upload replaces: that of an interrupted
// one at once, and that of an active one if its client, which may have just been killed, stays silent.
func (t *Transaction) abandonEarlierStreams(upload pending.Upload) error {
	for other := range t.ScanUploadsWithin(upload.Root) {
		isReplaced := upload.IsFile() && other.IsStream() || upload.IsUnmarkedFile() && other.IsUnmarkedFile()
		if !isReplaced || other.Owner != upload.Owner || other.Root != upload.Root {
			continue
		}
		if other.IsRepeated = true; !other.Interrupted {
			t.WriteUpload(other)
		} else if err := t.AbortUpload(other); err != nil {
			return err
		}
	}
	return nil
}

// startUpload fails an upload that may not save its root, before it has sent any
// bytes. It marks the directory of a single file, if that exists and the file has bytes to send.
func (t *Transaction) startUpload(upload pending.Upload) error {
	if !upload.IsFile() && !upload.IsTree() {
		return nil
	}
	destination, err := t.FindTarget(upload.Root)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return nil // the commit reports it
	}
	if err != nil || !upload.IsFile() || upload.RemainingBytes == 0 {
		return err
	}
	if existing := destination.Existing; existing != nil && existing.IsFile() {
		if err := t.Access.CheckWrite(*existing); err != nil {
			return err
		}
	}
	if parentPath, _ := core.SplitPath(upload.Root); destination.Ancestor.Path != parentPath {
		return nil
	}
	return t.MarkUnfinished(upload, destination.Ancestor)
}
