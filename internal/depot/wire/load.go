package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/suvela/depotfs/exnode"
)

// LoadItemSize is the encoded size of a LoadItem.
const LoadItemSize = exnode.KeySize + 3*4 + 1

const (
	// SectionBytes is the part of an allocation that a hard disk reads with little loss from its seek.
	SectionBytes = 16 << 20
	// ReadAheadParameter says that the caller of a load will also ask this depot for the rest of each item's last section.
	ReadAheadParameter = "read-ahead"
)

// LoadItem is one item of a load request. The response to it is an outcome
// byte and, if that is OK, the block hashes (if requested) and the byte range.
type LoadItem struct {
	Key              exnode.ReadKey
	AllocationLength int64 // any other length is a conflict
	Offset, Length   int64
	WithHashes       bool
}

// Validate checks that the range lies within the allocation.
func (i LoadItem) Validate() error {
	if i.Offset < 0 || i.Length < 0 || i.Offset+i.Length > i.AllocationLength {
		return fmt.Errorf("range of %d bytes at offset %d is outside an allocation of %d bytes", i.Length, i.Offset, i.AllocationLength)
	}
	return ValidateLength(i.AllocationLength)
}

// ExtendToSectionEnd returns the item with the bytes that follow it in its last section.
func (i LoadItem) ExtendToSectionEnd() LoadItem {
	i.Length = min((i.Offset+i.Length+SectionBytes-1)/SectionBytes*SectionBytes, i.AllocationLength) - i.Offset
	return i
}

// AppendLoadItem appends the encoding of a valid item.
func AppendLoadItem(buffer []byte, item LoadItem) []byte {
	buffer = append(buffer, item.Key[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(item.AllocationLength))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(item.Offset))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(item.Length))
	if item.WithHashes {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// ParseLoadItems decodes and validates the body of a load request.
func ParseLoadItems(body []byte) ([]LoadItem, error) {
	return parseRecords(body, LoadItemSize, func(record []byte) (LoadItem, error) {
		fields, flags := record[exnode.KeySize:], record[LoadItemSize-1]
		if flags > 1 {
			return LoadItem{}, fmt.Errorf("flags are %#x, expected 0 or 1", flags)
		}
		item := LoadItem{
			Key:              exnode.ReadKey(record),
			AllocationLength: int64(binary.BigEndian.Uint32(fields)),
			Offset:           int64(binary.BigEndian.Uint32(fields[4:])),
			Length:           int64(binary.BigEndian.Uint32(fields[8:])),
			WithHashes:       flags == 1,
		}
		return item, item.Validate()
	})
}

// ChooseRangeLength returns the length of the requests in which an extent crosses a link while it is replicated. The next depot and
// the disk can take only the blocks before the first gap, so the ranges in flight should be a small part of the extent.
func ChooseRangeLength(extentLength int64) int64 {
	const rangesPerExtent, minRangeLength = 16, 256 << 10
	return max(extentLength/rangesPerExtent/exnode.BlockSize*exnode.BlockSize, minRangeLength)
}
