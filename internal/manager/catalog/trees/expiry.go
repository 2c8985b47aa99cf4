package trees

import (
	"cmp"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A file whose retention has ended moves to the trash, and so do the directories of its request that have no file left.
// A published output moves as a whole, once the retention of its last file has ended.

const (
	// NeverExpires is later than every expiry.
	NeverExpires core.Time = math.MaxInt64
	// minExpiryDelay bounds how often the expiry of a file that must stay with its output is postponed.
	minExpiryDelay = time.Minute
	// maxEmptiedEntries bounds the directories and symlinks that follow the last file of their tree.
	maxEmptiedEntries = 1024
)

// ScanExpired iterates over the saved contents whose retention has ended.
func (r *Reader) ScanExpired() core.Scan[exnode.ContentID] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableExpiry)).EndBefore(replication.EncodeExpiryKey(replication.Content{ExpiresAt: r.Time() + 1}))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (exnode.ContentID, error) { return core.DecodeContentID(suffix[8:]), nil })
}

// FindExpiryUnit returns the file of a saved content, and the published output that it lies in, or else that file. Both are zero if no path leads to it.
func (r *Reader) FindExpiryUnit(access *namespace.Access, content replication.Content) (file, unit namespace.Entry, _ error) {
	path, isLive, err := r.GetContentPath(content)
	if !isLive {
		return file, unit, err
	}
	file, _, err = access.GetEntry(path)
	if unit = file; err == nil && file.GetOutputPath() != "" {
		unit, _, err = access.GetEntry(file.GetOutputPath())
	}
	return file, unit, err
}

// ExpireFiles executes the command that moves files and outputs whose retention has ended to the trash.
func (t *Transaction) ExpireFiles(command *pb.ExpireFilesCommand) error {
	for _, id := range command.GetContents() {
		content, _, err := t.GetContent(exnode.ContentID(id))
		switch {
		case err != nil || content.ExpiresAt == 0 || content.ExpiresAt > t.Time():
		case t.PredatesFormat(5):
			err = t.DeleteExpiredFile(content)
		case t.IsBatchFull():
			return nil
		default:
			err = t.expireContent(content, command.GetOutputs())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireContent leaves a content to a later command if its output has changed since outputs were planned.
func (t *Transaction) expireContent(content replication.Content, outputs []*pb.ExpireFilesCommand_Output) error {
	file, unit, err := t.FindExpiryUnit(t.Access, content)
	if err != nil {
		return err
	} else if t.DropVoidExpiry(file, &content); content.ExpiresAt == 0 {
		return nil
	}
	var postponedTo core.Time
	if t.IsStagedPath(unit.Path) || !t.PredatesFormat(6) && (t.Access.IsUnconfirmed(file.Owner) || t.Access.IsUnconfirmed(unit.Owner)) {
		postponedTo = NeverExpires
	} else if unit.IsDirectory() {
		version, err := t.GetTreeVersion(unit)
		index := slices.IndexFunc(outputs, func(output *pb.ExpireFilesCommand_Output) bool { return string(output.GetPath()) == unit.Path })
		if err != nil || index < 0 || core.Revision(outputs[index].GetVersion()) != version {
			return err
		} else if lastExpiry := core.Time(outputs[index].GetLastExpiryTime()); lastExpiry > t.Time() {
			postponedTo = lastExpiry
		}
	}
	if postponedTo == NeverExpires { // it may be published, its other files get a retention, or its owner repeat what a backup lacks
		postponedTo = t.Time().Add(max(content.Policy.Retention, minExpiryDelay))
	}
	expired := content
	t.SetExpiryTime(&content, postponedTo)
	if t.WriteContent(&content); postponedTo != 0 || unit.Path == "" {
		return nil
	}
	t.Expired = append(t.Expired, unit)
	if err := cmp.Or(t.Access.GroupsErr, t.trashExpiredEntry(unit)); err != nil || t.PredatesFormat(6) {
		return err
	}
	return t.trashEmptiedTree(unit, expired)
}

func (t *Transaction) trashExpiredEntry(entry namespace.Entry) error {
	fileMarks, err := t.EncodeFileMarks(entry)
	if err := cmp.Or(err, t.AbortUploadsWithMarksIn(entry), t.RecordRemoval(entry, "")); err != nil {
		return err
	}
	t.WriteTombstone(entry, "")
	return t.MoveToTrash(entry, false, fileMarks...)
}

// newPermanenceTest returns whether a directory or symlink must outlast unit, which expires with content.
func newPermanenceTest(unit namespace.Entry, content replication.Content) func(namespace.Entry) bool {
	root := unit.Above // nil if no task has set the retention, or unit has been moved elsewhere
	for root != nil && root.Directory != content.RetentionRoot {
		root = root.Above
	}
	return func(entry namespace.Entry) bool {
		if root != nil && entry.LinkRevision == root.LinkRevision { // a move of the whole tree adds nothing to it
			entry.LinkRevision = entry.RelativeLinkRevision
		}
		isCovered := root != nil && exnode.IsWithin(entry.Path, root.Path) && entry.LinkRevision <= content.Revisions.Retention
		return !isCovered && (!entry.HasRetention || entry.RestoreRevision != 0)
	}
}

// trashEmptiedTree follows the expiry of unit, for the retention of content. It removes the outermost tree that has
// neither a file nor a permanent entry left, entry by entry, so that one restore of the tree brings back its files too.
func (t *Transaction) trashEmptiedTree(unit namespace.Entry, content replication.Content) error {
	isPermanent := newPermanenceTest(unit, content)
	var ancestors []namespace.Entry
	for ancestor := unit.Above; ancestor != nil && !isPermanent(*ancestor); ancestor = ancestor.Above {
		ancestors = append(ancestors, *ancestor)
	}
	var emptied namespace.Entry
	for _, ancestor := range ancestors {
		if err := t.PropagateChanges(); err != nil {
			return err
		}
		tree, err := t.GetTree(ancestor)
		if err != nil {
			return err
		} else if tree.Files > 0 || tree.CountEntries() > maxEmptiedEntries || ancestor.Path == core.RootPath || tree.Directory.Summary.HasOtherOwner(ancestor.Owner) {
			break
		} else if err := t.checkFinished(ancestor); connect.CodeOf(err) == connect.CodeFailedPrecondition {
			break
		} else if err != nil {
			return err
		}
		emptied = ancestor
	}
	if emptied.Path == "" {
		return nil
	}
	entries, _, err := core.Collect(t.ScanTree(emptied, namespace.Walk{}), -1)
	for _, ancestor := range slices.Backward(ancestors) {
		entries = slices.DeleteFunc(entries, func(entry namespace.Entry) bool { return !exnode.IsWithin(entry.Path, ancestor.Path) })
		if !slices.ContainsFunc(entries, isPermanent) {
			for _, entry := range slices.Backward(entries) {
				err = cmp.Or(err, t.trashExpiredEntry(entry))
			}
			break
		}
	}
	return err
}
