package catalog

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A tail is the end of a growing file that a commit has replaced by the same bytes in fewer extents. A backup of the catalog
// may list only the former allocations, so the tail stays in the trash for as long as the latest backup does.

const tailMarker = ".~from-"

// tailOrigin says that no content with an ID below content had an extent of the file from offset on.
// Content IDs rise with time, so they order a backup with the life of an extent.
type tailOrigin struct {
	offset  int64
	content exnode.ContentID
}

// getFirstContentID returns a lower bound of the IDs of the contents that have had one of c's extents from offset on.
func (c Content) getFirstContentID(offset int64) exnode.ContentID {
	if offset < c.tailOrigin.offset {
		return 1
	}
	return cmp.Or(c.tailOrigin.content, c.ID)
}

// inheritTailOrigin is called for a content that takes over the extents of replaced up to prefixLength.
func (t *transaction) inheritTailOrigin(content *Content, replaced Content, prefixLength int64) {
	switch {
	case t.predatesFormat(5):
	case prefixLength < replaced.Size:
		content.tailOrigin = tailOrigin{prefixLength, content.ID}
	default:
		content.tailOrigin = tailOrigin{replaced.tailOrigin.offset, replaced.getFirstContentID(replaced.tailOrigin.offset)}
	}
}

func formatTailSuffix(offset int64) string { return fmt.Sprintf("%s%d~", tailMarker, offset) }

// getTailPrefix returns what the paths of all tails of the file at path begin with.
func (s *state) getTailPrefix(path string) string {
	if s.predatesFormat(5) {
		return path + tailMarker
	}
	longestSuffix := formatTailSuffix(1 << 62)
	return strings.TrimSuffix(fingerprint.AppendWholeCharacterSuffix(path, longestSuffix), longestSuffix) + tailMarker
}

// isTailOf reports whether the item is a tail of the file at path. One from before format 5 has only its name to show that.
func (i TrashItem) isTailOf(path string) bool {
	if i.recordsProvenance {
		return i.tailOf == path
	}
	offset, err := strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(i.Entry.Path, path+tailMarker), "~"), 10, 64)
	return err == nil && i.Overwritten && i.Entry.Path == path+formatTailSuffix(offset)
}

// moveTailToTrash keeps tail as the overwritten file NAME.~from-OFFSET~.
func (t *transaction) moveTailToTrash(tail []Extent, entry Entry, replaced Content) error {
	content := Content{
		ID: t.allocateContentID(), Owner: replaced.Owner, Policy: replaced.Policy,
		Additions: replaced.Additions, ExpiresAt: replaced.ExpiresAt,
	}
	t.moveExtents(tail, &content)
	if content.ExpiresAt != 0 {
		t.setRow(encodeExpiryKey(content), nil)
	}
	entry.Content, entry.Size, entry.Attributes = content.ID, content.Size, proto.CloneOf(entry.Attributes)
	entry.Attributes.SourceFingerprint, entry.Attributes.Metadata = nil, nil
	t.insertRow(entry)
	t.linkContent(&content, entry)
	offset := tail[0].Offset
	if t.predatesFormat(5) {
		entry.Path = fingerprint.AppendNameSuffix(entry.Path, formatTailSuffix(offset))
		return t.moveToTrash(entry, true)
	}
	record := &pb.TrashRecord{Overwritten: true, TailOf: []byte(entry.Path), FirstContentId: uint64(replaced.getFirstContentID(offset))}
	entry.Path = strings.TrimSuffix(t.getTailPrefix(entry.Path), tailMarker) + formatTailSuffix(offset)
	return t.addTrashItem(entry, record)
}

// OpenBackup returns a snapshot, and the last_content_id with which to record it once it is stored.
func (s *Store) OpenBackup() (consensus.Snapshot, exnode.ContentID) {
	view := s.OpenView()
	return snapshot{store: s, view: view}, view.lastContent
}

func (t *transaction) recordBackup(request *pb.RecordBackupRequest) error {
	previous, _, err := rowstore.Get(&t.rows, newKey(tableBackup), decodeInt64Value)
	latest := max(uint64(previous), min(request.GetLastContentId(), uint64(t.lastContent)))
	t.setRow(newKey(tableBackup), appendInt64(nil, int64(latest)))
	return err
}

// isListedByBackup reports whether item is a tail whose extents the latest backup may list as part of their file.
func (r *reader) isListedByBackup(item TrashItem) (bool, error) {
	if item.tailOf == "" {
		return false, nil
	}
	lastContent, _, err := rowstore.Get(&r.rows, newKey(tableBackup), decodeInt64Value)
	return item.firstContent <= exnode.ContentID(lastContent) && exnode.ContentID(lastContent) < item.Entry.Content, err
}

// renewTail gives an expired tail another retention of the trash, as its newest item.
func (t *transaction) renewTail(item TrashItem) error {
	t.forgetTrashItem(item)
	return t.addTrashItem(item.Entry, &pb.TrashRecord{
		Overwritten: true, RemovedBy: item.RemovedBy, TailOf: []byte(item.tailOf), FirstContentId: uint64(item.firstContent),
	})
}
