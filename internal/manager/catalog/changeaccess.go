package catalog

import (
	"cmp"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxModeChanges bounds the clauses of one chmod.
const maxModeChanges = 64

// changeAccess is one batch of chmod or chown.
func (t *transaction) changeAccess(request *pb.ChangeAccessRequest) (*pb.ChangeAccessResponse, error) {
	root, err := t.access.RequireEntry(string(request.GetPath()))
	if err := cmp.Or(err, t.checkAccessChange(request)); err != nil {
		return nil, err
	}
	if !request.GetRecursive() {
		if root.Path == rootPath {
			return nil, reject(connect.CodeInvalidArgument, "the owner and mode of the root directory are fixed")
		}
		return &pb.ChangeAccessResponse{Entries: 1}, t.changeEntryAccess(root, request)
	}
	mayList := func(directory Entry) (bool, error) { return t.access.MayRead(directory), nil }
	response := &pb.ChangeAccessResponse{}
	for entry, err := range t.scanTree(root, Walk{Start: string(request.GetCursor()), Descend: mayList}) {
		if err != nil {
			return nil, err
		}
		if response.GetEntries()+response.GetRefusedEntries() == BatchLimit {
			response.NextCursor = []byte(entry.SortKey())
			return response, nil
		}
		switch err := t.changeEntryAccess(entry, request); {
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

// checkAccessChange rejects a request that the caller may not make for any entry.
func (t *transaction) checkAccessChange(request *pb.ChangeAccessRequest) error {
	if count := len(request.GetModeChanges()); count > maxModeChanges {
		return reject(connect.CodeInvalidArgument, "the mode has %d clauses, the limit is %d", count, maxModeChanges)
	}
	if owner := request.GetOwner(); owner != "" {
		if !t.access.IsOwner(owner) {
			return reject(connect.CodePermissionDenied, "%s may not give %q to %s: only an admin changes an owner", t.caller.GetName(), request.GetPath(), owner)
		}
		if _, err := t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin)); err != nil {
			return err
		}
	}
	group := request.GetGroup()
	if group == "" || t.access.isMember(group) {
		return nil
	}
	if err := t.checkGroupExists(group); err != nil || t.access.isAdmin {
		return err
	}
	return cmp.Or(t.access.groupsErr, reject(connect.CodePermissionDenied,
		"%s may not give %q to the group %q without being a member", t.caller.GetName(), request.GetPath(), group))
}

// changeEntryAccess writes nothing if it fails with CodePermissionDenied.
func (t *transaction) changeEntryAccess(entry Entry, request *pb.ChangeAccessRequest) error {
	if err := t.access.Check(RightOwn, entry); err != nil {
		return err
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
		updated.modePendingFrom, updated.modeSentBy = 0, 0
	}
	if updated.hasProvisionalGroup = false; updated.getProtection() == entry.getProtection() {
		if updated.modeSentBy != entry.modeSentBy || entry.hasProvisionalGroup {
			t.setEntryRow(updated) // readers see no change
		}
		return nil
	}
	if err := t.access.checkNotShared(entry, "change the owner, group or mode of"); err != nil {
		return err
	}
	if entry.IsFile() {
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content.Owner, content.Version = updated.Owner, t.revision
		t.writeContent(&content)
	}
	err := t.writeChangedChildTombstone(entry)
	if entry.IsDirectory() { // it is reserved anew, with its new protection, when it leaves
		err = cmp.Or(err, t.deleteReservation(entry.Path))
	}
	updated.AccessChangeTimeUnixNanos = max(entry.AccessChangeTimeUnixNanos, t.proposeTime) // a command before format 4 has no proposeTime
	t.updateEntry(entry, updated)
	return err
}

func applyModeChanges(mode uint32, isDirectory bool, changes []*pb.ModeChange) uint32 {
	for _, change := range changes {
		setBits := change.GetSetBits()
		if isDirectory || mode&0o111 != 0 {
			setBits |= change.GetSearchBits()
		}
		mode = (mode&^change.GetClearBits() | setBits) & modeMask
	}
	return mode
}
