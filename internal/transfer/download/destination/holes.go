package destination

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// holeSize is the shortest run of zeros that is left as a hole.
const holeSize = exnode.BlockSize

var zeroBlock [holeSize]byte

func isZero(data []byte) bool { return bytes.Equal(data, zeroBlock[:len(data)]) }

// writeSparsely passes to write the parts of data that file does not hold already as zeros. It reads
// the file to find out, because a resumed download or a prefetch may have left other bytes there.
func writeSparsely(file io.ReaderAt, offset int64, data []byte, write writeFunc) error {
	var existing []byte
	runStart, position := 0, 0
	for block := range slices.Chunk(data, holeSize) {
		blockStart := position
		position += len(block)
		if len(block) < holeSize || !isZero(block) {
			continue
		}
		existing = slices.Grow(existing, holeSize)
		length, err := file.ReadAt(existing[:holeSize], offset+int64(blockStart))
		if err != nil && !errors.Is(err, io.EOF) || !isZero(existing[:length]) {
			continue
		}
		if runStart < blockStart {
			if err := write(offset+int64(runStart), data[runStart:blockStart]); err != nil {
				return err
			}
		}
		runStart = position
	}
	if runStart == len(data) {
		return nil
	}
	return write(offset+int64(runStart), data[runStart:])
}
