package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxConcatenatedExtents bounds the work of one command. At 64 MiB each, it is 8 TiB.
const maxConcatenatedExtents = 1 << 17

// concatenateFiles moves the extents of the sources to a new content. The
// allocations stay listed throughout, so nothing is copied or freed.
func (t *transaction) concatenateFiles(command *pb.ConcatenateCommand) (*pb.ConcatenateResponse, error) {
	request := command.GetRequest()
	path := string(request.GetDestination())
	if err := ValidatePath(path); err != nil {
		return nil, err
	}
	destination, err := t.prepareCommit(path, request.GetCommit())
	if err != nil {
		return nil, err
	}
	if request.GetCommit().GetAttributes().GetType() != pb.FileType_FILE_TYPE_FILE || len(request.GetSources()) == 0 {
		return nil, reject(connect.CodeInvalidArgument, "%q must be a regular file with at least one source", path)
	}
	confirmed, err := t.decodeConfirmation(command.GetConfirmation())
	if err != nil {
		return nil, err
	}
	replaced, err := t.getContentReplacedBySources(destination.existing, request.GetSources())
	if err != nil {
		return nil, err
	}
	if sources := request.GetSources(); len(sources) == 1 && string(sources[0].GetPath()) == path && !t.predatesFormat(4) {
		return &pb.ConcatenateResponse{Version: uint64(t.revision)}, t.updateSoleSource(command, confirmed)
	}
	content, commit := Content{ID: t.allocateContentID(), Path: path, Owner: t.caller.GetName()}, request.GetCommit()
	for index, message := range request.GetSources() {
		sourceEntry, source, err := t.unlinkSource(message)
		if err != nil {
			return nil, err
		}
		commit = t.inheritOnlyCopy(commit, &sourceEntry)
		if first := source.getFirstContentID(0); !t.predatesFormat(5) {
			content.tailOrigin.content = min(first, content.getFirstContentID(0))
		}
		if index == 0 && request.GetKeepsMinReplicas() && source.Policy.MinReplicas < replaced.Policy.MinReplicas {
			return nil, reject(connect.CodeAborted, "%q has k = %d, but its first source has k = %d", path, replaced.Policy.MinReplicas, source.Policy.MinReplicas)
		} else if index == 0 {
			source.Policy = source.Policy.WithoutRules()
			content.Policy = source.Policy
			content.Policy.Retention = 0 // that of a source only collects abandoned parts
			// The parts have too few replicas to inherit a higher k, but repair reaches that many.
			content.Policy = content.Policy.Inherit(replaced.Policy, true)
			content.Policy.TargetReplicas = max(content.Policy.TargetReplicas, source.Policy.TargetReplicas, replaced.Policy.TargetReplicas)
			content.Additions = fitAdditions(replaced.Additions, content.Policy)
		}
		if source.Path == path {
			destination.existing, destination.unlinked = nil, destination.existing
		}
		if err := t.appendExtents(&content, source, confirmed); err != nil {
			return nil, err
		}
	}
	if err := checkConcatenated(command, content); err != nil {
		return nil, err
	}
	if err = t.publishContent(&content, commit, destination, Content{}); err == nil && !t.predatesFormat(5) {
		err = t.confirmPath(Upload{}, path)
	}
	if err := cmp.Or(err, t.propagateChanges()); err != nil {
		return nil, err
	}
	return &pb.ConcatenateResponse{Version: uint64(t.revision)}, t.admitChange(t.space, t.charges.space.live)
}

// updateSoleSource gives a file that is concatenated onto itself new attributes and no retention. Its content keeps its ID, so readers and subscribers see no new file.
func (t *transaction) updateSoleSource(command *pb.ConcatenateCommand, confirmed *confirmation) error {
	entry, content, err := t.requireSource(command.GetRequest().GetSources()[0])
	if err != nil {
		return err
	}
	commit := t.inheritOnlyCopy(command.GetRequest().GetCommit(), &entry)
	health := confirmed.newHealthCheck(content.Policy)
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
	content.Version = t.revision
	t.setRetention(&content, 0, content)
	t.writeContent(&content)
	_, err = t.updateAttributes(entry, chooseAttributes(commit, &entry))
	if err := cmp.Or(err, t.propagateChanges()); err != nil {
		return err
	}
	return t.admitChange(t.space, t.charges.space.live)
}

// checkConcatenated rejects a result that lacks the requested size, or enough manager sites.
func checkConcatenated(command *pb.ConcatenateCommand, content Content) error {
	if err := checkManagerSites(command.GetConfirmation().GetManagerSites(), content.Policy); err != nil {
		return err
	} else if size := command.GetRequest().GetCommit().GetSize(); size != content.Size {
		return reject(connect.CodeFailedPrecondition, "%q has size %d, but its sources hold %d bytes", content.Path, size, content.Size)
	}
	return nil
}

func checkSourceExtent(health *healthCheck, source Content, extent Extent) error {
	if health.addExtent(extent); len(health.deficient) > 0 {
		return reject(connect.CodeResourceExhausted, "the extent of %q at offset %d is confirmed at fewer than %d sites", source.Path, extent.Offset, health.minReplicas)
	}
	return nil
}

// unlinkSource deletes the entry and the content record of a source, but not its extents.
func (t *transaction) unlinkSource(source *pb.ConcatenateRequest_Source) (Entry, Content, error) {
	entry, content, err := t.requireSource(source)
	if err != nil {
		return Entry{}, Content{}, err
	}
	t.removeRow(entry)
	t.deleteContent(content)
	return entry, content, t.recordRemoval(entry, "")
}

func (t *transaction) requireSource(source *pb.ConcatenateRequest_Source) (Entry, Content, error) {
	entry, err := t.access.RequireEntry(string(source.GetPath()))
	if err != nil {
		return Entry{}, Content{}, err
	}
	if !t.mayModify(entry.Owner) {
		return Entry{}, Content{}, t.access.refuse(entry, "concatenate")
	}
	if !entry.IsFile() || entry.Content != exnode.ContentID(source.GetContentId()) {
		return Entry{}, Content{}, reject(connect.CodeAborted, "%q no longer has content %d", entry.Path, source.GetContentId())
	}
	content, err := t.RequireContent(entry.Content)
	if err != nil {
		return Entry{}, Content{}, err
	}
	content.Path = entry.Path
	return entry, content, nil
}

// appendExtents moves the extents of source to the end of content.
func (t *transaction) appendExtents(content *Content, source Content, confirmed *confirmation) error {
	if content.ExtentCount+source.ExtentCount > maxConcatenatedExtents {
		return reject(connect.CodeInvalidArgument, "the sources of %q have more than %d extents", content.Path, maxConcatenatedExtents)
	}
	health := confirmed.newHealthCheck(content.Policy)
	for extent, err := range t.ScanExtents(source.ID, 0) {
		if err != nil {
			return err
		}
		if err := checkSourceExtent(health, source, extent); err != nil {
			return err
		}
		t.deleteExtent(extent)
		extent.ExtentID = ExtentID{Content: content.ID, Offset: content.Size}
		t.insertExtent(content, extent)
		t.updateUnsettled(content, extent)
	}
	return nil
}
