package download

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

const (
	// StateDirectoryName is the directory, in a subscription's own, that holds its state (docs/formats.md).
	StateDirectoryName = destination.StateDirectoryName
	// cleanupInterval is long because a cleanup reads a whole directory.
	cleanupInterval = 10 * time.Minute
)

// dirtyDirectories is the stored set of the local directories that may hold partial files or staging directories. A directory is
// added before any is created in it, so a subscription that was killed finds them all without walking its copy.
type dirtyDirectories struct {
	// recordDirectory has a file for each member, which holds the member's name.
	recordDirectory string
	cleanupTimes    map[string]time.Time // by name; zero for a member that an earlier process added
}

func openDirtyDirectories(localDirectory string) (*dirtyDirectories, error) {
	d := &dirtyDirectories{recordDirectory: filepath.Join(localDirectory, StateDirectoryName, "dirty"), cleanupTimes: map[string]time.Time{}}
	if err := os.MkdirAll(d.recordDirectory, 0o700); err != nil {
		return nil, err
	}
	records, err := os.ReadDir(d.recordDirectory)
	for _, record := range records {
		recordPath := filepath.Join(d.recordDirectory, record.Name())
		switch name, err := os.ReadFile(recordPath); {
		case err != nil:
			return nil, err
		case filepath.IsLocal(string(name)) && d.getRecordPath(string(name)) == recordPath:
			d.cleanupTimes[string(name)] = time.Time{}
		default:
			_ = os.Remove(recordPath) // its write was interrupted, so no download has followed it
		}
	}
	return d, err
}

func (d *dirtyDirectories) getRecordPath(name string) string {
	return filepath.Join(d.recordDirectory, fmt.Sprintf("%.12x", sha256.Sum256([]byte(name))))
}

func (d *dirtyDirectories) addDirectory(name string) error {
	if _, isMember := d.cleanupTimes[name]; isMember {
		return nil
	}
	if err := os.WriteFile(d.getRecordPath(name), []byte(name), 0o600); err != nil {
		return err
	}
	d.cleanupTimes[name] = time.Now().Add(cleanupInterval)
	return nil
}

// addMoved adds the names that the members get when a directory is renamed. isMoved must select only directories that exist, which bounds the set.
func (d *dirtyDirectories) addMoved(directoryName, newDirectoryName string, isMoved func(name, newName string) bool) error {
	for _, name := range slices.Collect(maps.Keys(d.cleanupTimes)) {
		if newName, isWithin := destination.ReplaceDirectory(name, directoryName, newDirectoryName); isWithin && isMoved(name, newName) {
			if err := d.addDirectory(newName); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *dirtyDirectories) removeDirectory(name string) error {
	delete(d.cleanupTimes, name)
	return os.Remove(d.getRecordPath(name))
}

// takeDue returns the members whose cleanup is due, and schedules their next one.
func (d *dirtyDirectories) takeDue() (names []string) {
	now := time.Now()
	for name, cleanupTime := range d.cleanupTimes {
		if !cleanupTime.After(now) {
			names, d.cleanupTimes[name] = append(names, name), now.Add(cleanupInterval)
		}
	}
	return names
}

// lastMoveFile stores the revision of a move before a subscription follows it. One that is killed
// may get the move again, when its source has the name of a newer entry, so it must not rename twice.
type lastMoveFile struct {
	file                      *os.File
	revisionAtStart, revision exnode.Version
}

func openLastMoveFile(localPath string) (*lastMoveFile, error) {
	file, err := os.OpenFile(localPath, os.O_RDWR|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return nil, err
	}
	var stored [8]byte
	if _, err := file.ReadAt(stored[:], 0); errors.Is(err, io.EOF) {
		_, _ = file.WriteAt(stored[:], 0) // it only takes the space before the disk is full
	} else if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &lastMoveFile{file: file, revisionAtStart: exnode.Version(binary.BigEndian.Uint64(stored[:]))}, nil
}

// beginMove reports whether no earlier process has begun the move at revision, and no later one will.
func (m *lastMoveFile) beginMove(revision exnode.Version) bool {
	if revision > max(m.revisionAtStart, m.revision) {
		if _, err := m.file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(revision)), 0); err != nil {
			return false
		}
		m.revision = revision
	}
	return revision > m.revisionAtStart
}
