// Package localsource reads the local files of an upload. It walks directory trees in bounded
// memory, and it returns only bytes that belong to the version of a file that the walk saw.
package localsource

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
)

// ErrChanged reports that a file was modified or replaced after its status was read.
var ErrChanged = errors.New("source changed during the upload")

const (
	fingerprintVersion = 1

	// Upper bounds of a filesystem's timestamp resolution, with and without fractional seconds.
	fineTimestampResolution   = 20 * time.Millisecond
	coarseTimestampResolution = 2 * time.Second

	// maxFileServerSkew bounds how far the clock that sets a file's ctime may lag this machine's.
	maxFileServerSkew = 10 * time.Minute
)

// Entry is one version of a local file, directory or symbolic link.
type Entry struct {
	fs.FileInfo

	// Path locates the entry in the local filesystem.
	Path string
	// RelativePath is the slash-separated path below the root of the walk; empty for the root.
	RelativePath string

	version     fileVersion
	readableAt  time.Time
	isRecent    bool // an older file has no dirty pages left
	protectOnce sync.Once
}

// fileVersion changes whenever a file's content does: no system call can set a ctime back.
type fileVersion struct {
	Device, Inode                      uint64
	ChangeTime, ModificationTime, Size int64
}

func newEntry(path, relativePath string, info fs.FileInfo) *Entry {
	version := getFileVersion(info)
	delay := computeReadDelay(time.Unix(0, version.ChangeTime), clock.Wall())
	return &Entry{FileInfo: info, Path: path, RelativePath: relativePath, version: version, readableAt: time.Now().Add(delay), isRecent: delay > 0}
}

func getFileVersion(info fs.FileInfo) fileVersion {
	version := fileVersion{ModificationTime: info.ModTime().UnixNano(), Size: info.Size()}
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		version.Inode = status.Ino
		version.Device, version.ChangeTime = getDeviceAndChangeTime(status)
	}
	return version
}

// computeReadDelay returns how long after a stat the first read must wait. Two writes within one
// timestamp tick share a ctime, so a read within that tick could miss the second one undetected.
func computeReadDelay(changeTime, now time.Time) time.Duration {
	switch {
	case now.Sub(changeTime) > maxFileServerSkew:
		return 0
	case changeTime.Nanosecond() == 0:
		return coarseTimestampResolution
	default:
		return fineTimestampResolution
	}
}

// Fingerprint identifies this version of the file: equal fingerprints imply equal content, if
// [Tree.IsFingerprintReliable].
func (e *Entry) Fingerprint() []byte {
	fingerprint := append(make([]byte, 0, 48), fingerprintVersion)
	fingerprint = binary.AppendUvarint(fingerprint, e.version.Device)
	fingerprint = binary.AppendUvarint(fingerprint, e.version.Inode)
	fingerprint = binary.AppendVarint(fingerprint, e.version.ChangeTime)
	fingerprint = binary.AppendVarint(fingerprint, e.version.ChangeTime-e.version.ModificationTime)
	return binary.AppendVarint(fingerprint, e.version.Size)
}

// ReadAt implements io.ReaderAt for a regular file. It returns ErrChanged unless the file is still
// the entry's version after the read. It holds no descriptor between calls, so the number of files
// in flight is independent of the process's descriptor limit.
func (e *Entry) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Until(e.readableAt))
	// O_NONBLOCK keeps the open from blocking if the path has been replaced by a FIFO.
	file, err := os.OpenFile(e.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return 0, cmp.Or(e.checkVersion(os.Stat(e.Path)), err)
	}
	defer file.Close()
	if e.isRecent {
		e.protectOnce.Do(func() { protectMappedPages(file) })
	}
	byteCount, readErr := file.ReadAt(buffer, offset)
	excessCount := 0
	if offset+int64(byteCount) >= e.Size() {
		excessCount, _ = file.ReadAt(make([]byte, 1), e.Size())
	}
	if err := e.checkVersion(file.Stat()); err != nil {
		return 0, err
	}
	if excessCount > 0 { // as in /proc
		return 0, fmt.Errorf("%s has more than its stated %d bytes; save it from standard input", e.Path, e.Size())
	}
	if errors.Is(readErr, io.EOF) && offset+int64(byteCount) < e.Size() { // as in /sys
		return 0, fmt.Errorf("%s has fewer than its stated %d bytes; save it from standard input", e.Path, e.Size())
	}
	return byteCount, readErr
}

// CheckUnchanged returns ErrChanged if the regular file is no longer the entry's version.
func (e *Entry) CheckUnchanged() error {
	if e.Size() == 0 { // nothing else reads an empty file
		_, err := e.ReadAt(nil, 0)
		return err
	}
	return e.checkVersion(os.Stat(e.Path))
}

func (e *Entry) checkVersion(info fs.FileInfo, statErr error) error {
	if errors.Is(statErr, fs.ErrNotExist) || statErr == nil && getFileVersion(info) != e.version {
		return fmt.Errorf("%s: %w", e.Path, ErrChanged)
	}
	return statErr
}
