package diskspace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestStateNamesTheCauseOfLowSpace(t *testing.T) {
	const mebibyte = 1 << 20
	for usage, expected := range map[Usage]pb.DiskState{
		{}: pb.DiskState_DISK_STATE_UNSPECIFIED,
		{FreeBytes: 600, SizeBytes: 1024, OwnBytes: 424}:         pb.DiskState_DISK_STATE_UNSPECIFIED,
		{FreeBytes: 500, SizeBytes: 1024, OwnBytes: 524}:         pb.DiskState_DISK_STATE_FILLED_BY_CATALOG,
		{FreeBytes: 0, SizeBytes: 1024, OwnBytes: 300}:           pb.DiskState_DISK_STATE_FILLED_BY_OTHERS,
		{FreeBytes: 600, SizeBytes: 1 << 20, OwnBytes: 300}:      pb.DiskState_DISK_STATE_UNSPECIFIED,
		{FreeBytes: 9_000, SizeBytes: 1 << 20, OwnBytes: 10_000}: pb.DiskState_DISK_STATE_FILLED_BY_OTHERS,
	} {
		scaled := Usage{FreeBytes: usage.FreeBytes * mebibyte, SizeBytes: usage.SizeBytes * mebibyte, OwnBytes: usage.OwnBytes * mebibyte}
		require.Equal(t, expected, scaled.GetState(), "%+v MiB", usage)
	}
}

func TestMonitorMeasuresARealDisk(t *testing.T) {
	disk := platformtest.MountFileSystem(t, 8<<20)
	directory := filepath.Join(disk, "data")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, 1<<20), 0o600))
	monitor := NewMonitor(directory, nil)
	require.Equal(t, Usage{FreeBytes: 7 << 20, SizeBytes: 8 << 20, OwnBytes: 1 << 20}, monitor.GetUsage())
	require.True(t, monitor.IsWritable())
	platformtest.FillFileSystem(t, disk)
	require.False(t, monitor.IsWritable())
}
