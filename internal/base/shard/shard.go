// Package shard divides the bytes of a transfer among hosts that do not talk to each other.
//
// The owner of a byte depends only on its file's path and size, its offset, and the number of shards.
// All hosts of one transfer must compute the same owners, so a change to the rule breaks transfers between releases.
package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/exnode"
)

const (
	// MaxCount bounds the uploads that one command of the catalog visits for a shard.
	MaxCount = 1 << 10
	// minPieceSize is the least size of an automatic extent. Smaller pieces would cost rows in the catalog.
	minPieceSize = 4 << 20

	digits      = "0123456789"
	goldenRatio = 0x9e3779b97f4a7c15 // its fraction, times 2^64
	// counterBase is not 10, so that each carry moves a series whose stride is close to a whole turn, as 144 is.
	counterBase = 11
)

// Shard is number Index, from 0, of Count hosts. With a Count below 2, it owns everything.
type Shard struct{ Index, Count int }

// Parse takes a text of the form I/N.
func Parse(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || count < 1 {
		return Shard{}, fmt.Errorf("shard %q is malformed, expected I/N with I from 0 to N-1, such as 0/4", text)
	}
	return Shard{index, count}, Shard{index, count}.Validate()
}

// Validate accepts the zero value.
func (s Shard) Validate() error {
	if s.Count < 0 || s.Count > MaxCount || s.Index < 0 || s.Index >= max(s.Count, 1) {
		return fmt.Errorf("shard %v is out of range, expected I/N with I from 0 to N-1 and N up to %d", s, MaxCount)
	}
	return nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// IsDivided reports whether there are other shards.
func (s Shard) IsDivided() bool { return s.Count > 1 }

// JoinDirectory returns the subdirectory of localDirectory that belongs to this shard alone, or localDirectory if there is no other.
func (s Shard) JoinDirectory(localDirectory string) string {
	if !s.IsDivided() {
		return localDirectory
	}
	return filepath.Join(localDirectory, fmt.Sprintf("shard-%d-of-%d", s.Index, s.Count))
}

// Owns reports whether the shard does what only one may do for path. That one has the first piece of a file.
func (s Shard) Owns(path string) bool { return s.getPieceIndex(path) == 0 }

// getPieceIndex places a path on a circle by a hash, and turns it by the golden ratio for each step of its last number. Files that differ only
// in that number, as outputs and ranks do, then spread more evenly than by a hash alone (journal/shards.md).
func (s Shard) getPieceIndex(path string) int64 {
	if !s.IsDivided() {
		return 0
	}
	end := len(path)
	if extension := filepath.Ext(path); strings.Trim(extension, "."+digits) != "" { // the digit of ".h5" is no counter
		end -= len(extension)
	}
	end = strings.LastIndexAny(path[:end], digits) + 1
	start := len(strings.TrimRight(path[:end], digits))
	sum := sha256.Sum256([]byte(path[:start] + path[end:]))
	var steps uint64
	for _, digit := range []byte(path[start:end]) {
		steps = steps*counterBase + uint64(digit-'0')
	}
	first, _ := bits.Mul64(binary.BigEndian.Uint64(sum[:])+steps*goldenRatio, uint64(s.Count))
	return int64((first + uint64(s.Index)) % uint64(s.Count))
}

// Piece is the bytes in [Start, End) of a file that is cut into Count pieces, of which this is number Index, from 0.
type Piece struct {
	Start, End   int64
	Index, Count int
}

// GetLength returns the number of bytes.
func (p Piece) GetLength() int64 { return p.End - p.Start }

// CountPieces returns the number of shards that have a share of a file of size bytes.
func (s Shard) CountPieces(size int64) int {
	return int(max(1, min(size/minPieceSize, int64(s.Count))))
}

// FindPiece reports false if the shard has no share of the file. Each shard has at most one piece, and all are about equally long.
func (s Shard) FindPiece(path string, size int64) (_ Piece, found bool) {
	index, count := s.getPieceIndex(path), int64(s.CountPieces(size))
	if index >= count {
		return Piece{}, false
	}
	blockCount := (size + exnode.BlockSize - 1) / exnode.BlockSize
	getOffset := func(index int64) int64 { return min(size, blockCount*index/count*exnode.BlockSize) }
	return Piece{Start: getOffset(index), End: getOffset(index + 1), Index: int(index), Count: int(count)}, true
}
