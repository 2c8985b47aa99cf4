package upload

import (
	"iter"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// omitEmptiedDirectories takes the results of the compare stage in the order of a walk. It omits each directory that the cluster
// no longer has, and that is empty because the Put has removed its files, so that it does not come back as a whole, empty one.
func (p *pipeline) omitEmptiedDirectories(tasks iter.Seq2[task, error]) iter.Seq2[task, error] {
	hasRemovedFile := map[string]bool{}
	for _, file := range p.removals.files {
		for parentPath := localsource.GetParent(file.relativePath); parentPath != "" && !hasRemovedFile[parentPath]; parentPath = localsource.GetParent(parentPath) {
			hasRemovedFile[parentPath] = true
		}
	}
	return func(yield func(task, error) bool) {
		var deferred []task // ancestors of the next entry, or its earlier siblings
		for t, err := range tasks {
			if err == nil {
				deferred = slices.DeleteFunc(deferred, func(other task) bool { return !strings.HasPrefix(t.RelativePath, other.RelativePath+"/") })
				if t.IsDir() && t.output == nil && t.remote.entryCount == 0 && hasRemovedFile[t.RelativePath] {
					deferred = append(deferred, t)
					continue
				}
			}
			for ; len(deferred) > 0; deferred = deferred[1:] {
				if !yield(deferred[0], nil) {
					return
				}
			}
			if !yield(t, err) {
				return
			}
		}
	}
}
