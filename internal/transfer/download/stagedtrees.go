package download

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// stagedNames chooses the paths under which a download with Options.Partial delivers unpublished outputs.
type stagedNames struct {
	catalog *catalog
	// versions has, by the path of an output, the version that has got that path. It is "" for a published one.
	versions map[string]string
}

// findSuffix returns what keeps a staged output apart from another version that has its path. The parts of one version merge.
func (n stagedNames) findSuffix(ctx context.Context, staged exnode.StagedPath) (string, error) {
	version, _, _ := strings.Cut(strings.TrimPrefix(path.Base(staged.Directory), exnode.StagingNamePrefix), "-")
	if _, isKnown := n.versions[staged.OutputPath]; !isKnown {
		entries, err := n.catalog.StatPaths(ctx, []string{staged.OutputPath}, false)
		if err != nil {
			return "", err
		}
		if n.versions[staged.OutputPath] = version; entries[0].Path != "" {
			n.versions[staged.OutputPath] = ""
		}
	}
	if n.versions[staged.OutputPath] == version {
		return "", nil
	}
	return fmt.Sprintf(".~incomplete-%s~", strings.TrimLeft(version, "0")), nil
}

// addStagedTrees downloads, with Options.Partial, what is staged for the remote root. It reports whether there is any.
func (e *Engine) addStagedTrees(ctx context.Context, t *treeDownload) (isFound bool, _ error) {
	if !t.options.Partial {
		return false, nil
	}
	root, _, err := e.catalog.ResolveEntry(ctx, t.remoteRoot, true)
	if err != nil {
		return false, err
	}
	trees, err := e.catalog.ListStagedTrees(ctx, root)
	names := stagedNames{catalog: e.catalog, versions: map[string]string{}}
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
		suffix, err := names.findSuffix(ctx, staged)
		if err != nil {
			return err
		}
		if suffix != "" && exnode.IsWithin(root, staged.OutputPath) {
			t.results.reportNotice(fmt.Sprintf("Another version of %q is staged at %q, and is not downloaded", t.remoteRoot, tree))
			return nil
		}
		if err := t.addStagedEntry(ctx, entry, listing.ReplaceRoot(staged.OutputPath, root, t.remoteRoot), suffix); err != nil {
			return err
		}
	}
	return nil
}

// addStagedEntry takes an entry under its final path, and appends suffix to the name of its output.
func (t *treeDownload) addStagedEntry(ctx context.Context, entry listing.Entry, outputPath, suffix string) error {
	if entry.Unreadable {
		t.results.addError(listing.NewUnreadableError(entry.File))
		return nil
	}
	err := t.openDestination(entry.File)
	if isSelected := t.isSelected(entry.File); err == nil {
		if suffix != "" {
			entry.Path = listing.ReplaceRoot(entry.Path, outputPath, addNameSuffix(outputPath, suffix))
		}
		t.writeEntry(ctx, t.catalog.newExNode(ctx, entry), isSelected, func(err error) {
			if !isObsolete(err) {
				t.recordError(entry.Path, err)
			}
		})
	}
	return err
}
