package catalog

import "strings"

// Up to format 4, a watch guessed which files form an output, and replayed its source's renames.
// This file has what the marks and the log entries of such a watch still need.

// confirmFormat4Guesses follows the upload of a tree that has saved or confirmed a file. It confirms the names
// that an earlier release has declared for the rest of that file, and for its unknown siblings.
func (t *transaction) confirmFormat4Guesses(upload Upload, directory Entry, name string) error {
	if t.predatesFormat(5) || !upload.isTree() || strings.Contains(name, "/") {
		return nil
	}
	record, err := t.getDirectory(directory.Directory)
	if err != nil || len(t.selectUnindexed(record.directMarks)) == 0 {
		return err
	} else if err := t.confirmName(upload, directory, undeclaredRest+name); err != nil {
		return err
	}
	return t.confirmName(upload, directory, getOpenName(name))
}
