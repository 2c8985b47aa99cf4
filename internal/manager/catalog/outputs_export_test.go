package catalog

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// SetMaxStepEntries applies until the test ends. The test must not be parallel.
func SetMaxStepEntries(t testing.TB, count int) {
	previous := core.MaxStepEntries
	core.MaxStepEntries = count
	t.Cleanup(func() { core.MaxStepEntries = previous })
}

// CountCommandRows returns the rows that a command would read and write. It applies nothing.
func (s *Store) CountCommandRows(command *pb.Command) (int, error) {
	t := s.beginTransaction(s.state.Revision()+1, command.GetCaller())
	defer t.Close()
	_, err := t.ExecuteWithinBudget(core.MaxCommandRows, func() (*pb.CommandResult, error) {
		result, err := t.executeCommand(command)
		if err == nil {
			err = t.FlushTrees()
		}
		return result, err
	})
	return t.Budget.RowCount, err
}

// CheckOutputs compares the indexes of staging directories and runs, and the flags of directories, with the entries.
func (r *reader) CheckOutputs() error {
	directories, indexed := map[core.DirectoryID]bool{core.RootDirectory: true}, map[string]bool{}
	for _, top := range []core.DirectoryID{core.RootDirectory, core.TrashDirectory, core.PurgedDirectory} {
		for entry, err := range r.NewAccess(nil).ScanTree(namespace.NewRootEntry(top), "") {
			if err == nil {
				err = r.checkOutputFlags(entry)
			}
			if err != nil {
				return err
			}
			if directories[entry.Directory] = true; entry.IsStagingDirectory() {
				indexed[string(namespace.EncodeStagingKey(entry))] = top == core.RootDirectory
			}
		}
	}
	return cmp.Or(r.checkRunRows(directories), r.checkStagingIndex(indexed))
}

func (r *reader) checkOutputFlags(entry namespace.Entry) error {
	for above := entry.Above; above.Above != nil && entry.MayBecomeOnlyCopy(); above = above.Above {
		if directory, err := r.GetDirectory(above.Directory); err != nil || directory.HasNoOnlyCopy {
			return fmt.Errorf("%q is not known to hold the only copy %q: %w", above.Path, entry.Path, err)
		}
	}
	directory, err := r.GetDirectory(entry.Directory)
	if entry.IsDirectory() && (err != nil || directory.IsPublishedOutput != entry.Output.GetIsPublished()) {
		return fmt.Errorf("the entry and the record of %q disagree on whether it is published: %w", entry.Path, err)
	}
	return nil
}

func (r *reader) checkRunRows(directories map[core.DirectoryID]bool) error {
	for suffix, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableRun)), rowstore.DecodeKeySuffix) {
		if err != nil || !directories[core.DirectoryID(core.DecodeInt64([]byte(suffix)))] {
			return fmt.Errorf("run %q has no directory: %w", suffix, err)
		}
	}
	return nil
}

// checkStagingIndex takes the key of each staging directory, and whether a path leads to it.
func (r *reader) checkStagingIndex(expected map[string]bool) error {
	for suffix, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableStaging)), rowstore.DecodeKeySuffix) {
		rowKey := string(core.NewKey(core.TableStaging).WithString(suffix))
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
