package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/store"
)

const (
	diskRecordFile  = "disk.json"
	mountPollPeriod = time.Second
	mountLogPeriod  = time.Minute
)

// diskRecord says where a depot's data was at its last start. It lets the
// depot tell a disk that is not mounted yet from one that was emptied.
type diskRecord struct {
	Version       int            `json:"version"`
	ID            exnode.DepotID `json:"depot"`
	DataDirectory string         `json:"data_dir"`
	MountPoint    string         `json:"mount_point,omitempty"` // empty if it is the node directory's
}

// waitForDisk blocks while the depot's data is not there and the file system that held it is not mounted.
// An empty directory on a mounted file system, or another data_dir, becomes a new depot without a wait.
func (d Directory) waitForDisk(ctx context.Context, config Config, logger *slog.Logger) error {
	var record diskRecord
	err := d.loadRecord(diskRecordFile, &record)
	dataDirectory, pathErr := platform.MakeAbsolute(d.resolveDataDirectory(config))
	if err := errors.Join(err, pathErr); err != nil || record.MountPoint == "" || record.DataDirectory != dataDirectory {
		return err
	}
	for loggedAt := (time.Time{}); ; {
		if id, err := store.ReadID(dataDirectory); err == nil && id == record.ID {
			return nil
		}
		if mountPoint, err := findMountPoint(record.MountPoint); err == nil && mountPoint == record.MountPoint {
			return nil
		}
		if time.Since(loggedAt) >= mountLogPeriod {
			logger.Error("waiting for the depot's disk to be mounted; to start a new depot without it, delete record_file and restart",
				"depot", record.ID, "mount_point", record.MountPoint, "data_dir", dataDirectory, "record_file", d.resolvePath(diskRecordFile))
			loggedAt = time.Now()
		}
		if err := wait.Sleep(ctx, mountPollPeriod); err != nil {
			return err
		}
	}
}

// updateDiskRecord stores where the depot that has just opened keeps its data, and logs a change of its ID.
func (n *runningNode) updateDiskRecord(id exnode.DepotID) error {
	var previous diskRecord
	err := n.directory.loadRecord(diskRecordFile, &previous)
	dataDirectory, pathErr := platform.MakeAbsolute(n.directory.resolveDataDirectory(n.config))
	if err := errors.Join(err, pathErr); err != nil {
		return err
	}
	if previous.ID != id && previous != (diskRecord{}) {
		n.logger.Warn("the data directory no longer holds the previous depot, whose replicas are unavailable",
			"previous_depot", previous.ID, "depot", id, "data_dir", dataDirectory)
	}
	record := diskRecord{Version: formatVersion, ID: id, DataDirectory: dataDirectory}
	mountPoint, err := findMountPoint(dataDirectory)
	if err != nil {
		return err
	}
	// If the record shares the data's file system, it cannot be read while that is not mounted.
	if nodeMountPoint, _ := findMountPoint(string(n.directory)); mountPoint != nodeMountPoint {
		record.MountPoint = mountPoint
	}
	if record == previous {
		return nil
	}
	return n.directory.saveRecord(diskRecordFile, record)
}

// findMountPoint returns the highest directory above path, or path itself, that is on the same device.
func findMountPoint(path string) (string, error) {
	path, err := platform.MakeAbsolute(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", err
	}
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		info, err := disk.OS.Stat(path)
		parent, parentErr := disk.OS.Stat(filepath.Dir(path))
		if err := errors.Join(err, parentErr); err != nil || info.ID.Device != parent.ID.Device {
			return path, err
		}
	}
	return path, nil
}

const (
	excessPollInterval = time.Second
	excessLogInterval  = time.Minute
)

// logExcess tells a lender who has lowered the capacity how much has yet to move, and when all has.
func logExcess(ctx context.Context, server *depot.Server, logger *slog.Logger) {
	var loggedAt time.Time
	for status := server.GetStatus(); status.UsedBytes > status.CapacityBytes; status = server.GetStatus() {
		if time.Since(loggedAt) >= excessLogInterval {
			logger.Warn("the depot holds more than its capacity; the managers move the excess if other depots have room", "excess_bytes", status.UsedBytes-status.CapacityBytes)
			loggedAt = time.Now()
		}
		if wait.Sleep(ctx, excessPollInterval) != nil {
			return
		}
	}
	if !loggedAt.IsZero() {
		logger.Info("the depot is within its capacity again")
	}
}
