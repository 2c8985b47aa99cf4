package destination

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// rootNames has the names that downloads have used in the root directory. A name that it lost would stay in place when the
// remote root is replaced, and mix with the successor. So its file never wraps, and is synced before the root directory changes.
type rootNames struct {
	file *os.File // nil if the names are only in memory

	syncMutex sync.Mutex // guards endOffset
	endOffset int64

	mutex    sync.Mutex // guards the fields below
	records  map[deliveryRecord]bool
	unsynced []byte
}

// openRootNames continues the file at localPath, unless that is empty.
func openRootNames(localPath string) *rootNames {
	names := &rootNames{records: map[deliveryRecord]bool{}}
	if localPath == "" {
		return names
	}
	if names.file, _ = os.OpenFile(localPath, os.O_RDWR|os.O_CREATE, 0o600); names.file != nil {
		size, _ := names.file.Seek(0, io.SeekEnd)
		names.records, names.endOffset = readRecords(io.NewSectionReader(names.file, 0, size)), size-size%int64(len(deliveryRecord{}))
		_ = SyncDirectory(filepath.Dir(localPath), RootName) // storing the position syncs it too
	}
	return names
}

func (n *rootNames) addName(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if record := newNameRecord(name); !n.records[record] {
		if n.records[record] = true; n.file != nil {
			n.unsynced = append(n.unsynced, record[:]...)
		}
	}
}

func (n *rootNames) hasName(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.records[newNameRecord(name)]
}

// syncNames lets concurrent callers share a sync. It leaves the names to the next call if it fails, because the caller may be freeing a full disk.
func (n *rootNames) syncNames(syncer Syncer) {
	n.syncMutex.Lock()
	defer n.syncMutex.Unlock()
	n.mutex.Lock()
	data := n.unsynced
	n.mutex.Unlock()
	if len(data) == 0 {
		return
	}
	if _, err := n.file.WriteAt(data, n.endOffset); cmp.Or(err, syncer.Sync(n.file)) == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.unsynced, n.endOffset = n.unsynced[len(data):], n.endOffset+int64(len(data))
	}
}

// RecordName logs that the entry of the root directory which is or contains name belongs to the download. It requires [Options.DeliveryLog].
func (t *Tree) RecordName(name string) {
	topName, _, _ := strings.Cut(name, "/")
	t.options.DeliveryLog.rootNames.addName(topName)
}

// MigrateRootNames records the names that earlier releases kept among the records of files, unless a name has been recorded since.
func (t *Tree) MigrateRootNames() {
	log := t.options.DeliveryLog
	if log.rootNames.endOffset > 0 {
		return
	}
	records := readRecords(io.NewSectionReader(log.file, 0, maxDeliveryLogBytes))
	children, _ := os.ReadDir(t.root.Name()) // RetireEntry reports the error
	for _, child := range children {
		if records[newNameRecord(child.Name())] {
			t.RecordName(child.Name())
		}
	}
	t.syncRootNames()
}

func (t *Tree) syncRootNames() {
	if t.options.DeliveryLog != nil && !t.isStaging {
		t.options.DeliveryLog.rootNames.syncNames(t.options.Syncer)
	}
}
