package catalog

import (
	"strings"
)

// treeBatch is the part of a tree that one command moves or removes.
type treeBatch struct {
	entries    []Entry
	more       bool
	nextCursor []byte
}

// selectTreeBatch returns the last entries of a tree before cursor, in reverse
// order, so that a directory follows its descendants and none is orphaned. The
// cursor only saves each batch from scanning the tombstones of earlier ones.
func (t *transaction) selectTreeBatch(root Entry, cursor string) (treeBatch, error) {
	keys := getTreeRange(root).inReverse()
	if cursor != "" {
		keys = keys.endBefore(encodeEntryKey(cursor))
	}
	entries, more, err := Collect(scanRows(&t.reader, keys, decodeEntry), BatchLimit)
	if err != nil {
		return treeBatch{}, err
	}
	// The cursor's ancestors come innermost first, so each check continues where the last one ended.
	uncheckedKey := encodeEntryKey(cursor)
	for index, entry := range entries {
		if err := t.checkOwner(entry); err != nil {
			return treeBatch{}, err
		}
		if entry.IsDirectory() && strings.HasPrefix(cursor, entry.SortKey()) {
			// An entry may have been created behind the cursor. If so, start over.
			unchecked := getTreeRange(entry).startAt(uncheckedKey)
			if _, found, err := getFirstRow(&t.reader, unchecked, decodeEntry); found || err != nil {
				return treeBatch{entries: entries[:index], more: true}, err
			}
			uncheckedKey = unchecked.end
		}
	}
	batch := treeBatch{entries: entries, more: more}
	if more {
		batch.nextCursor = []byte(entries[len(entries)-1].SortKey())
	}
	return batch, nil
}
