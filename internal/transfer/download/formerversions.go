package download

import (
	"context"
	"fmt"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// outputCopy is the published directory that the listing of a plain download has reached.
type outputCopy struct {
	output exnode.File
	// isSettled means that no former version can be left in the copy: it is new, or separateFormerVersion has cleared it.
	isSettled bool
}

// separateFormerVersion must precede the download of each entry, in the order of the listing. Before the first change to an existing copy
// of a published output, it moves aside what that version lacks. It refuses to do so in the root, which may hold anything.
func (t *treeDownload) separateFormerVersion(ctx context.Context, file exnode.File) error {
	if file.OutputPath == "" || t.options.OnDryRun != nil {
		return nil
	}
	current := &t.outputCopy
	if current.output.Path == "" || !exnode.IsWithin(file.Path, current.output.Path) {
		exists, isEqual := t.tree.CompareState(t.getLocalName(file.Path), file)
		*current = outputCopy{output: file, isSettled: file.Type != exnode.TypeDirectory || !exists || !isEqual}
	}
	if current.isSettled || !t.isSelected(file) {
		return nil
	}
	name := t.getLocalName(current.output.Path)
	if exists, isEqual := t.tree.CompareState(t.getLocalName(file.Path), file); isEqual || !exists && name == destination.RootName {
		return nil
	}
	current.isSettled = true
	extras, err := t.listExtraEntries(ctx, current.output.Path)
	switch {
	case err != nil || len(extras) == 0:
		return err
	case name == destination.RootName:
		return connect.NewError(connect.CodeAborted, fmt.Errorf(
			"%s has another version of %q, and entries that the published output %q lacks, such as %q; "+
				"move those away, or use a new directory",
			t.directory, t.getLocalName(file.Path), t.remoteRoot, extras[0]))
	}
	numberedName, err := t.tree.MoveExtraEntries(name, extras, current.output.Tree.Version)
	if err == nil {
		t.results.reportNotice(fmt.Sprintf("The entries of %q that the published output lacks are now in %q", name, numberedName))
	}
	return err
}

// listExtraEntries returns the selected local entries in the copy of an output that the output lacks, or has with another type.
func (t *treeDownload) listExtraEntries(ctx context.Context, outputPath string) ([]string, error) {
	isDirectoryByName, hiddenNames := map[string]bool{}, map[string]bool{}
	for node, err := range t.catalog.listTree(ctx, outputPath, listing.Options{}, false) {
		if err != nil {
			return nil, err
		}
		if isDirectoryByName[t.getLocalName(node.Path)] = node.Type == exnode.TypeDirectory; node.Unreadable {
			hiddenNames[t.getLocalName(node.Path)] = true
		}
	}
	return t.tree.ListExtraEntries(t.getLocalName(outputPath), func(name string, isDirectory bool) bool {
		for parent := path.Dir(name); len(hiddenNames) > 0 && parent != destination.RootName; parent = path.Dir(parent) {
			if hiddenNames[parent] {
				return false
			}
		}
		isRemoteDirectory, exists := isDirectoryByName[name]
		return (!exists || isRemoteDirectory != isDirectory) && t.IsSelected(path.Join(t.remoteRoot, name), isDirectory)
	}), nil
}
