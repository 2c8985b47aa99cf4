package catalog

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// SetMaxStepEntries applies until the test ends. The test must not be parallel.
func SetMaxStepEntries(t testing.TB, count int) {
	previous := maxStepEntries
	maxStepEntries = count
	t.Cleanup(func() { maxStepEntries = previous })
}

// CountCommandRows returns the rows that a command would read and write. It applies nothing.
func (s *Store) CountCommandRows(command *pb.Command) (int, error) {
	t := s.beginTransaction(s.state.revision+1, command.GetCaller())
	defer t.close()
	_, err := t.executeWithinBudget(maxCommandRows, func() (*pb.CommandResult, error) {
		result, err := t.executeCommand(command)
		if err == nil {
			err = t.flushTrees()
		}
		return result, err
	})
	return t.budget.rowCount, err
}

// CheckOutputs compares the indexes of staging directories and runs, and the flags of directories, with the entries.
func (r *reader) CheckOutputs() error {
	directories, indexed := map[DirectoryID]bool{rootDirectory: true}, map[string]bool{}
	for _, top := range []DirectoryID{rootDirectory, trashDirectory, purgedDirectory} {
		for entry, err := range r.NewAccess(nil).ScanTree(newRootEntry(top), "") {
			if err == nil {
				err = r.checkOutputFlags(entry)
			}
			if err != nil {
				return err
			}
			if directories[entry.Directory] = true; entry.IsStagingDirectory() {
				indexed[string(encodeStagingKey(entry))] = top == rootDirectory
			}
		}
	}
	return cmp.Or(r.checkRunRows(directories), r.checkStagingIndex(indexed))
}

func (r *reader) checkOutputFlags(entry Entry) error {
	for above := entry.above; above.above != nil && entry.mayBecomeOnlyCopy(); above = above.above {
		if directory, err := r.getDirectory(above.Directory); err != nil || directory.hasNoOnlyCopy {
			return fmt.Errorf("%q is not known to hold the only copy %q: %w", above.Path, entry.Path, err)
		}
	}
	directory, err := r.getDirectory(entry.Directory)
	if entry.IsDirectory() && (err != nil || directory.isPublishedOutput != entry.output.GetIsPublished()) {
		return fmt.Errorf("the entry and the record of %q disagree on whether it is published: %w", entry.Path, err)
	}
	return nil
}

func (r *reader) checkRunRows(directories map[DirectoryID]bool) error {
	for suffix, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableRun)), rowstore.DecodeKeySuffix) {
		if err != nil || !directories[DirectoryID(decodeInt64([]byte(suffix)))] {
			return fmt.Errorf("run %q has no directory: %w", suffix, err)
		}
	}
	return nil
}

// checkStagingIndex takes the key of each staging directory, and whether a path leads to it.
func (r *reader) checkStagingIndex(expected map[string]bool) error {
	for suffix, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableStaging)), rowstore.DecodeKeySuffix) {
		rowKey := string(newKey(tableStaging).withString(suffix))
		if _, exists := expected[rowKey]; err != nil || !exists {
			return fmt.Errorf("index row %q has no staging directory: %w", suffix, err)
		}
		delete(expected, rowKey)
	}
	for rowKey, isLive := range expected {
		if isLive {
			return fmt.Errorf("staging directory %q is not indexed", rowKey)
		}
	}
	return nil
}
