package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// EndFileName is the file that records how far the journal was synced:
//
//	generation[8] offset[8] crc32c[4]
//
// It is written after that sync and is never synced itself, so it is a lower bound. Without it,
// a journal that was truncated or replaced by an older copy looks like one whose writer crashed.
const EndFileName = "end-of-journal"

// tailSize is the number of last written bytes that HasLostFrames compares.
const tailSize = 32

// ErrFramesMissing means that the journal ends before a frame that was synced.
var ErrFramesMissing = errors.New("the journal has lost its last frames")

type endRecord struct {
	generation uint64
	offset     int64
}

func (r endRecord) encode() []byte {
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.generation), uint64(r.offset))
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
}

// readEndRecord returns the zero record if the file is missing, unreadable or torn.
func (j *Journal) readEndRecord() endRecord {
	if j.endFile == nil {
		return endRecord{}
	}
	content, _ := disk.ReadAll(j.endFile)
	if len(content) < len(endRecord{}.encode()) {
		return endRecord{}
	}
	record := endRecord{generation: binary.BigEndian.Uint64(content), offset: int64(binary.BigEndian.Uint64(content[generationSize:]))}
	if !bytes.HasPrefix(content, record.encode()) {
		return endRecord{}
	}
	return record
}

// writeEndRecord ignores failures, because the journal must work on a full disk.
func (j *Journal) writeEndRecord() {
	if j.endFile != nil {
		_, _ = j.endFile.WriteAt(endRecord{generation: j.generation, offset: j.end}.encode(), 0)
	}
}

// CheckEnd returns [ErrFramesMissing] if Replay ended before the last synced frame. Call it before the first Rewrite.
func (j *Journal) CheckEnd() error {
	if recorded := j.recordedEnd; recorded.generation > j.generation || recorded.generation == j.generation && recorded.offset > j.replayedEnd {
		return fmt.Errorf("%w: it ends at offset %d of generation %d, expected offset %d of generation %d",
			ErrFramesMissing, j.replayedEnd, j.generation>>32, recorded.offset, recorded.generation>>32)
	}
	return nil
}

// HasLostFrames reports whether another program has truncated or overwritten the
// active file since the last write. An Append would hide that, so the next write must be a Rewrite.
func (j *Journal) HasLostFrames() bool {
	if j.end == 0 {
		return false
	}
	stored := make([]byte, len(j.tail))
	count, err := j.files[j.active].ReadAt(stored, j.end-int64(len(stored)))
	return (err == nil || errors.Is(err, io.EOF)) && !bytes.Equal(stored[:count], j.tail)
}
