package catalog

import (
	"cmp"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An upload's rename takes a whole tree from its paths, and the next version of each entry may arrive by another rename, or
// by a commit much later. What chmod or chown has set waits for it in an access tombstone, which is keyed by owner and path.

// A tree with more entries, or more that need a tombstone, is succeeded by a private one.
const maxSuccessionEntries, maxAccessTombstones = 1 << 18, 1 << 15

func (t *transaction) encodeAccessTombstoneKey(path string) key {
	return newKey(tableTombstone).withString("a" + t.caller.GetName() + "\x00").withString(path)
}

// writeAccessTombstones takes a tree that a rename has taken from root.Path.
func (t *transaction) writeAccessTombstones(root Entry) error {
	var kept []Entry
	entryCount := 0
	for entry, err := range t.scanTree(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if err != nil {
			return err
		} else if entryCount++; entryCount > maxSuccessionEntries || len(kept) == maxAccessTombstones {
			root.modeSentBy = 0
			kept = []Entry{root.withMode(root.Attributes.GetMode() &^ 0o077)}
			break
		}
		hasMode := entry.IsFile() || entry.IsDirectory() && entry.modePendingFrom == 0
		if hasMode && entry.Owner == t.caller.GetName() && (!entry.HasSourceMode() || entry.Group != root.above.Group) {
			kept = append(kept, entry)
		}
	}
	for _, entry := range kept {
		t.hasAccessTombstones = new(true)
		t.setTombstone(t.encodeAccessTombstoneKey(entry.Path), &pb.TombstoneRecord{Entry: t.encodeEntry(entry)})
	}
	return nil
}

// mayHaveAccessTombstone reports whether the caller has any at the root of the command's upload. Most commands thus need no lookup for each file.
func (t *transaction) mayHaveAccessTombstone() bool {
	if t.hasAccessTombstones == nil {
		_, found, err := rowstore.GetFirst(&t.rows, rowstore.WithPrefix(t.encodeAccessTombstoneKey(t.saving.upload.Root)), rowstore.DecodeMessage[pb.TombstoneRecord])
		t.hasAccessTombstones = new(found || err != nil)
	}
	return *t.hasAccessTombstones
}

// takeAccessTombstone deletes the caller's tombstone of path and returns its entry, or nil if there is none.
func (t *transaction) takeAccessTombstone(path string) (*Entry, error) {
	if !t.mayHaveAccessTombstone() {
		return nil, nil
	}
	record, found, err := t.takeTombstone(t.encodeAccessTombstoneKey(path))
	if !found {
		return nil, err
	}
	return new(newEntry(record.GetEntry())), err
}

// applyAccessTombstones takes the path to which a rename has moved a tree.
func (s *fileSaver) applyAccessTombstones(rootPath string) error {
	pathOffset := len(s.encodeAccessTombstoneKey("")) - 1
	paths, _, err := Collect(rowstore.ScanRange(&s.rows, rowstore.WithPrefix(s.encodeAccessTombstoneKey(exnode.DirectoryPrefix(rootPath))),
		func(suffix, _ []byte) (string, error) { return string(suffix[pathOffset:]), nil }), -1)
	for _, path := range append(paths, rootPath) {
		err = cmp.Or(err, s.applyAccessTombstone(path))
	}
	return err
}

func (s *fileSaver) applyAccessTombstone(path string) error {
	successor, found, err := s.GetEntry(path)
	if !found || successor.Owner != s.caller.GetName() || successor.modePendingFrom != 0 { // see findRecreatedDirectory for that
		return err
	}
	former, err := s.takeAccessTombstone(path)
	if former == nil {
		return err
	}
	if !s.predatesFormat(4) {
		if err := cmp.Or(s.propagateChanges(), s.access.checkNotShared(successor, "change the mode of")); err != nil {
			return ignoreRefusal(err)
		}
	}
	s.updateEntry(successor, s.inheritAccess(*former, successor))
	return err
}
