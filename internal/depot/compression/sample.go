package compression

import (
	"encoding/binary"
	"math/bits"
)

const (
	// minCompressedLength is the length below which compression saves less than a packet.
	minCompressedLength = 512
	maxSampleCount      = 256
)

// isLikelyCompressible compares the bytes of sampled words with those of the next words. In random,
// encrypted or compressed data one pair in 256 is equal; in text, integers and floats far more are.
// It takes about a microsecond, so data that does not shrink never reaches the compressor.
func isLikelyCompressible(data []byte) bool {
	if len(data) < minCompressedLength {
		return false
	}
	sampleCount := min(maxSampleCount, len(data)/(2*wordSize))
	stride, equalCount := len(data)/sampleCount, 0
	for index := range sampleCount {
		pair := data[index*stride:]
		equalCount += countZeroBytes(binary.LittleEndian.Uint64(pair) ^ binary.LittleEndian.Uint64(pair[wordSize:]))
	}
	randomCount := sampleCount * wordSize / 256
	return equalCount > 2*randomCount+8 // more than five standard deviations above randomCount
}

func countZeroBytes(word uint64) int {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	return bits.OnesCount64(^(word&lowBits + lowBits | word | lowBits))
}
