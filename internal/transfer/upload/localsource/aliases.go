package localsource

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/suvela/depotfs/internal/base/platform"
)

// ErrFollowedLink reports that an argument is a symbolic link, which stands for an entry elsewhere.
var ErrFollowedLink = errors.New("it is a symbolic link, and its target was saved")

// detectAliases finds the sources whose entries have a second path. Of several arguments, any may come from a shell
// pattern, so only a link that is the sole argument stands for its directory in a removal.
func (t *Tree) detectAliases() error {
	sourceCounts := map[string]int{} // by resolved path
	for _, source := range t.sources {
		info, err := os.Lstat(source.path)
		if err != nil {
			return err
		}
		source.isFollowedLink = info.Mode().Type() == fs.ModeSymlink && (!source.isDirectory || len(t.sources) > 1)
		if resolvedPath, err := resolvePath(source.path); err == nil { // a deleted file below /proc/PID/fd has none
			sourceCounts[resolvedPath]++
		}
	}
	for path, count := range sourceCounts {
		for path != "/" {
			path = filepath.Dir(path)
			count += sourceCounts[path]
		}
		t.hasOverlap = t.hasOverlap || count > 1
	}
	return nil
}

// PrepareRemovals lists all selected directories, and must precede concurrent use. It makes HasOverlappingSources cover bind
// mounts, which no path shows. It returns the relative paths of the directories that a killed [Remove] was deleting.
func (t *Tree) PrepareRemovals() (remainders []string) {
	isSeen := map[directoryID]bool{}
	var visitDirectory func(s *source, relativePath string)
	visitDirectory = func(s *source, relativePath string) {
		localPath, info, err := s.readStatus(relativePath)
		if err != nil {
			return // the upload reports it
		}
		t.hasOverlap, isSeen[getDirectoryID(info)] = t.hasOverlap || isSeen[getDirectoryID(info)], true
		children, _ := os.ReadDir(localPath)
		for _, child := range children {
			if childPath := filepath.Join(relativePath, child.Name()); isRemainder(child) {
				remainders = append(remainders, childPath)
			} else if child.IsDir() && (s.isSelected(childPath, true) || s.mayContainSelected(childPath)) {
				visitDirectory(s, childPath)
			}
		}
	}
	for _, source := range t.sources {
		if source.isDirectory {
			visitDirectory(source, source.name)
		}
	}
	for _, source := range t.sources {
		parentPath, _ := filepath.Split(source.path)
		if parent, err := os.Stat(parentPath + "."); err == nil && !source.isDirectory && isSeen[getDirectoryID(parent)] {
			t.hasOverlap = true
		}
	}
	return remainders
}

// resolvePath returns the absolute form of path, without symbolic links.
func resolvePath(path string) (string, error) {
	path, err := platform.MakeAbsolute(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// HasOverlappingSources reports whether one source contains another, so that a local file may have two relative paths.
func (t *Tree) HasOverlappingSources() bool { return t.hasOverlap }

// CheckNotBehindLink returns ErrFollowedLink, with the path of the argument, if the entry was reached through a link whose target must stay.
func (e *Entry) CheckNotBehindLink() error {
	if e.source.isFollowedLink {
		return fmt.Errorf("%s: %w", e.source.path, ErrFollowedLink)
	}
	return nil
}
