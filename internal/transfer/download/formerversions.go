package download

import (
	"errors"
	"fmt"
	"iter"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// outputCopy is an existing local copy of the published directory that the listing of a plain download has reached.
type outputCopy struct {
	output exnode.File
	// isDirectory has the output's entries so far, and isUnreadable those whose children are unknown, by local name.
	isDirectory, isUnreadable map[string]bool
	// deferred has the entries from the first one that the copy lacks or has in another state. differingName is one of the latter.
	deferred      []exnode.ExNode
	differingName string
}

// separateFormerVersions passes nodes on. Before the first change to an existing copy of a published output, it reads the rest of
// that output and moves aside what it lacks. The consumer must open the destination when it gets the first node.
func (t *treeDownload) separateFormerVersions(nodes iter.Seq2[exnode.ExNode, error]) iter.Seq2[exnode.ExNode, error] {
	return func(yield func(exnode.ExNode, error) bool) {
		var current *outputCopy
		outputPath := ""
		for node, err := range nodes {
			if err == nil && outputPath != "" && !exnode.IsWithin(node.Path, outputPath) {
				if !t.finishOutputCopy(current, yield) {
					return
				}
				current, outputPath = nil, ""
			}
			if err == nil && current != nil && t.deferEntry(current, node) {
				continue
			} else if !yield(node, err) || err != nil {
				return
			}
			if outputPath == "" && node.OutputPath != "" && node.Type == exnode.TypeDirectory && t.options.OnDryRun == nil && t.tree != nil {
				if outputPath = node.Path; t.tree.HasChildren(t.getLocalName(outputPath)) {
					current = &outputCopy{output: node.File, isDirectory: map[string]bool{}, isUnreadable: map[string]bool{}}
				}
			}
		}
		t.finishOutputCopy(current, yield)
	}
}

// deferEntry records an entry of the output, and reports whether its download must wait for finishOutputCopy.
func (t *treeDownload) deferEntry(current *outputCopy, node exnode.ExNode) bool {
	name := t.getLocalName(node.Path)
	if current.isDirectory[name] = node.Type == exnode.TypeDirectory; node.Unreadable {
		current.isUnreadable[name] = true
	}
	exists, isEqual := true, true
	if current.differingName == "" && t.isSelected(node.File) && !node.Unreadable {
		exists, isEqual = t.tree.CompareState(name, node.File)
	}
	if exists && !isEqual {
		current.differingName = name
	}
	if !isEqual || len(current.deferred) > 0 {
		current.deferred = append(current.deferred, node)
	}
	return len(current.deferred) > 0
}

// finishOutputCopy reports whether the listing may continue. current may be nil.
func (t *treeDownload) finishOutputCopy(current *outputCopy, yield func(exnode.ExNode, error) bool) bool {
	if current == nil || len(current.deferred) == 0 {
		return true
	}
	if err := t.moveExtraEntries(current); err != nil {
		yield(exnode.ExNode{}, err)
		return false
	}
	for _, node := range current.deferred {
		if !yield(node, nil) {
			return false
		}
	}
	return true
}

// moveExtraEntries moves nothing out of a directory that the user has named, which may hold anything.
func (t *treeDownload) moveExtraEntries(current *outputCopy) (err error) {
	tree, name := t.tree, t.getLocalName(current.output.Path)
	isUsersDirectory := name == destination.RootName && t.parentDirectory == ""
	if isUsersDirectory && current.differingName == "" {
		return nil
	}
	extras := tree.ListExtraEntries(name, func(entryName string, isDirectory bool) bool {
		for parent := path.Dir(entryName); len(current.isUnreadable) > 0 && parent != destination.RootName; parent = path.Dir(parent) {
			if current.isUnreadable[parent] {
				return false
			}
		}
		isRemoteDirectory, exists := current.isDirectory[entryName]
		return (!exists || isRemoteDirectory != isDirectory) && t.IsSelected(path.Join(t.remoteRoot, entryName), isDirectory)
	})
	switch {
	case len(extras) == 0:
		return nil
	case isUsersDirectory:
		return connect.NewError(connect.CodeAborted, fmt.Errorf(
			"%s has another version of %q, and entries that the published output %q lacks, such as %q; "+
				"move those away, or use a new directory", t.directory, current.differingName, t.remoteRoot, extras[0]))
	case name == destination.RootName:
		if tree, err = destination.OpenTree(t.parentDirectory, destination.Options{Syncer: t.syncer, OnWarning: func(string) {}}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tree.Finish()) }()
		name = path.Base(t.remoteRoot)
		for index := range extras {
			extras[index] = path.Join(name, extras[index])
		}
	}
	numberedName, err := tree.MoveExtraEntries(name, extras, current.output.Tree.Version)
	if err == nil {
		t.results.reportNotice(fmt.Sprintf("The entries of %q that the published output lacks are now in %q", name, numberedName))
	}
	return err
}
