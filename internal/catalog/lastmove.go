package catalog

import "path"

// A tree is listed in pages, each from its own snapshot, so a file that is
// moved between two pages can be missed. Each directory therefore records the
// last move from anywhere below it, by which a reader can tell.

func encodeLastMoveKey(directory string) key { return newKey(tableLastMove).withString(directory) }

// GetLastMove returns the revision that last moved a descendant of directory, or zero.
func (r *reader) GetLastMove(directory string) (Revision, error) {
	revision, _, err := getRow(r, encodeLastMoveKey(directory), decodeInt64Value)
	return Revision(revision), err
}

// recordMove must precede the move, which deletes the records of the directories that it takes along.
func (t *transaction) recordMove(entries []Entry) {
	isRecorded := map[string]bool{}
	for _, entry := range entries {
		for directory := path.Dir(entry.Path); !isRecorded[directory]; directory = path.Dir(directory) {
			isRecorded[directory] = true
			t.setRow(encodeLastMoveKey(directory), appendInt64(nil, int64(t.revision)))
		}
	}
}

// unlinkEntry removes a name from the namespace, and leaves its content alone.
func (t *transaction) unlinkEntry(entry Entry) {
	t.deleteRow(encodeEntryKey(entry.SortKey()))
	if entry.IsDirectory() {
		t.deleteRow(encodeLastMoveKey(entry.Path))
	}
}
