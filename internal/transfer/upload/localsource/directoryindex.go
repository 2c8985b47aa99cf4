package localsource

import (
	"os"
	"strings"
	"sync"
	"time"
)

// directoryIndex finds the directories of a tree by their inodes. It is safe for concurrent use.
type directoryIndex struct {
	mutex  sync.Mutex
	paths  map[directoryID][]string
	readAt time.Time
}

// indexDirectories returns the paths of each directory at and below the sources, as of since or later. The caller must not modify the result.
func (t *Tree) indexDirectories(since time.Time) map[directoryID][]string {
	index := &t.directoryIndex
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.readAt.Before(since) {
		index.paths, index.readAt = map[directoryID][]string{}, time.Now()
		for _, source := range t.sources {
			if source.isDirectory {
				index.addTree(strings.TrimSuffix(source.path, "/")+"/", func(string) bool { return true })
			}
		}
	}
	return index.paths
}

// addTree takes a path that ends in a slash, and adds the subdirectories whose paths isIncluded accepts. The upload reports one that cannot be read.
func (i *directoryIndex) addTree(directory string, isIncluded func(path string) bool) {
	info, err := os.Stat(directory)
	if err != nil {
		return
	}
	id := getDirectoryID(info)
	i.paths[id] = append(i.paths[id], directory)
	children, _ := os.ReadDir(directory)
	for _, child := range children {
		if child.IsDir() && isIncluded(directory+child.Name()) {
			i.addTree(directory+child.Name()+"/", isIncluded)
		}
	}
}
