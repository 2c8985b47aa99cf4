package fingerprint

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// copyVersion is the first byte of the fingerprint of a copy. The varints of its originals' content IDs follow, the nearest first.
	// Once a local source has the same bytes, that record follows the source's fingerprint, in place of its flags.
	copyVersion = 2
	// maxOriginals bounds those IDs. Without the others, a copy is only protected sooner.
	maxOriginals = 8
)

// RecordCopy returns the fingerprint for a copy of the file with the given fingerprint and content ID.
// It is nil unless that file's source was removed, or it is such a copy itself.
func RecordCopy(original []byte, contentID uint64) []byte {
	earlier := ListOriginals(original)
	if len(earlier) == 0 && !IsMarkedForRemoval(original) {
		return nil
	}
	record := binary.AppendUvarint([]byte{copyVersion}, contentID)
	for _, id := range earlier[:min(len(earlier), maxOriginals-1)] {
		record = binary.AppendUvarint(record, id)
	}
	return record
}

// GetCopyRecord returns the result of [RecordCopy] that fingerprint is or contains, or nil.
func GetCopyRecord(fingerprint []byte) []byte {
	if fields, flags := splitFingerprint(fingerprint); fields != nil {
		fingerprint = flags
	}
	if !bytes.HasPrefix(fingerprint, []byte{copyVersion}) {
		return nil
	}
	return fingerprint
}

// InheritCopyRecord returns fingerprint with record, unless it has a record or the removal flag already.
func InheritCopyRecord(fingerprint, record []byte) []byte {
	if GetCopyRecord(fingerprint) != nil || IsMarkedForRemoval(fingerprint) {
		return fingerprint
	}
	if fields, flags := splitFingerprint(fingerprint); fields == nil || len(flags) > 0 {
		return record
	}
	return slices.Concat(fingerprint, record)
}

// ListOriginals returns the content IDs in the copy record of fingerprint, or nil if it has none.
func ListOriginals(fingerprint []byte) (contentIDs []uint64) {
	rest, isCopy := bytes.CutPrefix(GetCopyRecord(fingerprint), []byte{copyVersion})
	for isCopy && len(rest) > 0 && len(contentIDs) < maxOriginals {
		id, length := binary.Uvarint(rest)
		if length <= 0 {
			return nil
		}
		contentIDs, rest = append(contentIDs, id), rest[length:]
	}
	return contentIDs
}
