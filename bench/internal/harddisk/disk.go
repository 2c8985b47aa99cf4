//go:build linux

// Package harddisk emulates hard disks. A disk is an image in memory, which is served through FUSE with the timing of one
// head, and which a loop device turns into a block device for a real file system.
package harddisk

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/bench/internal/wan"
)

// reorderDepth is how many of the oldest requests the elevator chooses from.
const reorderDepth = 64

// Disk has no write cache, so a flush costs nothing beyond the writes before it.
type Disk struct {
	fs.Inode
	config wan.Disk
	image  []byte

	mutex      sync.Mutex
	factor     float64
	waiting    []*request
	isServing  bool
	headOffset int64
	idleAt     time.Time
	usage      wan.Usage
}

type request struct {
	offset, length int64
	isWrite        bool
	arrivedAt      time.Time
	done           chan struct{}
}

// New returns a disk of zeros, which takes memory only as it is written.
func New(config wan.Disk) (*Disk, error) {
	image, err := unix.Mmap(-1, 0, int(config.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	return &Disk{config: config, image: image, factor: 1}, err
}

// ServeImages mounts a directory with one file for each of disks.
func ServeImages(directory string, disks map[string]*Disk) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 1 << 15, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
		OnAdd: func(ctx context.Context) {
			for name, disk := range disks {
				root.AddChild(name, root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
			}
		},
	})
}

// Scale multiplies the configured speed of transfers and seeks by factor. Zero pauses the disk after the request in service.
func (d *Disk) Scale(factor float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.factor == 0 {
		d.idleAt = time.Now()
	}
	d.factor = factor
	d.startServingLocked()
}

// GetUsage includes the request in service.
func (d *Disk) GetUsage() wan.Usage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usage
}

func (d *Disk) waitForHead(offset int64, length int, isWrite bool) {
	r := &request{offset, int64(length), isWrite, time.Now(), make(chan struct{})}
	d.mutex.Lock()
	d.waiting = append(d.waiting, r)
	d.startServingLocked()
	d.mutex.Unlock()
	<-r.done
}

func (d *Disk) startServingLocked() {
	if !d.isServing {
		d.isServing = true
		go d.serveRequests()
	}
}

func (d *Disk) serveRequests() {
	for r, endsAt := d.startNextRequest(); r != nil; r, endsAt = d.startNextRequest() {
		time.Sleep(time.Until(endsAt))
		close(r.done)
	}
}

// startNextRequest takes the nearest request ahead of the head. Skipping a gap costs as much as reading it, up to a seek.
func (d *Disk) startNextRequest() (r *request, endsAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isServing = len(d.waiting) > 0 && d.factor > 0; !d.isServing {
		return nil, time.Time{}
	}
	computeGap := func(r *request) int64 { return (r.offset - d.headOffset + d.config.Size) % d.config.Size }
	computeTransferTime := func(byteCount int64) time.Duration {
		return time.Duration(float64(byteCount) / d.config.BytesPerSecond * float64(time.Second))
	}
	r = slices.MinFunc(d.waiting[:min(len(d.waiting), reorderDepth)], func(a, b *request) int { return cmp.Compare(computeGap(a), computeGap(b)) })
	d.waiting = slices.DeleteFunc(d.waiting, func(other *request) bool { return other == r })
	positioningTime := min(d.config.SeekTime, computeTransferTime(computeGap(r)))
	serviceTime := time.Duration(float64(positioningTime+computeTransferTime(r.length)) / d.factor)
	d.idleAt = r.arrivedAt.Add(max(0, d.idleAt.Sub(r.arrivedAt)) + serviceTime)
	d.headOffset = r.offset + r.length
	d.usage.Bytes += r.length
	d.usage.BusyTime += serviceTime
	if r.isWrite {
		d.usage.WrittenBytes += r.length
	}
	if positioningTime == d.config.SeekTime {
		d.usage.SeekCount++
	}
	return r, d.idleAt
}

// Getattr implements [fs.NodeGetattrer].
func (d *Disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Size, out.Mode = uint64(d.config.Size), 0o600
	return fs.OK
}

// Open implements [fs.NodeOpener]. The image bypasses the page cache, so only the file system above it has one.
func (d *Disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, fs.OK
}

// Read implements [fs.NodeReader].
func (d *Disk) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	data := d.image[min(offset, d.config.Size):min(offset+int64(len(buffer)), d.config.Size)]
	d.waitForHead(offset, len(data), false)
	return fuse.ReadResultData(data), fs.OK
}

// Write implements [fs.NodeWriter].
func (d *Disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	d.waitForHead(offset, len(data), true)
	return uint32(copy(d.image[offset:], data)), fs.OK
}

// Fsync implements [fs.NodeFsyncer].
func (d *Disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }
