// Package fingerprint interprets the source fingerprint of an exNode, which identifies the version of the local file that was saved.
package fingerprint

import (
	"bytes"
	"encoding/binary"
)

const (
	// FormatVersion is the first byte. Five varints follow, of which the first is the device number, and then the flags.
	FormatVersion = 1
	removalFlag   = 1
)

// splitFingerprint returns the fields after the device number, and the flags after those. Both are nil if it is malformed.
func splitFingerprint(fingerprint []byte) (fields, flags []byte) {
	const fieldCount = 5
	flags, isValid := bytes.CutPrefix(fingerprint, []byte{FormatVersion})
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

// IsSame reports whether two fingerprints were taken from one version, which implies equal content
// if its times are reliable. It ignores the device number, which differs between the hosts and mounts of one
// network filesystem.
func IsSame(a, b []byte) bool {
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

// InheritRemovalMark returns fingerprint with the removal flag, or marked if fingerprint is malformed or has unknown flags.
func InheritRemovalMark(fingerprint, marked []byte) []byte {
	for _, candidate := range [][]byte{fingerprint, MarkForRemoval(bytes.Clone(fingerprint))} {
		if IsMarkedForRemoval(candidate) {
			return candidate
		}
	}
	return marked
}

// Identity is the part of a fingerprint that a rename keeps.
type Identity struct {
	Inode                  uint64
	ModificationTime, Size int64
}

// GetIdentity reports false if fingerprint is malformed.
func GetIdentity(fingerprint []byte) (Identity, bool) {
	fields, _ := splitFingerprint(fingerprint)
	reader := bytes.NewReader(fields)
	inode, _ := binary.ReadUvarint(reader)
	changeTime, _ := binary.ReadVarint(reader)
	changeDelay, _ := binary.ReadVarint(reader)
	size, err := binary.ReadVarint(reader)
	return Identity{inode, changeTime - changeDelay, size}, err == nil
}

// HasSameDevice reports whether two fingerprints for which [IsSame] holds have one device number.
func HasSameDevice(a, b []byte) bool {
	aDevice, _ := binary.Uvarint(a[1:])
	bDevice, _ := binary.Uvarint(b[1:])
	return aDevice == bDevice
}
