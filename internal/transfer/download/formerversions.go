package download

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// errOtherVersion means that LOCAL itself has entries of another version of the output, which cannot be told from the user's.
var errOtherVersion = errors.New("move those away, or use a new directory")

// outputCopy is an existing local copy of the published directory that a listing has reached.
type outputCopy struct {
	output exnode.File
	// label is the version that an earlier download has recorded on the copy, or "".
	label string
	// mayBeMixed means that shards may have written a predecessor into the copy, whatever its label says.
	mayBeMixed bool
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
			if outputPath == "" && node.Type == exnode.TypeDirectory && t.options.OnDryRun == nil && t.tree != nil && (node.OutputPath != "" || t.isNewerThanShards(node.File)) {
				outputPath, current = node.Path, t.openOutputCopy(node.File)
			}
		}
		t.finishOutputCopy(current, yield)
	}
}

// formatOutputLabel takes a directory from catalog.newExNode. Of one that an earlier release has exported, only the time is known.
func formatOutputLabel(output exnode.File) string {
	return fmt.Sprint(output.Version, output.ModTime.UnixNano())
}

// setOutputLabel skips an ordinary directory.
func (t *treeDownload) setOutputLabel(directory exnode.File) {
	if directory.OutputPath != "" {
		t.labelCopy(t.getLocalName(directory.Path), formatOutputLabel(directory))
	}
}

// labelCopy leaves the label to writeEntry if the directory name does not exist, because patterns may select nothing in it.
func (t *treeDownload) labelCopy(name, label string) {
	if t.unlabelledName, t.pendingLabel = name, label; t.tree.HasEntry(name) {
		t.tree.SetOutputLabel(name, label)
		t.unlabelledName = ""
	}
}

// openOutputCopy returns nil if the copy is empty.
func (t *treeDownload) openOutputCopy(output exnode.File) *outputCopy {
	name := t.getLocalName(output.Path)
	if !t.tree.HasChildren(name) {
		t.setOutputLabel(output)
		return nil
	}
	current := &outputCopy{output: output, mayBeMixed: t.isNewerThanShards(output), isDirectory: map[string]bool{}, isUnreadable: map[string]bool{}}
	if label := t.tree.GetOutputLabel(name); !strings.HasPrefix(label, stagedLabelPrefix) { // a staged version may be the one that was published
		current.label = label
	}
	if current.label == t.formatSelectionLabel(output) {
		current.label = formatOutputLabel(output)
	}
	return current
}

// formatSelectionLabel is the label of a copy in which only the entries that the download's patterns select are of that version.
func (t *treeDownload) formatSelectionLabel(output exnode.File) string {
	return fmt.Sprintf("%s %.8x", formatOutputLabel(output), sha256.Sum256(fmt.Appendf(nil, "%q %q %q", t.remoteRoot, t.options.Include, t.options.Exclude)))
}

// hasOtherVersion reveals another version even if the output has changed none of the copy's files.
func (c *outputCopy) hasOtherVersion() bool {
	return c.mayBeMixed || c.label != "" && c.label != formatOutputLabel(c.output)
}

// needsSeparation is false for a copy of the same version, whatever the user has added, changed or deleted.
func (c *outputCopy) needsSeparation() bool {
	return c.hasOtherVersion() || len(c.deferred) > 0 && (c.label == "" || c.output.Version == 0)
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
	if current == nil {
		return true
	} else if current.needsSeparation() {
		if err := t.separateExtraEntries(current); err != nil {
			yield(exnode.ExNode{}, err)
			return false
		}
	}
	for _, node := range current.deferred {
		if !yield(node, nil) {
			return false
		}
	}
	return true
}

// separateExtraEntries moves nothing out of a directory that the user has named, which may hold anything.
func (t *treeDownload) separateExtraEntries(current *outputCopy) error {
	name := t.getLocalName(current.output.Path)
	extras := t.tree.ListExtraEntries(name, func(entryName string, isDirectory bool) bool {
		for parent := path.Dir(entryName); len(current.isUnreadable) > 0 && parent != destination.RootName; parent = path.Dir(parent) {
			if current.isUnreadable[parent] {
				return false
			}
		}
		isRemoteDirectory, exists := current.isDirectory[entryName]
		return (!exists || isRemoteDirectory != isDirectory) && t.IsSelected(path.Join(t.remoteRoot, entryName), isDirectory)
	})
	if len(extras) > 0 && name == destination.RootName && t.parentDirectory == "" {
		if current.differingName == "" && !current.hasOtherVersion() {
			return nil
		}
		return connect.NewError(connect.CodeAborted, fmt.Errorf("%s has another version of %q, and entries that the present version of %q lacks, such as %q; %w",
			t.directory, cmp.Or(current.differingName, path.Base(t.remoteRoot)), t.remoteRoot, extras[0], errOtherVersion))
	}
	isWhole := len(t.options.Include)+len(t.options.Exclude) == 0
	if isWhole {
		t.tree.RemoveOrphanedPartials(name, current.isDirectory)
	}
	err := t.moveExtraEntries(name, extras, current.output.Tree.Version)
	if err == nil && isWhole {
		t.setOutputLabel(current.output)
	} else if err == nil && current.label != "" && current.hasOtherVersion() {
		t.tree.SetOutputLabel(name, t.formatSelectionLabel(current.output))
	}
	return err
}

func (t *treeDownload) moveExtraEntries(name string, extras []string, version exnode.Version) (err error) {
	if len(extras) == 0 {
		return nil
	}
	tree := t.tree
	if name == destination.RootName {
		if tree, err = destination.OpenTree(t.parentDirectory, destination.Options{Syncer: t.syncer, OnWarning: func(string) {}}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, tree.Finish()) }()
		name = path.Base(t.remoteRoot)
		for index := range extras {
			extras[index] = path.Join(name, extras[index])
		}
	}
	numberedName, err := tree.MoveExtraEntries(name, extras, version)
	if err == nil {
		t.results.reportNotice(fmt.Sprintf("The entries of %q that its present version lacks are now in %q", name, numberedName))
	}
	return err
}
