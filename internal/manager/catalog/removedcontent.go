package catalog

import (
	"bytes"

	"github.com/suvela/depotfs/exnode"
)

// RequireRemovedContent returns a content in the trash to a caller who opened it before its removal, so that its reads can follow
// the replicas as they move. The proof of that is the digest of the extent at extentOffset, which only a reader gets, together with
// its read keys. The caller must also still be allowed to read the file at its former path, because a digest can be guessed from
// known bytes. Every refusal is that of a purged content.
func (a *Access) RequireRemovedContent(id exnode.ContentID, extentOffset int64, digest []byte) (Content, error) {
	content, err := a.reader.RequireContent(id)
	if err != nil {
		return Content{}, err
	}
	extent, found, err := a.reader.GetExtent(ExtentID{Content: id, Offset: extentOffset})
	isPermitted := false
	if found && bytes.Equal(extent.Digest[:], digest) {
		isPermitted, err = a.mayReadInTrash(content)
	}
	if err == nil && !isPermitted {
		err = newRemovedContentError(id)
	}
	return content, err
}

func (a *Access) mayReadInTrash(content Content) (bool, error) {
	item, found, err := a.reader.findTrashItemOf(content)
	if !found {
		return false, err
	}
	if isExcluded, err := a.isExcludedByNewAncestor(item.Entry); err != nil || isExcluded {
		return false, err
	}
	entry, err := a.withCurrentAncestors(item.Entry, true)
	return err == nil && a.MayRead(entry), err
}
