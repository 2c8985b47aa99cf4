package fingerprint

import "encoding/binary"

// GetChangeTime returns the source's ctime in Unix nanoseconds, or zero if fingerprint is malformed.
func GetChangeTime(fingerprint []byte) int64 {
	fields, _ := splitFingerprint(fingerprint)
	_, inodeLength := binary.Uvarint(fields)
	changeTime, _ := binary.Varint(fields[inodeLength:])
	return changeTime
}
