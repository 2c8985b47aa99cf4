package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const (
	// idPrefixSize is the number of bytes of an ID that the expiry log keeps. IDs are hashes.
	idPrefixSize = 8
	// expiryLogRotationSize is the size at which the expiry log replaces its previous file.
	expiryLogRotationSize = idPrefixSize << 20
	previousLogSuffix     = ".previous"
)

type idPrefix [idPrefixSize]byte

// expiryLog remembers which allocations expired most recently, so that managers
// can tell a lapsed lease from another loss. No allocation's state depends on it.
type expiryLog struct {
	// mutex is held from an allocation's expiry until it is added. It is taken before Store.mutex.
	mutex      sync.Mutex
	fileSystem disk.FileSystem
	path       string
	unwritten  []byte // kept while the disk refuses writes
}

// addLocked records ids. After a failure they are kept in memory, and the next call writes them.
func (l *expiryLog) addLocked(ids []exnode.AllocationID) error {
	l.unwritten = l.unwritten[max(0, len(l.unwritten)-expiryLogRotationSize):]
	for _, id := range ids {
		l.unwritten = append(l.unwritten, id[:idPrefixSize]...)
	}
	if len(l.unwritten) == 0 {
		return nil
	}
	err := l.appendToFile(l.unwritten)
	if err == nil {
		l.unwritten = nil
	}
	return err
}

func (l *expiryLog) appendToFile(prefixes []byte) error {
	var offset int64
	if info, err := l.fileSystem.Stat(l.path); err == nil {
		offset = info.Size - info.Size%idPrefixSize // the last write may be torn
	}
	if offset >= expiryLogRotationSize {
		if err := l.fileSystem.Rename(l.path, l.path+previousLogSuffix); err != nil {
			return err
		}
		offset = 0
	}
	file, err := l.fileSystem.OpenFile(l.path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(prefixes, offset)
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil || offset > 0 {
		return err
	}
	return l.fileSystem.SyncDirectory(filepath.Dir(l.path))
}

// findIDs reports, for each of ids, whether the log has it. It reads the whole log.
func (l *expiryLog) findIDs(ids []exnode.AllocationID) ([]bool, error) {
	logged, err := l.readPrefixes()
	if err != nil {
		return nil, err
	}
	isLogged := make(map[idPrefix]bool, len(ids))
	for _, id := range ids {
		isLogged[idPrefix(id[:])] = false
	}
	for prefix := range slices.Chunk(logged, idPrefixSize) {
		if _, isRequested := isLogged[idPrefix(prefix)]; isRequested {
			isLogged[idPrefix(prefix)] = true
		}
	}
	results := make([]bool, len(ids))
	for index, id := range ids {
		results[index] = isLogged[idPrefix(id[:])]
	}
	return results, nil
}

func (l *expiryLog) readPrefixes() ([]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	prefixes := slices.Clone(l.unwritten)
	for _, path := range []string{l.path, l.path + previousLogSuffix} {
		content, err := disk.ReadFile(l.fileSystem, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		prefixes = append(prefixes, content[:len(content)-len(content)%idPrefixSize]...)
	}
	return prefixes, nil
}

// FindExpired reports, for each of ids, whether its lease ended in this store.
// The store remembers at least its last 2^20 expiries.
func (s *Store) FindExpired(ids []exnode.AllocationID) ([]bool, error) {
	s.expireLeases() // an allocation is absent before the maintenance pass removes it
	return s.expiries.findIDs(ids)
}
