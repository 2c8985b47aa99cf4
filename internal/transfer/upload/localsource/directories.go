package localsource

import (
	"cmp"
	"os"
	"sync"

	"github.com/suvela/depotfs/internal/base/budget"
)

// directorySlots bounds the directories that the removals of the process keep open.
var directorySlots = make(chan struct{}, max(2, budget.Get().LocalFiles/4))

// directoryTable lets the concurrent removals in one directory share a descriptor, which follows a rename
// of that directory. It is safe for concurrent use.
type directoryTable struct {
	mutex  sync.Mutex
	shared map[directoryID]*sharedDirectory
}

type directoryID struct{ device, inode uint64 }

type sharedDirectory struct {
	root           *os.Root
	referenceCount int
}

// acquireDirectory returns the directory that is at path now, which stays open until releaseDirectory. An empty path is the working directory.
func (t *directoryTable) acquireDirectory(path string) (*os.Root, directoryID, error) {
	directorySlots <- struct{}{}
	root, id, err := openDirectory(path)
	if err != nil {
		<-directorySlots
		return nil, id, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shared == nil {
		t.shared = map[directoryID]*sharedDirectory{}
	}
	if t.shared[id] == nil {
		t.shared[id] = &sharedDirectory{root: root}
	} else {
		closeDirectory(root)
	}
	t.shared[id].referenceCount++
	return t.shared[id].root, id, nil
}

func (t *directoryTable) releaseDirectory(id directoryID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shared[id].referenceCount--; t.shared[id].referenceCount == 0 {
		closeDirectory(t.shared[id].root)
		delete(t.shared, id)
	}
}

func openDirectory(path string) (*os.Root, directoryID, error) {
	defer acquireCallSlot()()
	root, err := os.OpenRoot(cmp.Or(path, "."))
	if err != nil {
		return nil, directoryID{}, err
	}
	info, err := root.Stat(".")
	if err != nil {
		_ = root.Close()
		return nil, directoryID{}, err
	}
	return root, getDirectoryID(info), nil
}

func getDirectoryID(info os.FileInfo) directoryID {
	version := getFileVersion(info)
	return directoryID{version.Device, version.Inode}
}

// closeDirectory also frees the slot of root.
func closeDirectory(root *os.Root) {
	_ = root.Close() // nothing was written to it
	<-directorySlots
}
