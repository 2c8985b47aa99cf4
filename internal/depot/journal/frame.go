package journal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	magic      = "depotjl1"
	headerSize = 4096
	// headerCopyOffset is where the padding of a header holds a copy of the other file's newer one.
	headerCopyOffset = 2048
	generationSize   = 8
	frameHeaderSize  = generationSize + 4 + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func encodeHeader(generation uint64) []byte {
	header := binary.BigEndian.AppendUint64([]byte(magic), generation)
	return binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

// parseHeader returns the generation in header, or zero if header is not valid.
func parseHeader(header []byte) uint64 {
	generation := binary.BigEndian.Uint64(header[len(magic):])
	if !bytes.HasPrefix(header, encodeHeader(generation)) {
		return 0
	}
	return generation
}

// parseFrameGeneration returns the generation of the frame at the start of content, or zero if it is damaged.
func parseFrameGeneration(content []byte) uint64 {
	if payload, _ := cutPayload(content[min(generationSize, len(content)):]); len(payload) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(content)
}

func appendFrame(buffer []byte, generation uint64, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, generation)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.BigEndian.AppendUint32(buffer, crc32.Checksum(payload, castagnoli))
	return append(buffer, payload...)
}

func scanFrames(content []byte, generation uint64, apply func(payload []byte) error) (damagedCount int, err error) {
	marker := binary.BigEndian.AppendUint64(nil, generation)
	for {
		var isFound bool
		if _, content, isFound = bytes.Cut(content, marker); !isFound {
			return damagedCount, nil
		}
		var payload []byte
		if payload, content = cutPayload(content); len(payload) == 0 {
			damagedCount++
		} else if err := apply(payload); err != nil {
			return damagedCount, err
		}
	}
}

// cutPayload parses what follows a frame's generation. It consumes nothing from a damaged frame.
func cutPayload(content []byte) (payload, rest []byte) {
	const fieldsSize = frameHeaderSize - generationSize
	if len(content) < fieldsSize {
		return nil, content
	}
	length, checksum, body := binary.BigEndian.Uint32(content), binary.BigEndian.Uint32(content[4:]), content[fieldsSize:]
	if int64(length) > int64(len(body)) || crc32.Checksum(body[:length], castagnoli) != checksum {
		return nil, content
	}
	return body[:length], body[length:]
}
