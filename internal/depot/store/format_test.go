package store

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestPutRecordLayout(t *testing.T) {
	value := entry{id: exnode.AllocationID{1}, digest: exnode.Digest{2}, deadline: 3, length: 4, location: location{5, 6, inSegment}, tag: 7}
	expected := "05" + "00000009" + "01" + strings.Repeat("00", 15) + "02" + strings.Repeat("00", 31) +
		"0000000000000003" + "00000004" + "00000005" + "00000006" + "02" + "0000000000000007"
	require.Equal(t, expected, hex.EncodeToString(appendPutRecord(nil, 9, &value)))
}
