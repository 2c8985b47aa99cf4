package catalog

import (
	"path"

	"github.com/suvela/depotfs/exnode"
)

// A tree is listed in pages, each from its own snapshot, so a file that is
// moved between two pages can be missed. Each directory therefore records the
// last move that a walk of it must know of.

func encodeLastMoveKey(directory string) key { return newKey(tableLastMove).withString(directory) }

// GetLastMove returns the last revision that moved a descendant of directory, moved a batch of a
// directory to this path, or created it, possibly in place of one that was moved away. It may be zero.
func (r *reader) GetLastMove(directory string) (Revision, error) {
	revision, _, err := getRow(r, encodeLastMoveKey(directory), decodeInt64Value)
	return Revision(revision), err
}

func (t *transaction) setLastMove(directory string) {
	t.setRow(encodeLastMoveKey(directory), appendInt64(nil, int64(t.revision)))
}

// recordMove must precede the move, which deletes the records of the directories that it takes along.
// The ancestors of destination only gain entries, as they do from an upload, so they record nothing.
func (t *transaction) recordMove(entries []Entry, source, destination string) {
	isRecorded := map[string]bool{}
	for _, entry := range entries {
		for directory := path.Dir(entry.Path); !isRecorded[directory]; directory = path.Dir(directory) {
			isRecorded[directory] = true
			t.setLastMove(directory)
			if exnode.IsWithin(directory, source) {
				t.setLastMove(destination + directory[len(source):])
			}
		}
	}
}

// linkEntry adds a name to the namespace.
func (t *transaction) linkEntry(entry Entry) {
	t.writeEntry(entry)
	if entry.IsDirectory() {
		t.setLastMove(entry.Path)
	}
}

// unlinkEntry removes a name from the namespace, and leaves its content alone.
func (t *transaction) unlinkEntry(entry Entry) {
	t.deleteRow(encodeEntryKey(entry.SortKey()))
	if entry.IsDirectory() {
		t.deleteRow(encodeLastMoveKey(entry.Path))
	}
}
