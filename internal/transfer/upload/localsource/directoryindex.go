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
				index.addTree(strings.TrimSuffix(source.path, "/") + "/")
			}
		}
	}
	return index.paths
}

// addTree takes a path that ends in a slash. The upload reports a directory that cannot be read.
func (i *directoryIndex) addTree(directory string) {
	info, err := os.Stat(directory)
	if err != nil {
		return
	}
	id := getDirectoryID(info)
	i.paths[id] = append(i.paths[id], directory)
	children, _ := os.ReadDir(directory)
	for _, child := range children {
		if child.IsDir() {
			i.addTree(directory + child.Name() + "/")
		}
	}
}
