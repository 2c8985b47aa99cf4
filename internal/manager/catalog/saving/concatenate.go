package saving

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ConcatenateFiles moves the extents of the sources to a new content. The
// allocations stay listed throughout, so nothing is copied or freed.
func (t *Transaction) ConcatenateFiles(command *pb.ConcatenateCommand) (*pb.ConcatenateResponse, error) {
	request := command.GetRequest()
	path := string(request.GetDestination())
	if err := core.ValidatePath(path); err != nil {
		return nil, err
	}
	destination, err := t.prepareCommit(path, request.GetCommit())
	if err != nil {
		return nil, err
	}
	if request.GetCommit().GetAttributes().GetType() != pb.FileType_FILE_TYPE_FILE || len(request.GetSources()) == 0 {
		return nil, core.Reject(connect.CodeInvalidArgument, "%q must be a regular file with at least one source", path)
	}
	confirmed, err := t.DecodeConfirmation(command.GetConfirmation())
	if err != nil {
		return nil, err
	}
	replaced, err := t.getContentReplacedBySources(destination.Existing, request.GetCommit(), request.GetSources())
	if err != nil {
		return nil, err
	}
	if sources := request.GetSources(); len(sources) == 1 && string(sources[0].GetPath()) == path && !t.PredatesFormat(4) {
		return &pb.ConcatenateResponse{Version: uint64(t.Revision())}, t.updateSoleSource(command, confirmed)
	}
	content, commit := replication.Content{ID: t.AllocateContentID(), Path: path, Owner: t.Caller.GetName()}, request.GetCommit()
	for index, message := range request.GetSources() {
		sourceEntry, source, err := t.unlinkSource(message)
		if err != nil {
			return nil, err
		}
		commit = t.InheritOnlyCopy(commit, &sourceEntry)
		if first := source.GetFirstContentID(0); !t.PredatesFormat(5) {
			content.TailOrigin.Content = min(first, content.GetFirstContentID(0))
		}
		if index == 0 && request.GetKeepsMinReplicas() && source.Policy.MinReplicas < replaced.Policy.MinReplicas {
			return nil, core.Reject(connect.CodeAborted, "%q has k = %d, but its first source has k = %d", path, replaced.Policy.MinReplicas, source.Policy.MinReplicas)
		} else if index == 0 {
			source.Policy = source.Policy.WithoutRules()
			content.Policy = source.Policy
			content.Policy.Retention = 0 // that of a source only collects abandoned parts
			// The parts have too few replicas to inherit a higher k, but repair reaches that many.
			content.Policy = content.Policy.Inherit(replaced.Policy, true)
			content.Policy.TargetReplicas = max(content.Policy.TargetReplicas, source.Policy.TargetReplicas, replaced.Policy.TargetReplicas)
			content.Additions = replication.FitAdditions(replaced.Additions, content.Policy)
			t.inheritRevisions(&content, commit, replaced)
		}
		if source.Path == path {
			destination.Existing, destination.Unlinked = nil, destination.Existing
		}
		if err := t.appendExtents(&content, source, confirmed); err != nil {
			return nil, err
		}
	}
	if err := checkConcatenated(command, content); err != nil {
		return nil, err
	}
	if err = t.publishContent(&content, commit, destination, replication.Content{}); err == nil && !t.PredatesFormat(5) {
		err = t.ConfirmPath(pending.Upload{}, path)
	}
	if err := cmp.Or(err, t.PropagateChanges()); err != nil {
		return nil, err
	}
	return &pb.ConcatenateResponse{Version: uint64(t.Revision())}, t.AdmitChange(t.Space, t.Charges.Space.Live)
}

// updateSoleSource gives a file that is concatenated onto itself new attributes and no retention. Its content keeps its ID, so readers and subscribers see no new file.
func (t *Transaction) updateSoleSource(command *pb.ConcatenateCommand, confirmed *replication.Confirmation) error {
	entry, content, err := t.requireSource(command.GetRequest().GetSources()[0])
	if err != nil {
		return err
	}
	commit := t.InheritOnlyCopy(command.GetRequest().GetCommit(), &entry)
	health := confirmed.NewHealthCheck(content.Policy)
	for extent, err := range t.ScanExtents(content.ID, 0) {
		if err != nil {
			return err
		} else if err := checkSourceExtent(health, content, extent); err != nil {
			return err
		}
	}
	if err := checkConcatenated(command, content); err != nil {
		return err
	}
	content.Version = t.Revision()
	t.setRetention(&content, 0, content)
	t.WriteContent(&content)
	_, err = t.UpdateAttributes(entry, chooseAttributes(commit, &entry))
	if err := cmp.Or(err, t.PropagateChanges()); err != nil {
		return err
	}
	return t.AdmitChange(t.Space, t.Charges.Space.Live)
}

// checkConcatenated rejects a result that lacks the requested size, or enough manager sites.
func checkConcatenated(command *pb.ConcatenateCommand, content replication.Content) error {
	if err := replication.CheckManagerSites(command.GetConfirmation().GetManagerSites(), content.Policy); err != nil {
		return err
	} else if size := command.GetRequest().GetCommit().GetSize(); size != content.Size {
		return core.Reject(connect.CodeFailedPrecondition, "%q has size %d, but its sources hold %d bytes", content.Path, size, content.Size)
	}
	return nil
}

func checkSourceExtent(health *replication.HealthCheck, source replication.Content, extent replication.Extent) error {
	if health.AddExtent(extent); len(health.Deficient) > 0 {
		return core.Reject(connect.CodeResourceExhausted, "the extent of %q at offset %d is confirmed at fewer than %d sites", source.Path, extent.Offset, health.MinReplicas)
	}
	return nil
}

// unlinkSource deletes the entry and the content record of a source, but not its extents.
func (t *Transaction) unlinkSource(source *pb.ConcatenateRequest_Source) (namespace.Entry, replication.Content, error) {
	entry, content, err := t.requireSource(source)
	if err != nil {
		return namespace.Entry{}, replication.Content{}, err
	}
	t.RemoveRow(entry)
	t.DeleteContent(content)
	return entry, content, t.RecordRemoval(entry, "")
}

func (t *Transaction) requireSource(source *pb.ConcatenateRequest_Source) (namespace.Entry, replication.Content, error) {
	entry, err := t.Access.RequireEntry(string(source.GetPath()))
	if err != nil {
		return namespace.Entry{}, replication.Content{}, err
	}
	if !t.MayModify(entry.Owner) {
		return namespace.Entry{}, replication.Content{}, t.Access.Refuse(entry, "concatenate")
	}
	if !entry.IsFile() || entry.Content != exnode.ContentID(source.GetContentId()) {
		return namespace.Entry{}, replication.Content{}, core.Reject(connect.CodeAborted, "%q no longer has content %d", entry.Path, source.GetContentId())
	}
	content, err := t.RequireContent(entry.Content)
	if err != nil {
		return namespace.Entry{}, replication.Content{}, err
	}
	content.Path = entry.Path
	return entry, content, nil
}

// appendExtents moves the extents of source to the end of content.
func (t *Transaction) appendExtents(content *replication.Content, source replication.Content, confirmed *replication.Confirmation) error {
	if content.ExtentCount+source.ExtentCount > replication.MaxConcatenatedExtents {
		return core.Reject(connect.CodeInvalidArgument, "the sources of %q have more than %d extents", content.Path, replication.MaxConcatenatedExtents)
	}
	health := confirmed.NewHealthCheck(content.Policy)
	for extent, err := range t.ScanExtents(source.ID, 0) {
		if err != nil {
			return err
		}
		if err := checkSourceExtent(health, source, extent); err != nil {
			return err
		}
		t.DeleteExtent(extent)
		extent.ExtentID = core.ExtentID{Content: content.ID, Offset: content.Size}
		t.InsertExtent(content, extent)
		t.UpdateUnsettled(content, extent)
	}
	return nil
}

// getContentReplacedBySources applies WithdrawRefusedAdditions to the content that a concatenation replaces.
func (t *Transaction) getContentReplacedBySources(existing *namespace.Entry, commit *pb.FileCommit, sources []*pb.ConcatenateRequest_Source) (replication.Content, error) {
	replaced, err := t.getReplacedContent(existing)
	if err != nil || len(replaced.Additions) == 0 {
		return replaced, err
	}
	var size int64
	for _, source := range sources {
		content, _, err := t.GetContent(exnode.ContentID(source.GetContentId()))
		if err != nil {
			return replaced, err
		}
		size += content.Size
	}
	return t.WithdrawRefusedAdditions(existing, replaced, t.describeSuccessor(existing, commit, size))
}
