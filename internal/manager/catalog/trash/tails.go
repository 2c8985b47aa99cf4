package trash

import (
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tail is the end of a growing file that a commit has replaced by the same bytes in fewer extents. A backup of the catalog
// may list only the former allocations, so the tail stays in the trash for as long as the latest backup does.

const tailMarker = ".~from-"

// InheritTailOrigin is called for a content that takes over the extents of replaced up to prefixLength.
func (t *Transaction) InheritTailOrigin(content *replication.Content, replaced replication.Content, prefixLength int64) {
	switch {
	case t.PredatesFormat(5):
	case prefixLength < replaced.Size:
		content.TailOrigin = replication.TailOrigin{Offset: prefixLength, Content: content.ID}
	default:
		content.TailOrigin = replication.TailOrigin{Offset: replaced.TailOrigin.Offset, Content: replaced.GetFirstContentID(replaced.TailOrigin.Offset)}
	}
}

func formatTailSuffix(offset int64) string { return fmt.Sprintf("%s%d~", tailMarker, offset) }

// getTailPrefix returns what the paths of all tails of the file at path begin with.
func (r *Reader) getTailPrefix(path string) string {
	if r.PredatesFormat(5) {
		return path + tailMarker
	}
	longestSuffix := formatTailSuffix(1 << 62)
	return strings.TrimSuffix(fingerprint.AppendWholeCharacterSuffix(path, longestSuffix), longestSuffix) + tailMarker
}

// isTailOf reports whether the item is a tail of the file at path. One from before format 5 has only its name to show that.
func (i Item) isTailOf(path string) bool {
	if i.recordsProvenance {
		return i.tailOf == path
	}
	offset, err := strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(i.Entry.Path, path+tailMarker), "~"), 10, 64)
	return err == nil && i.Overwritten && i.Entry.Path == path+formatTailSuffix(offset)
}

// MoveTailToTrash keeps tail as the overwritten file NAME.~from-OFFSET~.
func (t *Transaction) MoveTailToTrash(tail []replication.Extent, entry namespace.Entry, replaced replication.Content) error {
	content := replication.Content{
		ID: t.AllocateContentID(), Owner: replaced.Owner, Policy: replaced.Policy,
		Additions: replaced.Additions, ExpiresAt: replaced.ExpiresAt,
	}
	t.MoveExtents(tail, &content)
	if content.ExpiresAt != 0 {
		t.SetRow(replication.EncodeExpiryKey(content), nil)
	}
	entry.Content, entry.Size, entry.Attributes = content.ID, content.Size, proto.CloneOf(entry.Attributes)
	entry.Attributes.SourceFingerprint, entry.Attributes.Metadata = nil, nil
	t.InsertRow(entry)
	t.LinkContent(&content, entry)
	offset := tail[0].Offset
	if t.PredatesFormat(5) {
		entry.Path = fingerprint.AppendNameSuffix(entry.Path, formatTailSuffix(offset))
		return t.MoveToTrash(entry, true)
	}
	record := &pb.TrashRecord{Overwritten: true, TailOf: []byte(entry.Path), FirstContentId: uint64(replaced.GetFirstContentID(offset))}
	entry.Path = strings.TrimSuffix(t.getTailPrefix(entry.Path), tailMarker) + formatTailSuffix(offset)
	return t.addTrashItem(entry, record)
}

// RecordBackup executes the command that says which contents the latest backup lists.
func (t *Transaction) RecordBackup(request *pb.RecordBackupRequest) error {
	previous, _, err := rowstore.Get(&t.Rows, core.NewKey(core.TableBackup), core.DecodeInt64Value)
	latest := max(uint64(previous), min(request.GetLastContentId(), uint64(t.LastContent)))
	t.SetRow(core.NewKey(core.TableBackup), core.AppendInt64(nil, int64(latest)))
	return err
}

// isListedByBackup reports whether item is a tail whose extents the latest backup may list as part of their file.
func (r *Reader) isListedByBackup(item Item) (bool, error) {
	if item.tailOf == "" {
		return false, nil
	}
	lastContent, _, err := rowstore.Get(&r.Rows, core.NewKey(core.TableBackup), core.DecodeInt64Value)
	return item.firstContent <= exnode.ContentID(lastContent) && exnode.ContentID(lastContent) < item.Entry.Content, err
}

// renewTail gives an expired tail another retention of the trash, as its newest item.
func (t *Transaction) renewTail(item Item) error {
	t.ForgetTrashItem(item)
	return t.addTrashItem(item.Entry, &pb.TrashRecord{
		Overwritten: true, RemovedBy: item.RemovedBy, TailOf: []byte(item.tailOf), FirstContentId: uint64(item.firstContent),
	})
}
