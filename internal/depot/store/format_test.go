package store

import (
	"archive/zip"
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// The archive was written at the start of synctest's
// clock, and has every kind of record but recordPut. Do not regenerate it.
func TestFormat1DirectoryOpens(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format1.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))

	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, directory, 1<<20)
		require.Equal(t, "075d04aa7b7a9d86135f751209a7dd4a", s.GetSecret().DepotID().String())
		require.NoError(t, jsonfile.CheckVersion(filepath.Join(directory, manifestName), "format", 2))
		small := testAllocation{exnode.AllocationID{1}, []byte("supernova")}
		large := testAllocation{exnode.AllocationID{2}, bytes.Repeat([]byte("supernova"), 40_000)}
		s.requireReadable(small, large)
		s.requireReadError(depoterr.ErrAbsent, testAllocation{id: exnode.AllocationID{3}})
		s.requireReadError(depoterr.ErrIncomplete, testAllocation{id: exnode.AllocationID{4}})
		allocations := s.Describe([]exnode.AllocationID{small.id, large.id})
		require.Equal(t, time.Minute, time.Until(allocations[0].Deadline))
		require.Equal(t, time.Hour, time.Until(allocations[1].Deadline))
	})
}

func TestPutRecordLayout(t *testing.T) {
	value := entry{id: exnode.AllocationID{1}, digest: exnode.Digest{2}, deadline: 3, length: 4, location: location{5, 6, inSegment}, tag: 7}
	expected := "05" + "00000009" + "01" + strings.Repeat("00", 15) + "02" + strings.Repeat("00", 31) +
		"0000000000000003" + "00000004" + "00000005" + "00000006" + "02" + "0000000000000007"
	require.Equal(t, expected, hex.EncodeToString(appendPutRecord(nil, 9, &value)))
}
