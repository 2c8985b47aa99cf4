package compression

import "encoding/binary"

// Transposing groups the bytes of 8-byte words into planes: the first byte of every word, then
// the second, and so on. The planes that hold the exponents of float64 or float32 values then
// compress well. Values that are not aligned to the words only change the order of the planes.
const wordSize = 8

// tileSize is the bytes of the eight words that are transposed together in registers.
const tileSize = wordSize * wordSize

// getPlaneLength returns the length of each plane. The bytes after the last whole tile keep their positions.
func getPlaneLength(length int) int { return length / tileSize * wordSize }

// transposeBytes writes the planes of words to planes, which has the same length.
func transposeBytes(planes, words []byte) {
	planeLength := getPlaneLength(len(words))
	for offset := 0; offset < planeLength; offset += wordSize {
		transposeTile(planes[offset:], planeLength, words[offset*wordSize:], wordSize)
	}
	copy(planes[planeLength*wordSize:], words[planeLength*wordSize:])
}

// restoreBytes is the inverse of transposeBytes.
func restoreBytes(words, planes []byte) {
	planeLength := getPlaneLength(len(planes))
	for offset := 0; offset < planeLength; offset += wordSize {
		transposeTile(words[offset*wordSize:], wordSize, planes[offset:], planeLength)
	}
	copy(words[planeLength*wordSize:], planes[planeLength*wordSize:])
}

// transposeTile transposes a matrix of 8 by 8 bytes. A stride is the distance between two rows.
func transposeTile(destination []byte, destinationStride int, source []byte, sourceStride int) {
	loadRow := func(index int) uint64 { return binary.LittleEndian.Uint64(source[index*sourceStride:]) }
	storeRows := func(index int, first, second uint64) {
		first, second = swapBits(first, second, 8, 0x00ff00ff00ff00ff)
		binary.LittleEndian.PutUint64(destination[index*destinationStride:], first)
		binary.LittleEndian.PutUint64(destination[(index+1)*destinationStride:], second)
	}
	row0, row4 := swapBits(loadRow(0), loadRow(4), 32, 0x00000000ffffffff)
	row1, row5 := swapBits(loadRow(1), loadRow(5), 32, 0x00000000ffffffff)
	row2, row6 := swapBits(loadRow(2), loadRow(6), 32, 0x00000000ffffffff)
	row3, row7 := swapBits(loadRow(3), loadRow(7), 32, 0x00000000ffffffff)
	row0, row2 = swapBits(row0, row2, 16, 0x0000ffff0000ffff)
	row1, row3 = swapBits(row1, row3, 16, 0x0000ffff0000ffff)
	row4, row6 = swapBits(row4, row6, 16, 0x0000ffff0000ffff)
	row5, row7 = swapBits(row5, row7, 16, 0x0000ffff0000ffff)
	storeRows(0, row0, row1)
	storeRows(2, row2, row3)
	storeRows(4, row4, row5)
	storeRows(6, row6, row7)
}

// swapBits exchanges the bits mask<<shift of first with the bits mask of second.
func swapBits(first, second uint64, shift uint, mask uint64) (uint64, uint64) {
	difference := (first>>shift ^ second) & mask
	return first ^ difference<<shift, second ^ difference
}
