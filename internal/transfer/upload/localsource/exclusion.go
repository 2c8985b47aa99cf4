package localsource

import "slices"

// IsExcluded reports whether the patterns leave out an entry at relativePath, which need not exist.
func (t *Tree) IsExcluded(relativePath string, isDirectory bool) bool {
	sources := t.findSources(relativePath)
	return len(sources) > 0 && !slices.ContainsFunc(sources, func(s *source) bool {
		return s.isSelected(relativePath, isDirectory) || isDirectory && s.mayContainSelected(relativePath)
	})
}

// MayHaveDirectory reports whether the sources and patterns would cover a directory at relativePath.
func (t *Tree) MayHaveDirectory(relativePath string) bool {
	return len(t.findSources(relativePath)) > 0 && !t.IsExcluded(relativePath, true)
}
