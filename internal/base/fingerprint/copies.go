package fingerprint

import (
	"bytes"
	"encoding/binary"
)

const (
	// copyVersion is the first byte of the fingerprint of a copy. The varints of its originals' content IDs follow, the nearest first.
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

// ListOriginals returns the content IDs in a result of [RecordCopy], and nil for any other fingerprint.
func ListOriginals(fingerprint []byte) (contentIDs []uint64) {
	rest, isCopy := bytes.CutPrefix(fingerprint, []byte{copyVersion})
	for isCopy && len(rest) > 0 && len(contentIDs) < maxOriginals {
		id, length := binary.Uvarint(rest)
		if length <= 0 {
			return nil
		}
		contentIDs, rest = append(contentIDs, id), rest[length:]
	}
	return contentIDs
}
