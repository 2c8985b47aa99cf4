package rowstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A snapshot is snapshotMagic followed by chunks. A chunk is a 4-byte length,
// a 4-byte CRC-32C of all payloads so far, and a payload of length-prefixed
// keys and values in key order. An empty chunk ends the snapshot.
const (
	snapshotMagic     = "depotfs catalog snapshot 6\n"
	chunkHeaderSize   = 8
	targetChunkLength = 1 << 20
	maxChunkLength    = 256 << 20
)

var (
	// Earlier versions have the same chunks. The state record names the format of their rows.
	readableMagics = []string{
		snapshotMagic, "depotfs catalog snapshot 5\n", "depotfs catalog snapshot 4\n",
		"depotfs catalog snapshot 3\n", "depotfs catalog snapshot 2\n", "depotfs catalog snapshot 1\n",
	}

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// WriteSnapshot streams all rows and adds them to digest. It returns the number of bytes written.
func WriteSnapshot(r *Reader, destination io.Writer, digest *Digest) (int64, error) {
	writer := snapshotWriter{destination: destination}
	writer.write([]byte(snapshotMagic))
	err := r.VisitRows(AllKeys, func(rowKey, value []byte) bool {
		digest.AddRow(rowKey, value)
		writer.writeRow(rowKey, value)
		return writer.err == nil
	})
	if err != nil {
		return writer.byteCount, err
	}
	if len(writer.payload) > 0 {
		writer.flushChunk()
	}
	writer.flushChunk()
	return writer.byteCount, writer.err
}

// snapshotWriter encodes chunks. After a failed write it does nothing.
type snapshotWriter struct {
	destination io.Writer
	payload     []byte
	checksum    uint32
	byteCount   int64
	err         error
}

func (w *snapshotWriter) writeRow(rowKey, value []byte) {
	w.payload = protowire.AppendBytes(protowire.AppendBytes(w.payload, rowKey), value)
	if len(w.payload) >= targetChunkLength {
		w.flushChunk()
	}
}

func (w *snapshotWriter) flushChunk() {
	w.checksum = crc32.Update(w.checksum, castagnoli, w.payload)
	w.write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(w.payload))), w.checksum))
	w.write(w.payload)
	w.payload = w.payload[:0]
}

func (w *snapshotWriter) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		count, err := w.destination.Write(data)
		w.byteCount, w.err = w.byteCount+int64(count), err
	}
}

// ReadSnapshot calls visit with each row of a snapshot. It fails if the
// snapshot is truncated or damaged. visit must not retain its arguments.
func ReadSnapshot(source io.Reader, visit func(rowKey, value []byte) error) error {
	chunks := chunkReader{source: bufio.NewReader(source)}
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(chunks.source, magic); err != nil {
		return fmt.Errorf("read snapshot header: %w", err)
	}
	if !slices.Contains(readableMagics, string(magic)) {
		return fmt.Errorf("snapshot starts with %q, expected %q", magic, snapshotMagic)
	}
	for {
		payload, err := chunks.readChunk()
		if err != nil || len(payload) == 0 {
			return err
		}
		if err := visitRows(payload, visit); err != nil {
			return err
		}
	}
}

func visitRows(payload []byte, visit func(rowKey, value []byte) error) error {
	for len(payload) > 0 {
		var fields [2][]byte
		for index := range fields {
			field, length := protowire.ConsumeBytes(payload)
			if length < 0 {
				return fmt.Errorf("decode snapshot row: %w", protowire.ParseError(length))
			}
			fields[index], payload = field, payload[length:]
		}
		if err := visit(fields[0], fields[1]); err != nil {
			return err
		}
	}
	return nil
}

type chunkReader struct {
	source   io.Reader
	checksum uint32
}

func (r *chunkReader) readChunk() ([]byte, error) {
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return nil, fmt.Errorf("snapshot is truncated: %w", err)
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxChunkLength {
		return nil, fmt.Errorf("snapshot chunk has %d bytes, the limit is %d", length, maxChunkLength)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return nil, fmt.Errorf("snapshot is truncated: %w", err)
	}
	if r.checksum = crc32.Update(r.checksum, castagnoli, payload); r.checksum != binary.BigEndian.Uint32(header[4:]) {
		return nil, errors.New("snapshot chunk does not match its checksum")
	}
	return payload, nil
}
