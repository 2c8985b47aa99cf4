package catalog

import (
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// policyBatchSize bounds the files and extents that one command reads.
const policyBatchSize = 4096

// File is a saved regular file.
type File struct {
	Content
	EntryRevision Revision // of the last write to the file's entry, such as a put or a move
}

// ScanFiles iterates in path order over the regular files at or below root, starting at firstPath.
func (r *reader) ScanFiles(root Entry, firstPath string) Scan[File] {
	return func(yield func(File, error) bool) {
		contents := rowCursor[Content]{source: r.source, decode: decodeContent}
		defer contents.close()
		for entry, err := range scanRows(r, getTreeRange(root).startAt(encodeEntryKey(firstPath)), decodeEntry) {
			if err == nil && !entry.IsFile() {
				continue
			}
			file := File{EntryRevision: entry.Revision}
			if err == nil {
				var found bool
				if file.Content, found, err = contents.getRow(newKey(tableContent).withContent(entry.Content)); err == nil && !found {
					err = reject(connect.CodeNotFound, "content %d of %q does not exist", entry.Content, entry.Path)
				}
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
	}
}

// PlanPolicyChange returns the result of a command, and the contents that it
// would change, with their new policies. It writes nothing.
func (r *reader) PlanPolicyChange(command *pb.ChangePolicyCommand) (*pb.ChangePolicyResponse, []Content, error) {
	request := command.GetRequest()
	root, err := r.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, nil, err
	}
	response := &pb.ChangePolicyResponse{AddedBytes: request.GetAddedBytes(), Revision: uint64(r.revision)}
	var changed []Content
	var rowCount int64
	for file, err := range r.ScanFiles(root, string(request.GetCursor().GetPath())) {
		if err != nil {
			return nil, nil, err
		}
		if rowCount >= policyBatchSize {
			response.NextCursor = &pb.ExtentCursor{Path: []byte(file.Path)}
			break
		}
		policy, err := r.derivePolicy(file.Content, command)
		if err != nil {
			return nil, nil, err
		}
		rowCount += 1 + file.ExtentCount
		response.Files++
		response.Bytes += file.Size
		response.AddedBytes += file.Size * int64(max(policy.TargetReplicas-file.Policy.TargetReplicas, 0))
		if !isSamePlacement(policy, file.Policy) {
			file.Policy = policy
			changed = append(changed, file.Content)
		}
	}
	return response, changed, nil
}

func isSamePlacement(a, b exnode.Policy) bool {
	return a.TargetReplicas == b.TargetReplicas && slices.Equal(a.PinnedSites, b.PinnedSites) && slices.Equal(a.ExcludedSites, b.ExcludedSites)
}

func (r *reader) derivePolicy(content Content, command *pb.ChangePolicyCommand) (_ exnode.Policy, err error) {
	message := command.GetRequest().GetChange()
	if message != nil && message.IfVersion != nil {
		if err := r.checkVersionCondition(content.Path, content.PolicyVersion, exnode.Version(message.GetIfVersion())); err != nil {
			return exnode.Policy{}, err
		}
	}
	var usedSites, completeSites []exnode.Site
	if len(message.GetSites()) > 0 {
		if usedSites, completeSites, err = r.sampleSites(content.ID); err != nil {
			return exnode.Policy{}, err
		}
	}
	change, onlineSites := DecodePolicyChange(message), pbconv.ConvertStrings[exnode.Site](command.GetOnlineSites())
	if change.IsTrim {
		return change.trimPolicy(content.Policy, usedSites, onlineSites)
	}
	return change.augmentPolicy(content.Policy, completeSites, onlineSites)
}

// sampleSites returns the sites that hold any, and all, of a content's first extents.
func (r *reader) sampleSites(content exnode.ContentID) (usedSites, completeSites []exnode.Site, err error) {
	extents, _, err := Collect(r.ScanExtents(content, 0), policyBatchSize)
	replicaCounts := map[exnode.Site]int{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			depot, _ := r.depots.Get(replica.Depot)
			if replicaCounts[depot.Site]++; replicaCounts[depot.Site] == 1 {
				usedSites = append(usedSites, depot.Site)
			}
			if replicaCounts[depot.Site] == len(extents) {
				completeSites = append(completeSites, depot.Site)
			}
		}
	}
	return usedSites, completeSites, err
}

func (t *transaction) changePolicy(command *pb.ChangePolicyCommand) (*pb.CommandResult, error) {
	response, changed, err := t.PlanPolicyChange(command)
	if err != nil {
		return nil, err
	}
	for _, content := range changed {
		content.Version, content.PolicyVersion = t.revision, t.revision
		t.writeContent(&content)
	}
	return &pb.CommandResult{Value: &pb.CommandResult_ChangePolicy{ChangePolicy: response}}, t.reassessChanged(changed)
}
