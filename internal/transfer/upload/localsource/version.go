package localsource

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"syscall"
	"time"
)

const (
	fingerprintVersion = 1
	removalFlag        = 1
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

func (v fileVersion) differsOnlyInChangeTime(other fileVersion) bool {
	isSameTime := v.ChangeTime == other.ChangeTime
	other.ChangeTime = v.ChangeTime
	return v == other && !isSameTime
}

// Fingerprint identifies this version of the file. See [IsSameFingerprint].
func (e *Entry) Fingerprint() []byte {
	fingerprint := append(make([]byte, 0, 48), fingerprintVersion)
	fingerprint = binary.AppendUvarint(fingerprint, e.version.Device)
	fingerprint = binary.AppendUvarint(fingerprint, e.version.Inode)
	fingerprint = binary.AppendVarint(fingerprint, e.version.ChangeTime)
	fingerprint = binary.AppendVarint(fingerprint, e.version.ChangeTime-e.version.ModificationTime)
	return binary.AppendVarint(fingerprint, e.version.Size)
}

// splitFingerprint returns the fields after the device number, and the flags after those. Both are nil if it is malformed.
func splitFingerprint(fingerprint []byte) (fields, flags []byte) {
	const fieldCount = 5
	flags, isValid := bytes.CutPrefix(fingerprint, []byte{fingerprintVersion})
	for index := range fieldCount {
		_, length := binary.Uvarint(flags)
		if !isValid || length <= 0 {
			return nil, nil
		}
		flags = flags[length:]
		if index == 0 {
			fields = flags
		}
	}
	return fields[:len(fields)-len(flags)], flags
}

// IsSameFingerprint reports whether two fingerprints were taken from one version, which implies equal content
// if [Entry.HasReliableTimes]. It ignores the device number, which differs between the hosts and mounts of one
// network filesystem.
func IsSameFingerprint(a, b []byte) bool {
	aFields, _ := splitFingerprint(a)
	bFields, _ := splitFingerprint(b)
	return aFields != nil && bytes.Equal(aFields, bFields)
}

// MarkForRemoval records in a fingerprint that the source is removed once it is saved.
func MarkForRemoval(fingerprint []byte) []byte { return append(fingerprint, removalFlag) }

// IsMarkedForRemoval reports whether fingerprint comes from [MarkForRemoval].
func IsMarkedForRemoval(fingerprint []byte) bool {
	_, flags := splitFingerprint(fingerprint)
	return bytes.Equal(flags, []byte{removalFlag})
}

// HasReliableTimes reports whether every write to the file after a read changes its status. If not,
// only the content tells whether the file has changed.
func (e *Entry) HasReliableTimes() bool {
	return e.getFilesystem().keepsChangeTime(e.version.ChangeTime)
}

// filesystem is what is known about a type of filesystem. The zero value is an unknown type.
type filesystem struct {
	// hasChangeTime means that every write sets a file's ctime from a clock.
	hasChangeTime bool
	// hasWholeSeconds means that the filesystem keeps no fractions of a second.
	hasWholeSeconds bool
	// cachesStatus means that stat may answer from a cache, which only an open refreshes.
	cachesStatus bool
	// isLocal means that no other host mounts the filesystem, so a lease shows every writer.
	isLocal bool
	// refusesLeases means that a refused lease does not show that the file has a writer.
	refusesLeases bool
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
