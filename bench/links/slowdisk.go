//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// operationsPerSync are the writes of a file system's journal, its commit record and the flush.
	operationsPerSync = 3
	bytesPerOperation = 512 << 10
)

// slowDisk models a disk behind a page cache: a write only adds to its backlog, and a sync waits for
// the backlog. Reads come from the cache.
type slowDisk struct {
	bytesPerSecond, operationsPerSecond float64

	mutex  sync.Mutex
	idleAt time.Time
}

// addWork returns the time at which the disk will have done it.
func (d *slowDisk) addWork(byteCount, operationCount float64) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	seconds := max(byteCount/d.bytesPerSecond, operationCount/d.operationsPerSecond)
	d.idleAt = time.Now().Add(max(0, time.Until(d.idleAt)) + time.Duration(seconds*float64(time.Second)))
	return d.idleAt
}

type slowNode struct {
	*fs.LoopbackNode
	disk *slowDisk
}

func (n *slowNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &slowNode{child.(*fs.LoopbackNode), n.disk}
}

func (n *slowNode) Write(ctx context.Context, file fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	n.disk.addWork(float64(len(data)), float64(len(data))/bytesPerOperation)
	return file.(fs.FileWriter).Write(ctx, data, offset)
}

func (n *slowNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	time.Sleep(time.Until(n.disk.addWork(0, operationsPerSync)))
	return 0
}

// slowDownDisks restarts each depot on a slow disk of its own. restore stops the depots again.
func (t *trial) slowDownDisks(bytesPerSecond, operationsPerSecond float64) (restore func() error, err error) {
	var servers []*fuse.Server
	restore = func() error {
		err := t.Kill(t.Depots()...)
		for _, server := range servers {
			err = errors.Join(err, server.Unmount())
		}
		return err
	}
	err = t.Stop(t.Depots()...)
	for _, depot := range t.Depots() {
		if err == nil {
			var server *fuse.Server
			if server, err = mountSlowDisk(depot.DataDirectory(), &slowDisk{bytesPerSecond: bytesPerSecond, operationsPerSecond: operationsPerSecond}); err == nil {
				servers = append(servers, server)
			}
		}
	}
	if err == nil {
		err = t.Start(t.ctx, t.Depots()...)
	}
	if err != nil {
		return nil, errors.Join(err, restore())
	}
	time.Sleep(5 * time.Second) // every manager hears from the depots
	return restore, nil
}

func mountSlowDisk(directory string, disk *slowDisk) (*fuse.Server, error) {
	backing := directory + ".backing"
	if err := errors.Join(os.Rename(directory, backing), os.Mkdir(directory, 0o700)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(backing)
	if err != nil {
		return nil, err
	}
	return fs.Mount(directory, &slowNode{root.(*fs.LoopbackNode), disk}, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: 1 << 20, DisabledCapabilities: fuse.CAP_PASSTHROUGH},
	})
}
