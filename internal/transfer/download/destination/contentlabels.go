package destination

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"iter"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// A delivery log knows only the files of its own download. So that a follower does not keep another download's file as the user's,
// a file in a followed directory has a label in an extended attribute: a digest of its name, modification time and extents, followed by
// the length and count of each run of equal extents, as uvarints. A file without a valid label is only kept.

const (
	labelAttribute = "user.depotfs.content"
	// followedAttribute is on the root of each tree that has had a delivery log.
	followedAttribute = "user.depotfs.followed"
	labelDigestSize   = 12
	maxLabelSize      = 256
)

func newLabelHash(name string, size, modTimeSeconds int64) hash.Hash {
	hasher := sha256.New()
	fmt.Fprintf(hasher, "%s/%d/%d/", path.Base(name), size, modTimeSeconds)
	return hasher
}

// prepareLabels turns labels on for a follower, and for any other download at or below a follower's root. The others do not pay for them.
func (t *Tree) prepareLabels() {
	if t.options.DeliveryLog != nil {
		_ = unix.Setxattr(t.root.Name(), followedAttribute, []byte("1"), 0) // without it, the files of other downloads are only kept
		t.setsLabels.Store(true)
		return
	}
	directory, err := filepath.EvalSymlinks(t.root.Name())
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	for ; err == nil && directory != "/"; directory = filepath.Dir(directory) {
		if _, err := unix.Getxattr(directory, followedAttribute, nil); err == nil {
			t.setsLabels.Store(true)
		}
	}
}

func (p *Partial) setLabel(size int64, attributes exnode.Attributes) {
	if p.Extents == nil || !p.tree.setsLabels.Load() {
		return
	}
	label, isValid := encodeLabel(newLabelHash(p.name, size, attributes.ModTime.Unix()), p.Extents)
	if isValid && errors.Is(unix.Fsetxattr(int(p.file.Fd()), labelAttribute, label, 0), unix.ENOTSUP) {
		p.tree.setsLabels.Store(false)
	}
}

func encodeLabel(hasher hash.Hash, extents iter.Seq2[exnode.Extent, error]) (label []byte, isValid bool) {
	var runs []byte
	var length, count uint64
	endRun := func() { runs = binary.AppendUvarint(binary.AppendUvarint(runs, length), count) }
	for extent, err := range extents {
		if err != nil || labelDigestSize+len(runs)+4*binary.MaxVarintLen64 > maxLabelSize {
			return nil, false
		}
		if count > 0 && uint64(extent.Length) != length {
			endRun()
			count = 0
		}
		length, count = uint64(extent.Length), count+1
		hasher.Write(extent.Digest[:])
	}
	endRun()
	return append(hasher.Sum(nil)[:labelDigestSize], runs...), true
}

// hasValidLabel reports whether the regular file name is as some download has left it. It reads all of a labelled file.
func (t *Tree) hasValidLabel(name string, stat unix.Stat_t) bool {
	return hasType(stat, unix.S_IFREG) && t.withParent(name, func(target entry) error {
		file, err := target.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		label := make([]byte, maxLabelSize)
		length, err := unix.Fgetxattr(int(file.Fd()), labelAttribute, label)
		if err != nil || length < labelDigestSize {
			return cmp.Or(err, errDifferent)
		}
		return checkLabel(file, stat.Size, label[:length], newLabelHash(name, stat.Size, stat.Mtim.Sec))
	}) == nil
}

func checkLabel(file *os.File, size int64, label []byte, hasher hash.Hash) error {
	offset := int64(0)
	for runs := bytes.NewReader(label[labelDigestSize:]); runs.Len() > 0; {
		length, lengthErr := binary.ReadUvarint(runs)
		count, countErr := binary.ReadUvarint(runs)
		for ; count > 0; count, offset = count-1, offset+int64(length) {
			if lengthErr != nil || countErr != nil || length == 0 || length > uint64(size-offset) {
				return errDifferent
			}
			digest, err := computeRangeDigest(file, offset, int64(length))
			if err != nil {
				return err
			}
			hasher.Write(digest[:])
		}
	}
	if offset != size || !bytes.HasPrefix(label, hasher.Sum(nil)[:labelDigestSize]) {
		return errDifferent
	}
	return nil
}
