//go:build linux

package main

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/bench/internal/harddisk"
	"github.com/suvela/depotfs/bench/internal/wan"
)

type resource interface {
	Scale(factor float64)
	GetUsage() wan.Usage
}

// Resources has the links and disks by name. Its exported methods serve [wan.Control].
type Resources map[string]resource

// Scale fails if the pattern matches nothing.
func (r Resources) Scale(request wan.ScaleRequest, _ *int) error {
	err := fmt.Errorf("no resource matches %q", request.Pattern)
	for name, resource := range r {
		if matches, _ := path.Match(request.Pattern, name); matches {
			resource.Scale(request.Factor)
			err = nil
		}
	}
	return err
}

// ReadUsage reports every resource.
//
//nolint:unparam // net/rpc requires the result
func (r Resources) ReadUsage(_ int, usage *map[string]wan.Usage) error {
	for name, resource := range r {
		(*usage)[name] = resource.GetUsage()
	}
	return nil
}

// startDisks adds the layout's disks, and serves their images below directory until stop is called.
func (r Resources) startDisks(layout wan.Layout, directory string) (stop func() error, err error) {
	disks := map[string]*harddisk.Disk{}
	for _, site := range layout.Sites {
		for _, host := range site.Hosts {
			if host.Disk != (wan.Disk{}) {
				disk, err := harddisk.New(host.Disk)
				if err != nil {
					return nil, fmt.Errorf("create the disk of %s: %w", host.Address, err)
				}
				disks[host.Address.String()], r[wan.FormatHostResource(host.Address, wan.HardDisk)] = disk, disk
			}
		}
	}
	if len(disks) == 0 {
		return func() error { return nil }, nil
	}
	mountPoint := filepath.Join(directory, wan.DisksDirectory)
	if err := os.Mkdir(mountPoint, 0o700); err != nil {
		return nil, err
	}
	_, err = harddisk.ServeImages(mountPoint, disks)
	return func() error { return unix.Unmount(mountPoint, unix.MNT_DETACH) }, err
}

func (r Resources) startControl(directory string) error {
	listener, err := net.Listen("unix", filepath.Join(directory, wan.SocketName))
	if err = errors.Join(err, rpc.Register(r)); err == nil {
		go rpc.Accept(listener)
	}
	return err
}
