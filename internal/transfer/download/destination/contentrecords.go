package destination

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// An edit may keep a file's size and modification time. So the log also has the file's ctime, which no edit keeps, and a digest
// of its extents' digests. That decides once the ctime has changed, as it does with a rename, a link or a chmod too.

// localExtentShift is log2 of the extent length for a file whose own extents have no common length that is a power of two.
const localExtentShift = 26

func newDetailRecord(stat unix.Stat_t, kind string, value any) deliveryRecord {
	return newNameRecord(fmt.Sprintf("%d/%d.%d/%s/%v", stat.Size, stat.Mtim.Sec, stat.Mtim.Nsec, kind, value))
}

func newChangeTimeRecord(stat unix.Stat_t) deliveryRecord {
	return newDetailRecord(stat, "ctime", fmt.Sprintf("%d/%d.%d", stat.Ino, stat.Ctim.Sec, stat.Ctim.Nsec))
}

// RecordContent logs that the file name, which was just published or kept, has extents. It does nothing without [Options.DeliveryLog].
func (t *Tree) RecordContent(name string, extents iter.Seq2[exnode.Extent, error]) {
	log := t.options.DeliveryLog
	if log == nil {
		return
	}
	stat, err := t.statEntry(name)
	if err != nil || stat.Size == 0 {
		return
	}
	shift, digest, isRegular := summarizeExtents(extents, stat.Size)
	if !isRegular {
		shift = localExtentShift
		if digest, err = t.summarizeFile(name, stat.Size, shift); err != nil {
			return
		}
	}
	log.addRecords(newDetailRecord(stat, "shift", shift), newDetailRecord(stat, "content", digest), newChangeTimeRecord(stat))
}

// hasOtherContent takes a file whose size and modification time are in the log. It is false if RecordContent never saw that.
func (t *Tree) hasOtherContent(name string, stat unix.Stat_t) (isOther bool) {
	log := t.options.DeliveryLog
	if !hasType(stat, unix.S_IFREG) || log.hasRecord(newChangeTimeRecord(stat)) {
		return false
	}
	for shift := range 63 {
		if !log.hasRecord(newDetailRecord(stat, "shift", shift)) {
			continue
		}
		if digest, err := t.summarizeFile(name, stat.Size, shift); err == nil && log.hasRecord(newDetailRecord(stat, "content", digest)) {
			log.addRecords(newChangeTimeRecord(stat))
			return false
		}
		isOther = true
	}
	return isOther
}

// summarizeExtents is summarizeFile without reading, if every extent but the last has the length 1<<shift.
func summarizeExtents(extents iter.Seq2[exnode.Extent, error], size int64) (shift int, digest string, isRegular bool) {
	hasher := sha256.New()
	for extent, err := range extents {
		if extent.Offset == 0 {
			shift = bits.Len64(uint64(extent.Length - 1))
		}
		if err != nil || extent.Length != min(1<<shift, size-extent.Offset) {
			return 0, "", false
		}
		hasher.Write(extent.Digest[:])
	}
	return shift, fmt.Sprintf("%x", hasher.Sum(nil)), true
}

// summarizeFile returns a digest of the digests of the file's ranges of 1<<shift bytes.
func (t *Tree) summarizeFile(name string, size int64, shift int) (string, error) {
	hasher := sha256.New()
	err := t.withParent(name, func(target entry) error {
		file, err := target.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		for offset := int64(0); offset < size && err == nil; offset += 1 << shift {
			var digest exnode.Digest
			digest, err = computeRangeDigest(file, offset, min(1<<shift, size-offset))
			hasher.Write(digest[:])
		}
		return cmp.Or(err, file.Close())
	})
	return fmt.Sprintf("%x", hasher.Sum(nil)), err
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
