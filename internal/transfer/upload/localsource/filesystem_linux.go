package localsource

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/platform"
)

// The statfs types of the filesystems that are not part of Linux.
const (
	beegfsMagic = 0x19830326
	gpfsMagic   = 0x47504653
	lustreMagic = 0x0bd00bd0
	zfsMagic    = 0x2fc12fc1
)

func identifyFilesystem(path string) (filesystem, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return filesystem{}, err
	}
	return classifyFilesystem(uint32(status.Type)), nil
}

// classifyFilesystem trusts only the types that are known to keep a real ctime. Among the others, squashfs, erofs
// and FAT have none, a FUSE server reports what it likes, and tmpfs and overlayfs miss writes through a memory mapping.
func classifyFilesystem(magic uint32) filesystem {
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		zfsMagic:
		return filesystem{hasChangeTime: true}
	case unix.OVERLAYFS_SUPER_MAGIC:
		return filesystem{hidesMappings: true}
	case unix.CEPH_SUPER_MAGIC, gpfsMagic:
		return filesystem{hasChangeTime: true, refusesLeases: true, isShared: true}
	case lustreMagic:
		return filesystem{hasChangeTime: true, hasWholeSeconds: true, isShared: true}
	case beegfsMagic:
		return filesystem{hasChangeTime: true, hasWholeSeconds: true, cachesStatus: true, isShared: true}
	case unix.NFS_SUPER_MAGIC:
		return filesystem{hasChangeTime: true, cachesStatus: true, refusesLeases: true, isShared: true}
	case unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return filesystem{cachesStatus: true, refusesLeases: true, isShared: true}
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		return filesystem{isInMemory: true}
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1:
		return filesystem{}
	default: // FUSE, and cluster filesystems such as GFS2, PanFS and WekaFS
		return filesystem{cachesStatus: true, isShared: true}
	}
}

// protectMappedPages makes every later write through a mapping of file update its ctime. Such a write does so only
// if it faults, which one to a dirty page does not. Syncing write-protects the pages that it cleans. See
// journal/put-rerun.md. It reports whether the file has a writer on this host, or is recent and another user's.
func protectMappedPages(file *os.File, filesystem filesystem, isRecent bool) (mayHaveWriter bool) {
	err := acquireReadLease(file, filesystem)
	hasWriter := errors.Is(err, ErrHasWriter)
	switch {
	case err == nil:
		releaseLease(file)
	case hasWriter || isRecent:
		_ = platform.SyncData(file) // a read-only filesystem refuses it, and has no dirty pages
	default:
		// A write-back protects the pages too, and costs no I/O if none is dirty, as in most old files.
		_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	return hasWriter || isRecent && errors.Is(err, unix.EACCES)
}

// acquireReadLease makes the processes of this host that open file for writing wait until the lease is released or
// file is closed. It returns ErrHasWriter if one has it open, or mapped, already. Any other error means that
// the caller may not have a lease, as on a file of another user.
func acquireReadLease(file *os.File, filesystem filesystem) error {
	if filesystem.refusesLeases {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if errors.Is(err, unix.EAGAIN) {
		return ErrHasWriter
	}
	return err
}

func releaseLease(file *os.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file releases it too
}

// refreshStatus makes a network or FUSE filesystem replace its cached status of file. Kernels before 4.11 cannot.
func refreshStatus(file *os.File) {
	_ = unix.Statx(int(file.Fd()), "", unix.AT_STATX_FORCE_SYNC|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &unix.Statx_t{})
}

func getDeviceAndChangeTime(status *syscall.Stat_t) (device uint64, changeTime int64) {
	return status.Dev, status.Ctim.Nano()
}
