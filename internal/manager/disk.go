package manager

import (
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/manager/failstop"
)

// newFileSystem returns the file system of the catalog and the log, which ends the process if the disk is full or broken.
func (c Config) newFileSystem() vfs.FS {
	return failstop.WrapFileSystem(vfs.Default, func(err error) {
		slog.Error("exiting because the data directory cannot be written; free space or repair the disk, then start the manager again",
			"directory", c.DataDirectory, "error", err.Error())
		os.Exit(1)
	})
}

// registerDiskMetrics reports zeros for a disk that cannot be queried.
func registerDiskMetrics(registerer prometheus.Registerer, directory string) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "depotfs_manager_disk_free_bytes", Help: "Free space of the data directory's file system.",
	}, func() float64 {
		freeBytes, _, _ := platform.GetDiskSpace(directory)
		return float64(freeBytes)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "depotfs_manager_disk_size_bytes", Help: "Size of the data directory's file system.",
	}, func() float64 {
		_, totalBytes, _ := platform.GetDiskSpace(directory)
		return float64(totalBytes)
	})
}
