package catalog

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// An entry that must give up its name, but not go to the trash, is kept beside it as .NAME.~LABEL~.
// Programs that read all files of a directory, such as pyarrow, skip names with a leading dot.

// findKeptTarget returns the unused target .NAME.~LABEL~ beside path. If that is in use, LABEL becomes LABEL-2, LABEL-3 and so on.
// A NAME that is too long for the result is shortened.
func (t *transaction) findKeptTarget(path, label string) (target, error) {
	directory, name := splitPath(path)
	return t.findUnusedTarget(func(index uint64) string {
		suffix := fmt.Sprintf(".~%s~", label)
		if index > 0 {
			suffix = fmt.Sprintf(".~%s-%d~", label, index+1)
		}
		return fingerprint.AppendWholeCharacterSuffix(joinPath(directory, "."+name), suffix)
	})
}

// findVersionTarget returns the unused target .NAME.~VERSION~ for entry, or its spelling in an earlier format.
func (t *transaction) findVersionTarget(entry Entry) (target, error) {
	stem, appendSuffix := entry.Path, fingerprint.AppendWholeCharacterSuffix
	if t.predatesFormat(5) {
		appendSuffix = fingerprint.AppendNameSuffix
	}
	if !t.predatesFormat(5) || !t.predatesFormat(4) && slices.Contains([]string{".parquet", ".parq", ".pq"}, filepath.Ext(stem)) {
		nameIndex := strings.LastIndexByte(stem, '/') + 1
		stem = stem[:nameIndex] + "." + stem[nameIndex:]
	}
	return t.findUnusedTarget(func(index uint64) string {
		return appendSuffix(stem, ".~"+strconv.FormatUint(uint64(entry.Revision)+index, 10)+"~")
	})
}

// findUnusedTarget tries formatPath with each index from zero on. The command's work limit bounds the search.
func (t *transaction) findUnusedTarget(formatPath func(index uint64) string) (target, error) {
	for index := uint64(0); ; index++ {
		path := formatPath(index)
		found, err := t.findTarget(path)
		if err := cmp.Or(ValidatePath(path), err); err != nil || found.existing == nil {
			return found, err
		}
	}
}

// moveToNumberedName keeps a file or a tree as .NAME.~VERSION~. It writes nothing if it is rejected.
func (t *transaction) moveToNumberedName(entry Entry) error {
	numbered, err := t.findVersionTarget(entry)
	if err := cmp.Or(err, t.access.Check(RightUnlink, entry)); err != nil {
		return err
	} else if err := t.checkPathLengths(entry, numbered.path); err != nil {
		return err
	}
	return cmp.Or(t.recordRemoval(entry, numbered.path), t.attachEntry(entry, numbered))
}
