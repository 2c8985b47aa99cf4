package download

import (
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// selection applies the patterns of a download to remote paths.
type selection struct {
	patternRoot string
	filter      *pattern.Filter
}

// newSelection lets a pattern start with the remote root, and with its name if that becomes part of the local path, as in rsync.
func newSelection(remoteRoot, localPath string, options Options) (selection, error) {
	rootPaths := []string{remoteRoot}
	if strings.HasSuffix(localPath, "/") {
		rootPaths = append(rootPaths, path.Base(remoteRoot), "/"+path.Base(remoteRoot))
	}
	filter, err := pattern.NewFilter(options.Include, options.Exclude, rootPaths...)
	return selection{patternRoot: remoteRoot, filter: filter}, err
}

func (s selection) getRelativePath(remotePath string) string {
	return strings.TrimPrefix(remotePath, exnode.DirectoryPrefix(s.patternRoot))
}

// IsSelected reports whether the patterns select an entry.
func (s selection) IsSelected(remotePath string, isDirectory bool) bool {
	if remotePath == s.patternRoot {
		return isDirectory || s.filter.IsSelected(path.Base(remotePath), false)
	}
	return s.filter.IsSelected(s.getRelativePath(remotePath), isDirectory)
}

func (s selection) isSelected(file exnode.File) bool {
	return s.IsSelected(file.Path, file.Type == exnode.TypeDirectory)
}

// IsRequired reports whether the download is incomplete without the content of a file, or the listing of a directory.
func (s selection) IsRequired(remotePath string, isDirectory bool) bool {
	if isDirectory && remotePath != s.patternRoot {
		return s.filter.MayContainSelected(s.getRelativePath(remotePath))
	}
	return s.IsSelected(remotePath, isDirectory)
}

func (s selection) requiresFile(file exnode.File) bool {
	return s.IsRequired(file.Path, file.Type == exnode.TypeDirectory)
}

// GetPatterns has the manager leave out what the filter cannot select. Beside includes it sends
// no excludes, because the filter must also see an include's matches that are then excluded.
func (s selection) GetPatterns() listing.Options {
	arguments := s.filter.Arguments
	patterns := listing.Options{Include: arguments.Includes, PatternRoots: arguments.RootPaths}
	if len(patterns.Include) == 0 {
		patterns.Exclude = arguments.Excludes
	}
	return patterns
}
