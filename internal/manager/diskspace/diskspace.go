// Package diskspace watches the disk of a manager's data directory, so that the
// catalog stops growing while there is still room for repair, removals and compaction.
package diskspace

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// minReserveBytes covers the memtables and write-ahead logs of the catalog and of the Raft log.
	minReserveBytes = 512 << 20
	measureInterval = 500 * time.Millisecond
	probeBytes      = 1 << 20
	statBlockBytes  = 512
)

// Usage describes the file system of a data directory. It is zero if that cannot be queried.
type Usage struct {
	FreeBytes, SizeBytes int64
	// OwnBytes is the space that the data directory takes.
	OwnBytes int64
}

// GetReserve returns the free space below which the catalog must not grow. It has
// room for a second copy of the data, as a snapshot needs, and is at most half the disk.
func (u Usage) GetReserve() int64 { return min(max(minReserveBytes, u.OwnBytes), u.SizeBytes/2) }

// GetState tells whether the free space is below the reserve, and why.
func (u Usage) GetState() pb.DiskState {
	switch {
	case u.FreeBytes >= u.GetReserve():
		return pb.DiskState_DISK_STATE_UNSPECIFIED
	case 2*u.OwnBytes > u.SizeBytes-u.FreeBytes:
		return pb.DiskState_DISK_STATE_FILLED_BY_CATALOG
	default:
		return pb.DiskState_DISK_STATE_FILLED_BY_OTHERS
	}
}

// Monitor holds the latest Usage, so that no reader waits for a stalled disk.
type Monitor struct {
	directory string
	latest    atomic.Pointer[Usage]
}

// NewMonitor returns a Monitor, which needs [Monitor.Run]. registerer may be nil.
func NewMonitor(directory string, registerer prometheus.Registerer) *Monitor {
	m := &Monitor{directory: directory}
	m.measureUsage()
	addGauge := func(name, help string, getValue func(Usage) int64) {
		options := prometheus.GaugeOpts{Name: "depotfs_manager_disk_" + name, Help: help}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 { return float64(getValue(m.GetUsage())) })
	}
	addGauge("free_bytes", "Free space of the data directory's file system.", func(u Usage) int64 { return u.FreeBytes })
	addGauge("size_bytes", "Size of the data directory's file system.", func(u Usage) int64 { return u.SizeBytes })
	addGauge("reserve_bytes", "Free space below which the catalog must not grow.", Usage.GetReserve)
	return m
}

// GetUsage returns the latest measurement.
func (m *Monitor) GetUsage() Usage { return *m.latest.Load() }

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for wait.Sleep(ctx, measureInterval) == nil {
		m.measureUsage()
	}
}

// measureUsage ignores errors: files are deleted during the walk, and a broken disk fails the next write.
func (m *Monitor) measureUsage() {
	var usage Usage
	usage.FreeBytes, usage.SizeBytes, _ = platform.GetDiskSpace(m.directory)
	_ = fs.WalkDir(os.DirFS(m.directory), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				usage.OwnBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
			}
		}
		return nil
	})
	m.latest.Store(&usage)
}

// IsWritable reports whether the disk syncs a new file, and has enough free space for a manager to start.
func (m *Monitor) IsWritable() bool {
	if usage := m.GetUsage(); usage.FreeBytes < min(usage.GetReserve(), minReserveBytes)/4 {
		return false
	}
	file, err := os.Create(filepath.Join(m.directory, "write-probe"))
	if err != nil {
		return false
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name())) == nil
}
