package objectstore

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargestObjectsFitInOneConcatenation(t *testing.T) {
	const maxObjectSize, automaticExtentSize = 5 << 40, 4 << 20
	for partSize := int64(minPartSize); partSize <= 5<<30; partSize += partSize / 20 {
		var extentCount int64
		for index := range min(MaxPartNumber, int(maxObjectSize/partSize)) {
			extentSize := cmp.Or(choosePartExtentSize(index+1, partSize), automaticExtentSize)
			extentCount += (partSize + extentSize - 1) / extentSize
		}
		require.LessOrEqual(t, extentCount, int64(1<<17), "part size %d", partSize)
	}
}
