package pending

import (
	"bytes"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An upload that was opened before format 5 keeps its missing names keyed by mark, so no conversion is needed. Finding the marks
// that miss a saved name then takes a lookup in each. In a directory with many marks, a SaveFiles command instead joins each
// mark once with all the names that it may save there. That changes no effect.

func (id MarkID) encodeFormat4Key(name string) core.Key {
	return core.NewKey(core.TableFormat4Missing).WithUint64(uint64(id.Upload)).WithUint64(uint64(id.Directory)).WithString(name)
}

func (r *Reader) scanFormat4Names(id MarkID, namePrefix, firstName string) core.Scan[[]byte] {
	prefixLength := len(id.encodeFormat4Key(""))
	keys := rowstore.WithPrefix(id.encodeFormat4Key(namePrefix)).StartAt(id.encodeFormat4Key(firstName))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) ([]byte, error) { return bytes.Clone(suffix[prefixLength-1:]), nil })
}

// markIndexes holds the results of those joins for one command.
type markIndexes struct {
	updates     []*pb.FileUpdate
	namesByPath map[string][]string // what updates may confirm in each directory; computed on first use
	byDirectory map[core.DirectoryID]*markIndex
}

// markIndex selects the marks of one directory that a name may concern.
type markIndex struct {
	names         []string // sorted; those that were joined
	uploadsByName map[string][]core.UploadID
	// changedUploads have gained their mark or a missing name since the join.
	changedUploads []core.UploadID
}

// ExpectUpdates takes the updates of a SaveFiles command, before it executes them.
func (t *Transaction) ExpectUpdates(updates []*pb.FileUpdate) { t.markIndexes.updates = updates }

func (m *markIndexes) listNames(directoryPath string) []string {
	if m.namesByPath == nil {
		m.namesByPath = map[string][]string{}
		for _, update := range m.updates {
			path := string(update.GetPath())
			for _, name := range update.GetDeclaration().GetConfirmedNames() {
				m.namesByPath[path] = append(m.namesByPath[path], string(name))
			}
			if path != core.RootPath && core.ValidatePath(path) == nil {
				parentPath, name := core.SplitPath(path)
				m.namesByPath[parentPath] = append(m.namesByPath[parentPath], name, name+"/")
			}
		}
	}
	names := m.namesByPath[directoryPath]
	delete(m.namesByPath, directoryPath) // so that renames cannot make the command sort them repeatedly
	slices.Sort(names)
	return slices.Compact(names)
}

// RecordChange keeps the indexes current. It follows the creation of a mark, and each addition to its missing names.
func (m *markIndexes) recordChange(id MarkID) {
	if index := m.byDirectory[id.Directory]; index != nil {
		if position, found := slices.BinarySearch(index.changedUploads, id.Upload); !found {
			index.changedUploads = slices.Insert(index.changedUploads, position, id.Upload)
		}
	}
}

// selectFormat4Uploads takes all unindexed uploads that have marked parent, in order.
// It omits some of those for which name is neither a missing name nor the file name.
func (t *Transaction) selectFormat4Uploads(parent MarkedDirectory, name string, unindexed []core.UploadID) ([]core.UploadID, error) {
	if len(unindexed) < minIndexedMarks {
		return unindexed, nil
	}
	index, err := t.getMarkIndex(parent, unindexed)
	if err != nil {
		return nil, err
	} else if _, isJoined := slices.BinarySearch(index.names, name); !isJoined {
		return unindexed, nil
	}
	uploads := slices.DeleteFunc(slices.Concat(index.uploadsByName[name], index.changedUploads), func(upload core.UploadID) bool {
		_, isMarked := slices.BinarySearch(unindexed, upload)
		return !isMarked
	})
	slices.Sort(uploads)
	return slices.Compact(uploads), nil
}

func (t *Transaction) getMarkIndex(directory MarkedDirectory, unindexed []core.UploadID) (*markIndex, error) {
	if index := t.markIndexes.byDirectory[directory.ID]; index != nil {
		return index, nil
	}
	index := &markIndex{names: t.markIndexes.listNames(directory.Path), uploadsByName: map[string][]core.UploadID{}}
	t.markIndexes.byDirectory[directory.ID] = index
	return index, t.visitMarksOf(unindexed, directory.ID, func(id MarkID, record *pb.MarkRecord) (err error) {
		var names []string
		if record.GetMissingCount() > 0 {
			names, err = t.selectMissingNames(id, index.names)
		}
		for _, name := range append(names, string(record.GetFileName())) {
			index.uploadsByName[name] = append(index.uploadsByName[name], id.Upload)
		}
		return err
	})
}

// selectMissingNames returns those of sortedNames that a mark misses. Each seek skips all the names before the mark's next one.
func (r *Reader) selectMissingNames(id MarkID, sortedNames []string) (missingNames []string, err error) {
	prefix := id.encodeFormat4Key("")
	for len(sortedNames) > 0 {
		keys := rowstore.WithPrefix(prefix).StartAt(id.encodeFormat4Key(sortedNames[0]))
		suffix, found, err := rowstore.GetFirst(&r.Rows, keys, rowstore.DecodeKeySuffix)
		if !found {
			return missingNames, err
		}
		position, isMissing := slices.BinarySearch(sortedNames, suffix[len(prefix)-1:])
		if isMissing {
			missingNames = append(missingNames, sortedNames[position])
			position++
		}
		sortedNames = sortedNames[position:]
	}
	return missingNames, nil
}

// deleteMissingRange deletes all missing names of an unindexed mark in constant memory.
func (t *Transaction) deleteMissingRange(id MarkID, record *pb.MarkRecord) error {
	keys, unmetered := rowstore.WithPrefix(id.encodeFormat4Key("")), rowstore.Reader{Source: t.Batch}
	err := unmetered.VisitRows(keys, func(rowKey, _ []byte) bool {
		t.countMissingName(record, len(rowKey)-len(keys.Start), -1)
		return true
	})
	t.DeleteRange(keys)
	return err
}
