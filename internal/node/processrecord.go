package node

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
)

// processRecord identifies a manager's process. It loses its locks when it restarts
// itself after a storage fault, and cannot take them again while its disk is unreadable.
type processRecord struct {
	PID        int             `json:"pid"`
	StartTicks uint64          `json:"start_ticks"`
	BootID     platform.BootID `json:"boot_id"`
	// LockInode tells the node directory from a copy of it.
	LockInode uint64 `json:"lock_inode"`
}

// describeProcess finds no process that has exited, and none unless /proc shows the caller's PID namespace.
func (d Directory) describeProcess(pid int) (record processRecord, found bool) {
	var lock unix.Stat_t
	self, selfErr := procfs.Self()
	process, err := procfs.NewProc(pid)
	if selfErr != nil || self.PID != os.Getpid() || err != nil || unix.Stat(d.resolvePath(lockFile), &lock) != nil {
		return record, false
	}
	status, err := process.Stat()
	bootID, _ := platform.ReadBootClock()
	hasExited := status.State == "Z" && status.NumThreads <= 1 // the first thread also is a zombie while another calls exec
	return processRecord{PID: pid, StartTicks: status.Starttime, BootID: bootID, LockInode: lock.Ino}, err == nil && !hasExited
}

// recordProcess ignores errors, because a manager must start on a full or read-only disk.
func (d Directory) recordProcess() {
	if record, found := d.describeProcess(os.Getpid()); found {
		_ = jsonfile.Write(d.resolvePath(processFile), record)
	}
}

// findRecordedProcess returns the PID in the record, if that process is still running and is not the caller.
func (d Directory) findRecordedProcess() (pid int, isRunning bool) {
	var recorded processRecord
	if jsonfile.Read(d.resolvePath(processFile), &recorded) != nil || recorded.PID == os.Getpid() {
		return 0, false
	}
	current, found := d.describeProcess(recorded.PID)
	return recorded.PID, found && current == recorded
}
