package trees

import (
	"cmp"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxModeChanges bounds the clauses of one chmod.
const maxModeChanges = 64

// ChangeAccess is one batch of chmod or chown.
func (t *Transaction) ChangeAccess(request *pb.ChangeAccessRequest) (*pb.ChangeAccessResponse, error) {
	root, err := t.Access.RequireEntry(string(request.GetPath()))
	if err := cmp.Or(err, t.checkAccessChange(request)); err != nil {
		return nil, err
	}
	stagedRoots, err := t.listStagedVersions(root) // a walk passes those of its descendants that are staged below root
	if err != nil {
		return nil, err
	}
	changeAccess := func(entry namespace.Entry) error {
		updated, err := t.changeEntryAccess(entry, request)
		if err != nil {
			return err
		}
		return t.changeStagedAccess(stagedRoots, strings.TrimPrefix(entry.Path[len(root.Path):], "/"), updated, request)
	}
	if !request.GetRecursive() {
		if root.Path == core.RootPath {
			return nil, core.Reject(connect.CodeInvalidArgument, "the owner and mode of the root directory are fixed")
		}
		return &pb.ChangeAccessResponse{Entries: 1}, changeAccess(root)
	}
	response, start := &pb.ChangeAccessResponse{}, string(request.GetCursor())
	if root.IsDirectory() && !strings.HasPrefix(start, root.SortKey()) && !t.PredatesFormat(6) { // first, since a publication moves them into root
		if response.NextCursor, err = t.changeAddedEntries(root, stagedRoots, request); err != nil || response.NextCursor != nil {
			return response, err
		}
		start = ""
	}
	for entry, err := range t.ScanTree(root, namespace.Walk{Start: start, Descend: t.mayListDirectory}) {
		if err != nil {
			return nil, err
		}
		if response.GetEntries()+response.GetRefusedEntries() == int64(max(1, core.BatchLimit/(1+len(stagedRoots)))) {
			response.NextCursor = []byte(entry.SortKey())
			return response, nil
		}
		switch err := changeAccess(entry); {
		case err == nil:
			response.Entries++
		case connect.CodeOf(err) != connect.CodePermissionDenied:
			return nil, err
		default:
			response.RefusedEntries++
			if response.GetFirstRefusedPath() == nil {
				response.FirstRefusedPath = []byte(entry.Path)
			}
		}
	}
	return response, nil
}

func (t *Transaction) mayListDirectory(directory namespace.Entry) (bool, error) {
	return t.Access.MayRead(directory), nil
}

// checkAccessChange rejects a request that the caller may not make for any entry.
func (t *Transaction) checkAccessChange(request *pb.ChangeAccessRequest) error {
	if count := len(request.GetModeChanges()); count > maxModeChanges {
		return core.Reject(connect.CodeInvalidArgument, "the mode has %d clauses, the limit is %d", count, maxModeChanges)
	}
	if owner := request.GetOwner(); owner != "" {
		if !t.Access.IsOwner(owner) {
			return core.Reject(connect.CodePermissionDenied, "%s may not give %q to %s: only an admin changes an owner", t.Caller.GetName(), request.GetPath(), owner)
		}
		if _, err := t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin)); err != nil {
			return err
		}
	}
	group := request.GetGroup()
	if group == "" || t.Access.IsMember(group) {
		return nil
	}
	if err := t.CheckGroupExists(group); err != nil || t.Access.IsAdmin {
		return err
	}
	return cmp.Or(t.Access.GroupsErr, core.Reject(connect.CodePermissionDenied,
		"%s may not give %q to the group %q without being a member", t.Caller.GetName(), request.GetPath(), group))
}

// changeEntryAccess returns the changed entry. It writes nothing if it fails with CodePermissionDenied.
func (t *Transaction) changeEntryAccess(entry namespace.Entry, request *pb.ChangeAccessRequest) (namespace.Entry, error) {
	if err := t.Access.Check(namespace.RightOwn, entry); err != nil {
		return entry, err
	}
	updated := entry
	updated.Owner, updated.Attributes = cmp.Or(request.GetOwner(), entry.Owner), proto.CloneOf(entry.Attributes)
	if request.Group != nil {
		updated.Group = request.GetGroup()
	}
	if entry.IsFile() || entry.IsDirectory() {
		updated.Attributes.Mode = applyModeChanges(entry.Attributes.GetMode(), entry.IsDirectory(), request.GetModeChanges())
	}
	if len(request.GetModeChanges()) > 0 {
		updated.ModePendingFrom, updated.ModeSentBy = 0, 0
	}
	if updated.HasProvisionalGroup = false; updated.GetProtection() == entry.GetProtection() {
		if updated.ModeSentBy != entry.ModeSentBy || entry.HasProvisionalGroup {
			t.SetEntryRow(updated) // readers see no change
		}
		return updated, nil
	}
	if err := t.Access.CheckNotShared(entry, "change the owner, group or mode of"); err != nil {
		return entry, err
	}
	return updated, t.writeAccessChange(entry, updated)
}

// writeAccessChange replaces entry by updated, which has another protection.
func (t *Transaction) writeAccessChange(entry, updated namespace.Entry) error {
	if entry.IsFile() {
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content.Owner, content.Version = updated.Owner, t.Revision()
		t.WriteContent(&content)
	}
	err := t.WriteChangedChildTombstone(entry)
	if entry.IsDirectory() { // it is reserved anew, with its new protection, when it leaves
		err = cmp.Or(err, t.DeleteReservation(entry.Path))
	}
	updated.AccessChangeTimeUnixNanos = max(entry.AccessChangeTimeUnixNanos, t.ProposeTime) // a command before format 4 has no proposeTime
	t.UpdateEntry(entry, updated)
	return err
}

func applyModeChanges(mode uint32, isDirectory bool, changes []*pb.ModeChange) uint32 {
	for _, change := range changes {
		setBits := change.GetSetBits()
		if isDirectory || mode&0o111 != 0 {
			setBits |= change.GetSearchBits()
		}
		mode = (mode&^change.GetClearBits() | setBits) & namespace.ModeMask
	}
	return mode
}

// SetChecksums believes only a caller who could have replaced the file's bytes anyway.
func (t *Transaction) SetChecksums(request *pb.SetChecksumsRequest) (*pb.SetChecksumsResponse, error) {
	if count := len(request.GetItems()); count > core.BatchLimit {
		return nil, core.Reject(connect.CodeInvalidArgument, "the request has %d items, the limit is %d", count, core.BatchLimit)
	}
	response := &pb.SetChecksumsResponse{}
	for _, item := range request.GetItems() {
		if err := replication.ValidateChecksums(item.GetChecksums()); err != nil {
			return nil, err
		}
		content, err := t.RequireContent(exnode.ContentID(item.GetContentId()))
		var entry namespace.Entry
		if err == nil && !content.IsPending() {
			entry, err = t.Access.RequireEntryOf(content)
		}
		if errors.Is(err, rowstore.ErrStorage) {
			return nil, err
		}
		if !entry.IsFile() || !t.Access.MayWrite(entry) {
			continue
		}
		stored := content.Checksums
		content.Checksums = mergeChecksums(stored, item.GetChecksums())
		content.Checksums.IsMd5Late = stored.GetIsMd5Late() || len(stored.GetMd5()) == 0 && !t.PredatesFormat(6)
		t.WriteContent(&content)
		response.StoredItems++
	}
	return response, nil
}

func mergeChecksums(stored, added *pb.Checksums) *pb.Checksums {
	return &pb.Checksums{
		Md5:    []byte(cmp.Or(string(added.GetMd5()), string(stored.GetMd5()))),
		Sha256: []byte(cmp.Or(string(added.GetSha256()), string(stored.GetSha256()))),
	}
}
