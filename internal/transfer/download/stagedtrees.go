package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// stagedLabelPrefix begins the label of the copy of a staged output.
const stagedLabelPrefix = "staged "

// stagedNames chooses the paths under which a download with Options.Partial delivers unpublished outputs.
type stagedNames struct {
	*treeDownload
	// versions has, by the path of an output, the version that has got that path. It is "" for a published one, or for another local copy.
	versions    map[string]string
	isPublished map[string]bool
}

// findSuffix returns what keeps a staged output apart from another version that has its path. The parts of one version merge.
// copyName is the local name that the output would have.
func (n stagedNames) findSuffix(ctx context.Context, staged exnode.StagedPath, copyName string) (string, error) {
	version, _, _ := strings.Cut(strings.TrimPrefix(path.Base(staged.Directory), exnode.StagingNamePrefix), "-")
	if _, isKnown := n.versions[staged.OutputPath]; !isKnown {
		entries, err := n.catalog.StatPaths(ctx, []string{staged.OutputPath}, false)
		if err != nil {
			return "", err
		}
		if n.versions[staged.OutputPath], n.isPublished[staged.OutputPath] = version, entries[0].Path != ""; entries[0].Path != "" || !n.claimCopy(copyName, stagedLabelPrefix+version) {
			n.versions[staged.OutputPath] = ""
		}
	}
	if n.versions[staged.OutputPath] == version {
		return "", nil
	}
	return fmt.Sprintf(".~incomplete-%s~", strings.TrimLeft(version, "0")), nil
}

// claimCopy reports whether the directory name has no entries of a version with another label.
func (n stagedNames) claimCopy(name, label string) bool {
	if n.tree != nil && n.tree.HasChildren(name) {
		return cmp.Or(n.tree.GetOutputLabel(name), label) == label
	} else if n.tree != nil && n.options.OnDryRun == nil {
		n.labelCopy(name, label)
	}
	return true
}

// listStagedOutputs returns, with Options.Partial, the paths at which staged outputs will be published, each with its resolved form.
func (t *treeDownload) listStagedOutputs(ctx context.Context) (map[string]string, error) {
	outputs := map[string]string{}
	root, trees, err := t.listStagedTrees(ctx)
	for _, tree := range trees {
		for entry, listErr := range t.catalog.List(ctx, string(tree), listing.Options{IncludeRoot: true}) {
			if staged, _ := exnode.ParseStagedPath(entry.Path); staged.FinalPath != "" {
				outputPath := t.decodeOutputPath(staged, root)
				outputs[outputPath] = listing.ReplaceRoot(outputPath, t.remoteRoot, root)
			} else if connect.CodeOf(listErr) != connect.CodeNotFound {
				err = cmp.Or(err, listErr)
			}
		}
	}
	return outputs, err
}

// listStagedTrees returns none without Options.Partial. root is the resolved remote root.
func (t *treeDownload) listStagedTrees(ctx context.Context) (root string, trees [][]byte, err error) {
	if t.options.Partial {
		if root, _, err = t.catalog.ResolveEntry(ctx, t.remoteRoot, true); err == nil {
			trees, err = t.catalog.ListStagedTrees(ctx, root)
		}
	}
	return root, trees, err
}

// decodeOutputPath takes an output that contains the resolved root for the remote root itself.
func (t *treeDownload) decodeOutputPath(staged exnode.StagedPath, root string) string {
	if exnode.IsWithin(root, staged.OutputPath) {
		return t.remoteRoot
	}
	return listing.ReplaceRoot(staged.OutputPath, root, t.remoteRoot)
}

// addStagedTrees downloads, with Options.Partial, what is staged for the remote root. It reports whether there is any.
func (e *Engine) addStagedTrees(ctx context.Context, t *treeDownload) (isFound bool, _ error) {
	root, trees, err := t.listStagedTrees(ctx)
	names := stagedNames{treeDownload: t, versions: map[string]string{}, isPublished: map[string]bool{}}
	for index := 0; index < len(trees) && err == nil; index++ {
		err = t.addStagedTree(ctx, string(trees[index]), root, names)
	}
	return len(trees) > 0, err
}

// addStagedTree ignores a tree that is published or discarded meanwhile. root is the resolved remote root.
func (t *treeDownload) addStagedTree(ctx context.Context, tree, root string, names stagedNames) error {
	options := listing.Options{Recursive: true, IncludeRoot: true, IncludeExtents: true, Prefetch: true}
	for entry, err := range t.catalog.List(ctx, tree, options) {
		if err = errors.Join(err, ctx.Err()); connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		} else if err != nil {
			return err
		}
		staged, _ := exnode.ParseStagedPath(entry.Path)
		if staged.FinalPath == "" {
			continue
		}
		if entry.Path = listing.ReplaceRoot(staged.FinalPath, root, t.remoteRoot); !t.requiresFile(entry.File) {
			continue
		}
		if entry.Unreadable {
			t.results.addError(listing.NewUnreadableError(entry.File))
		} else if err := names.addStagedEntry(ctx, entry, staged, t.decodeOutputPath(staged, root)); errors.Is(err, errRootIsPublished) {
			t.results.reportNotice(fmt.Sprintf("Another version of %q is staged at %q, and is not downloaded", t.remoteRoot, tree))
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

var errRootIsPublished = errors.New("the remote root has a published version")

// addStagedEntry takes an entry of the output at outputPath under its final path.
func (n stagedNames) addStagedEntry(ctx context.Context, entry listing.Entry, staged exnode.StagedPath, outputPath string) error {
	if err := n.openDestination(entry.File); err != nil {
		return err
	}
	copyName, isSelected := n.getLocalName(outputPath), n.isSelected(entry.File)
	switch suffix, err := n.findSuffix(ctx, staged, copyName); {
	case err != nil:
		return err
	case suffix == "":
	case outputPath != n.remoteRoot:
		entry.Path = listing.ReplaceRoot(entry.Path, outputPath, addNameSuffix(outputPath, suffix))
	case n.isPublished[staged.OutputPath]:
		return errRootIsPublished
	default:
		return connect.NewError(connect.CodeAborted, fmt.Errorf("%s has entries of another version of the staged %q; %w", n.directory, n.remoteRoot, errOtherVersion))
	}
	n.writeEntry(ctx, n.catalog.newExNode(ctx, entry), isSelected, func(err error) {
		if !isObsolete(err) {
			n.recordError(entry.Path, err)
		}
	})
	return nil
}
