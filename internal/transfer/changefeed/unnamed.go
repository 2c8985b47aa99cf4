package changefeed

import (
	"context"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// findUnnamedVacancies compares the directories of the copy with the catalog, in the trees in which the last poll could not
// name every removal. It also sees removals that the next poll will name, so no delivery may start before that poll is applied.
func (f *Feed) findUnnamedVacancies(ctx context.Context) (err error) {
	f.uncheckedTrees = nil
	var directories []string
	for _, tree := range f.unnamedRemovals {
		directories = append(directories, string(tree))
	}
	for len(directories) > 0 && err == nil {
		directories, err = f.checkDirectories(ctx, directories)
	}
	return err
}

// checkDirectories vacates those of directories that have left their paths, and returns the subdirectories in the copies of the others.
func (f *Feed) checkDirectories(ctx context.Context, directories []string) (next []string, _ error) {
	var paths []string
	var subdirectories [][]string // by index in paths
	for _, directory := range directories {
		if f.findVacancy(directory) != "" || !f.consumer.IsRequired(directory, true) || f.consumer.FindUnit(directory, true) != "" {
			continue
		}
		if children, hasCopy := f.consumer.ListSubdirectories(directory); hasCopy {
			paths, subdirectories = append(paths, directory), append(subdirectories, children)
		}
	}
	entries, err := f.StatPaths(ctx, paths, false)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, entry := range entries {
		switch {
		case entry.Path == "" || entry.LinkRevision > f.revision:
			f.vacancies[paths[index]] = f.revision
		case entry.Unreadable || f.findUnreadable(paths[index]) != nil:
			f.uncheckedTrees = append(f.uncheckedTrees, Path(paths[index]))
		case entry.Type == exnode.TypeDirectory:
			next = append(next, subdirectories[index]...)
		}
	}
	return next, err
}

// listUnnamedVacancies returns the vacancies that findUnnamedVacancies may have added. Their order among the removals of the next poll is unknown.
func (f *Feed) listUnnamedVacancies() (paths []Path) {
	if len(f.unnamedRemovals) > 0 {
		for vacated := range f.vacancies {
			if f.overlapsUnnamedRemoval(vacated) {
				paths = append(paths, Path(vacated))
			}
		}
	}
	return paths
}

func overlapsAnyTree(entryPath string, trees []Path) bool {
	return slices.ContainsFunc(trees, func(tree Path) bool {
		return exnode.IsWithin(entryPath, string(tree)) || exnode.IsWithin(string(tree), entryPath)
	})
}
