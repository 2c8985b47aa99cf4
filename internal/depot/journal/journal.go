// Package journal is a checksummed log that keeps working on a full disk.
//
// It alternates between two files of equal size whose blocks are written in
// advance. Frames are appended to the active file until it is full; then the
// owner writes a snapshot of its state to the other, which becomes active. Only
// Resize needs free disk space.
//
// A file is a header and a sequence of frames, all integers big-endian:
//
//	header: magic[8] generation[8] crc32c[4], padded to 4096 bytes
//	frame:  generation[8] length[4] crc32c[4] payload[length]
//
// The header is written after the snapshot is synced, so it is the commit point
// of a rewrite. It is then copied to offset 2048 of the other file. That copy
// tells a header that was zeroed later from one that was never written.
//
// The generation is a counter followed by 32 random bits. It tells current
// frames from leftovers, and lets replay find the frame after a damaged one, so
// that one bad sector does not cost the rest of the log.
package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// FileCount is the number of files, each of [Journal.GetSize] bytes.
const FileCount = 2

// FileNames are the names of the files in the journal's directory.
var FileNames = [FileCount]string{"journal.0", "journal.1"}

// ErrNoSnapshot means that neither file has a committed snapshot.
var ErrNoSnapshot = errors.New("neither journal file has a valid header")

// Journal is not safe for concurrent use.
type Journal struct {
	files      [FileCount]disk.File
	size       int64 // of each file
	active     int
	generation uint64
	// end is the offset of the next frame. It is zero when the active file's
	// content is uncertain: before the first Rewrite and after any failure.
	end int64
	// replayedEnd is the offset after the last replayed frame, until the first Rewrite.
	replayedEnd int64
	tail        []byte // the last bytes before end

	endFile     disk.File // nil if it could not be opened
	recordedEnd endRecord // as Replay found it
}

// Open opens or durably creates the journal's files. The first write must be a Rewrite.
func Open(fileSystem disk.FileSystem, directory string) (_ *Journal, err error) {
	journal := &Journal{size: math.MaxInt64}
	defer func() {
		if err != nil {
			journal.Close()
		}
	}()
	for index, name := range FileNames {
		if journal.files[index], err = fileSystem.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE); err != nil {
			return nil, err
		}
		info, err := journal.files[index].Stat()
		if err != nil {
			return nil, err
		}
		journal.size = min(journal.size, info.Size)
	}
	if file, err := fileSystem.OpenFile(filepath.Join(directory, EndFileName), os.O_RDWR|os.O_CREATE); err == nil { // the disk may be full
		journal.endFile = file
	}
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return nil, err
	}
	return journal, nil
}

// Replay passes the payload of each intact frame to apply, in order, and returns
// the number of damaged frames that it skipped. A torn last frame is one of them.
func (j *Journal) Replay(apply func(payload []byte) error) (damagedCount int, err error) {
	j.recordedEnd = j.readEndRecord()
	for index, file := range j.files {
		generation, err := readGeneration(file, j.files[1-index])
		if err != nil {
			return 0, err
		}
		if generation > j.generation {
			j.active, j.generation = index, generation
		}
	}
	if j.generation == 0 {
		return 0, ErrNoSnapshot
	}
	// A process that was killed may have left the header unsynced, and the next Rewrite erases the other one.
	if err := j.files[j.active].SyncData(); err != nil {
		return 0, err
	}
	content, err := disk.ReadAll(j.files[j.active])
	if err != nil {
		return 0, err
	}
	return scanFrames(content[min(headerSize, len(content)):], j.generation, func(payload []byte) error {
		j.replayedEnd = int64(cap(content) - cap(payload) + len(payload)) // payload is a subslice of content
		return apply(payload)
	})
}

// readGeneration returns the generation of the snapshot that file has committed, or zero if it has none.
func readGeneration(file, other disk.File) (uint64, error) {
	header, err := readHeader(file, 0)
	if generation := parseHeader(header); generation != 0 || err != nil {
		return generation, err
	}
	headerCopy, err := readHeader(other, headerCopyOffset)
	if err != nil {
		return 0, err
	}
	// A copy proves the commit, whatever is left of file. Without one, an erased header is that of an interrupted rewrite.
	if generation := parseHeader(headerCopy); generation != 0 || bytes.Equal(header, make([]byte, len(header))) {
		return generation, nil
	}
	content, err := disk.ReadAll(file)
	generation := parseFrameGeneration(content[min(headerSize, len(content)):])
	// The header was written and then damaged. Ignoring the file would undo every change since the previous snapshot.
	return generation, err
}

// readHeader returns zeros in place of what lies past the end of file.
func readHeader(file disk.File, offset int64) ([]byte, error) {
	header := make([]byte, len(encodeHeader(0)))
	if _, err := file.ReadAt(header, offset); err != nil && !errors.Is(err, io.EOF) {
		return header, err
	}
	return header, nil
}

// GetSize returns the size of each file.
func (j *Journal) GetSize() int64 { return j.size }

// CanAppend reports whether Append may be called with a payload of the given size.
func (j *Journal) CanAppend(payloadSize int) bool {
	return j.end > 0 && j.end+frameHeaderSize+int64(payloadSize) <= j.size
}

// Append durably adds one frame.
func (j *Journal) Append(payload []byte) error {
	var err error
	if j.end, err = j.writeFrames(j.files[j.active], j.end, [][]byte{payload}); err == nil {
		j.writeEndRecord()
	}
	return err
}

// Rewrite atomically and durably replaces all frames.
func (j *Journal) Rewrite(payloads [][]byte) error {
	j.end = 0
	j.generation = (max(j.generation, j.recordedEnd.generation)>>32+1)<<32 | uint64(rand.Uint32())
	spare := j.files[1-j.active]
	// A rewrite that reported failure may still have left the newest header here.
	if err := writeHeader(spare, 0, make([]byte, headerSize)); err != nil {
		return err
	}
	end, err := j.writeFrames(spare, headerSize, payloads)
	if err != nil {
		return err
	}
	if err := writeHeader(spare, 0, encodeHeader(j.generation)); err != nil {
		return err
	}
	// The rewrite is committed, so a fault of the older file must not fail it.
	_ = writeHeader(j.files[j.active], headerCopyOffset, encodeHeader(j.generation))
	j.active, j.end, j.replayedEnd = 1-j.active, end, 0
	j.writeEndRecord()
	return nil
}

// writeFrames returns the offset after the frames, or zero and an error.
func (j *Journal) writeFrames(file disk.File, offset int64, payloads [][]byte) (int64, error) {
	var frame []byte
	for _, payload := range payloads {
		frame = appendFrame(frame[:0], j.generation, payload)
		if _, err := file.WriteAt(frame, offset); err != nil {
			return 0, err
		}
		offset += int64(len(frame))
	}
	if err := file.SyncData(); err != nil {
		return 0, err
	}
	j.tail = append(j.tail[:0], frame[max(0, len(frame)-tailSize):]...)
	return offset, nil
}

func writeHeader(file disk.File, offset int64, header []byte) error {
	if _, err := file.WriteAt(header, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// Resize durably sets the size of both files. It never cuts off a current frame,
// provided that it shrinks only after a replay or a successful write.
func (j *Journal) Resize(size int64) error {
	size = max(size, j.end, j.replayedEnd)
	j.size = min(j.size, size)
	for _, file := range j.files {
		if err := resizeFile(file, size); err != nil {
			return fmt.Errorf("resize journal to %d bytes: %w", size, err)
		}
	}
	j.size = size
	return nil
}

func resizeFile(file disk.File, size int64) error {
	info, err := file.Stat()
	offset := info.Size
	if err != nil {
		return err
	} else if offset > size {
		return file.Truncate(size)
	}
	// A file that has the size already is synced too, because a call that failed or was killed may have left it so.
	if err := writeZeros(file, offset, size); err != nil {
		// Blocks whose write has failed must not count as reserved.
		return errors.Join(err, file.Truncate(offset))
	}
	return nil
}

// writeZeros durably fills file from offset to size. Real zeros, unlike fallocate, spare later appends a file system transaction.
func writeZeros(file disk.File, offset, size int64) error {
	zeros := make([]byte, min(size-offset, 256<<10))
	for ; offset < size; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), size-offset)], offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// Close closes the files. Everything written is already durable.
func (j *Journal) Close() {
	for _, file := range append(j.files[:], j.endFile) {
		if file != nil {
			_ = file.Close()
		}
	}
}
