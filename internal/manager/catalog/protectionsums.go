package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// A directory's record has a hash of its own protection, and the sum, modulo 2^64, of those of the directories below it.
// The sum shows in constant space whether all of those have one given protection, so a uniform tree needs no search.
// A directory that backfillGuards has not reached yet adds zero, and so differs from every protection.

// hashProtection ignores what no reservation depends on: all but the group of a directory that hides nothing.
func hashProtection(p protection) uint64 {
	text := fmt.Appendf(nil, "%q", p.group)
	if p.hidesAnything() {
		text = fmt.Appendf(text, " %q %o %t", p.owner, p.mode, p.modePendingFrom == anyUpload)
	}
	digest := sha256.Sum256(text)
	return binary.BigEndian.Uint64(digest[:])
}

func (t *transaction) setProtectionHash(id DirectoryID, hash uint64) error {
	if id <= lastReservedDirectory || t.predatesFormat(5) {
		return nil
	}
	directory, err := t.getDirectory(id)
	if err == nil && hash != directory.protectionHash {
		t.getTreeChange(directory.parent).protectionSum += hash - directory.protectionHash
		directory.protectionHash, t.changedDirectories[id] = hash, directory
	}
	return err
}

// mayHaveProtectedSubdirectory is false only if no descendant of the directory, whose entry is given, needs a reservation.
func (d *Directory) mayHaveProtectedSubdirectory(entry Entry) bool {
	directoryCount := uint64(d.summary.sumTotals().Directories)
	for _, inherited := range []protection{entry.getProtection(), {group: entry.Group, mode: 0o755}, {mode: 0o755}} {
		if d.protectionSum == directoryCount*hashProtection(inherited) {
			return false
		}
	}
	return true
}
