package destination

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// An edit may keep a file's size and modification time. So the log also has the file's ctime, which no edit keeps, and a digest
// of its extents' digests. That decides once the ctime has changed, as it does with a rename, a link or a chmod too.

const (
	// localExtentShift is log2 of the extent length for a file whose own extents have no common length that is a power of two.
	localExtentShift = 26
	maxExtentShift   = 62
)

// contentSummary has a digest of the digests of a file's ranges of 1<<shift bytes. That is empty if the file could not be read.
type contentSummary struct {
	shift  int
	digest string
}

func newDetailRecord(stat unix.Stat_t, kind string, value any) deliveryRecord {
	return newNameRecord(fmt.Sprintf("%d/%d.%d/%s/%v", stat.Size, stat.Mtim.Sec, stat.Mtim.Nsec, kind, value))
}

func newChangeTimeRecord(stat unix.Stat_t) deliveryRecord {
	return newDetailRecord(stat, "ctime", fmt.Sprintf("%d/%d.%d", stat.Ino, stat.Ctim.Sec, stat.Ctim.Nsec))
}

// recordContent logs the content of a file that was just published or kept. It does nothing without [Options.DeliveryLog].
func (t *Tree) recordContent(final entry, summary contentSummary) {
	if t.options.DeliveryLog == nil || summary.digest == "" {
		return
	}
	if stat, err := final.stat(); err == nil && stat.Size > 0 {
		t.options.DeliveryLog.addRecords(
			newDetailRecord(stat, "shift", summary.shift), newDetailRecord(stat, "content", summary.digest), newChangeTimeRecord(stat))
	}
}

// hasOtherContent takes a file whose size and modification time are in the log. It is false if recordContent never saw that.
func (t *Tree) hasOtherContent(name string, stat unix.Stat_t) (isOther bool) {
	log := t.options.DeliveryLog
	if !hasType(stat, unix.S_IFREG) || log.hasRecord(newChangeTimeRecord(stat)) {
		return false
	}
	for shift := range maxExtentShift + 1 {
		if !log.hasRecord(newDetailRecord(stat, "shift", shift)) {
			continue
		}
		if log.hasRecord(newDetailRecord(stat, "content", t.readDigest(name, stat, shift))) {
			log.addRecords(newChangeTimeRecord(stat))
			return false
		}
		isOther = true
	}
	return isOther
}

// readDigest returns the digest of a regular file's contentSummary, or the target of a symlink. It returns "" if it cannot read that.
func (t *Tree) readDigest(name string, stat unix.Stat_t, shift int) (digest string) {
	if hasType(stat, unix.S_IFLNK) {
		_ = t.withParent(name, func(link entry) error {
			digest = link.readLink()
			return nil
		})
	} else if hasType(stat, unix.S_IFREG) {
		if file, err := t.openFile(name); err == nil {
			defer file.Close()
			digest = summarizeFile(file, stat.Size, shift).digest
		}
	}
	return digest
}

// summarizeContent takes a file that has extents. It reads file only if an extent but the last has another length than 1<<shift.
// The result is zero if the tree has no use for it.
func (t *Tree) summarizeContent(file io.ReaderAt, size int64, extents extentSeq) contentSummary {
	if !t.setsLabels || extents == nil {
		return contentSummary{}
	}
	hasher, shift := sha256.New(), 0
	for extent, err := range extents {
		if extent.Offset == 0 {
			shift = bits.Len64(uint64(extent.Length - 1))
		}
		if err != nil || extent.Length != min(1<<shift, size-extent.Offset) {
			return summarizeFile(file, size, localExtentShift)
		}
		hasher.Write(extent.Digest[:])
	}
	return contentSummary{shift, hex.EncodeToString(hasher.Sum(nil))}
}

func summarizeFile(file io.ReaderAt, size int64, shift int) contentSummary {
	hasher := sha256.New()
	for offset := int64(0); offset < size; offset += 1 << shift {
		digest, err := computeRangeDigest(file, offset, min(1<<shift, size-offset))
		if err != nil {
			return contentSummary{}
		}
		hasher.Write(digest[:])
	}
	return contentSummary{shift, hex.EncodeToString(hasher.Sum(nil))}
}

func computeRangeDigest(file io.ReaderAt, start, length int64) (exnode.Digest, error) {
	var hashes exnode.BlockHashes
	buffer := make([]byte, min(length, hashBufferSize))
	for offset := start; offset < start+length; offset += hashBufferSize {
		data := buffer[:min(hashBufferSize, start+length-offset)]
		if _, err := file.ReadAt(data, offset); err != nil {
			return exnode.Digest{}, err
		}
		hashes = hashes.AppendBlocks(data)
	}
	return hashes.Digest(), nil
}
