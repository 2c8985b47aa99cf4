package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
)

// A node's process holds POSIX record locks on two bytes of its PID file. The
// kernel releases them when the process exits and reports their owner, so a
// stale file or a reused PID is never mistaken for a running node.
const (
	runningByte = iota
	servingByte
)

// Process is the state of a node's process.
type Process struct {
	// PID is that of the running process, else of the last one, else zero.
	PID     int
	Running bool
	// Serving means that the process has loaded its data and accepts connections.
	Serving bool
}

// InspectProcess returns the state of the node's process. That process must not
// call it: closing any descriptor of a file releases the caller's locks on it.
func (d Directory) InspectProcess() (Process, error) {
	file, err := os.Open(d.resolvePath(lockFile))
	if errors.Is(err, os.ErrNotExist) {
		return Process{}, nil
	}
	if err != nil {
		return Process{}, err
	}
	defer file.Close()
	running, serving := describeLock(runningByte), describeLock(servingByte)
	if err := errors.Join(unix.FcntlFlock(file.Fd(), unix.F_GETLK, serving), unix.FcntlFlock(file.Fd(), unix.F_GETLK, running)); err != nil {
		return Process{}, fmt.Errorf("query locks of %s: %w", file.Name(), err)
	}
	if running.Type != unix.F_UNLCK {
		return Process{PID: int(running.Pid), Running: true, Serving: serving.Type != unix.F_UNLCK}, nil
	}
	if pid, isRunning := d.findRecordedProcess(); isRunning {
		return Process{PID: pid, Running: true}, nil
	}
	var process Process
	_, _ = fmt.Fscan(file, &process.PID) // the file is empty if no process has written it
	return process, nil
}

// lockDirectory excludes other processes from the node until the returned file is closed.
func (d Directory) lockDirectory() (*os.File, error) {
	file, err := os.OpenFile(d.resolvePath(lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, describeLock(runningByte)); err != nil {
		file.Close()
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			return nil, fmt.Errorf("the node directory %s needs a file system with locks, such as a local one (lock: %w)", d, err)
		}
		return nil, fmt.Errorf("another process is using the node directory %s; stop the node first (lock: %w)", d, err)
	}
	// The content is informational: a node must start even if its disk is full.
	fmt.Fprintf(file, "%10d\n", os.Getpid())
	return file, nil
}

func describeLock(offset int64) *unix.Flock_t {
	return &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
}

// announcingListener takes the serving lock when the server first accepts connections.
type announcingListener struct {
	net.Listener
	lockServingByte func() error
}

func newAnnouncingListener(listener net.Listener, lock *os.File) net.Listener {
	if lock == nil {
		return listener
	}
	return announcingListener{listener, sync.OnceValue(func() error {
		return unix.FcntlFlock(lock.Fd(), unix.F_SETLK, describeLock(servingByte))
	})}
}

func (l announcingListener) Accept() (net.Conn, error) {
	if err := l.lockServingByte(); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}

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
