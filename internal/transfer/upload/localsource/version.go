package localsource

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// fileVersion changes whenever a file's content does, on a filesystem that keeps a real ctime: no
// system call can set that back.
type fileVersion struct {
	Device, Inode                      uint64
	ChangeTime, ModificationTime, Size int64
}

func getFileVersion(info fs.FileInfo) fileVersion {
	version := fileVersion{ModificationTime: info.ModTime().UnixNano(), Size: info.Size()}
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		version.Inode = status.Ino
		version.Device, version.ChangeTime = getDeviceAndChangeTime(status)
	}
	return version
}

func (v fileVersion) getIdentity() fingerprint.Identity {
	return fingerprint.Identity{Inode: v.Inode, ModificationTime: v.ModificationTime, Size: v.Size}
}

// GetIdentity returns the part of the entry's version that a rename or a new hard link keeps.
func (e *Entry) GetIdentity() fingerprint.Identity { return e.version.getIdentity() }

// Fingerprint identifies this version of the file. See [fingerprint.IsSame]. If a read has begun while the file may
// have had a writer, it has a ctime of zero, so that no later status matches it.
func (e *Entry) Fingerprint() []byte {
	changeTime := e.version.ChangeTime
	if e.mayHaveHadWriter.Load() {
		changeTime = 0
	}
	encoded := append(make([]byte, 0, 48), fingerprint.FormatVersion)
	encoded = binary.AppendUvarint(encoded, e.version.Device)
	encoded = binary.AppendUvarint(encoded, e.version.Inode)
	encoded = binary.AppendVarint(encoded, changeTime)
	encoded = binary.AppendVarint(encoded, changeTime-e.version.ModificationTime)
	return binary.AppendVarint(encoded, e.version.Size)
}

// EncodeSharedVersion identifies this version of the file on every host that mounts its filesystem. Device numbers
// differ among hosts, and so may the inode numbers of a filesystem whose times are not trusted.
func (e *Entry) EncodeSharedVersion() []byte {
	version := e.version
	if version.Device = 0; !e.getFilesystem().hasChangeTime {
		version.Inode = 0
	}
	return fmt.Appendf(nil, "%x", version)
}

// HasReliableTimes reports whether every write to the file after a read changes its status. If not,
// only the content tells whether the file has changed.
func (e *Entry) HasReliableTimes() bool {
	return !e.mayHaveHadWriter.Load() && e.getFilesystem().keepsChangeTime(e.version.ChangeTime)
}

// filesystem is what is known about a type of filesystem. The zero value is an unknown type.
type filesystem struct {
	// hasChangeTime means that every write sets a file's ctime from a clock.
	hasChangeTime bool
	// hasWholeSeconds means that the filesystem keeps no fractions of a second.
	hasWholeSeconds bool
	// cachesStatus means that stat and read may answer from a cache, which an open refreshes. On FUSE the status also needs refreshStatus.
	cachesStatus bool
	// refusesLeases means that a refused lease does not show that the file has a writer.
	refusesLeases bool
	// hidesMappings means that a lease is granted although the file has a writable mapping.
	hidesMappings bool
	// isInMemory means that this kernel has the only copy of each file, and so sees every writer.
	isInMemory bool
	// isShared means that other hosts may write its files.
	isShared bool
}

// keepsChangeTime reports whether changeTime comes from a clock. A round one does not, where the filesystem has
// nanoseconds: it was written by an image builder, or comes from squashfs or FAT below an overlay or an export.
func (f filesystem) keepsChangeTime(changeTime int64) bool {
	return f.hasChangeTime && (f.hasWholeSeconds || changeTime%int64(10*time.Millisecond) != 0)
}

func (e *Entry) getFilesystem() filesystem {
	filesystems := &e.source.tree.filesystems
	if known, isKnown := filesystems.Load(e.version.Device); isKnown {
		return known.(filesystem) //nolint:forcetypeassert // the map has no other values
	}
	identified, err := identifyFilesystem(e.Path)
	if err == nil && e.Mode().Type() != fs.ModeSymlink { // the target of a link may be on another device
		filesystems.Store(e.version.Device, identified)
	}
	return identified
}
