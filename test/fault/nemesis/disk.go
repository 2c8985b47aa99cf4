package nemesis

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	fillerName = "filler"
	// corruptionStride is the distance between damaged bytes. It leaves some small allocations intact.
	corruptionStride = 200_000
	ampleInodeCount  = 1 << 24
	maxRemountCount  = 100
)

func applyToDisks(nodes []localcluster.Node, apply func(dataDirectory string) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, apply(node.DataDirectory()))
	}
	return err
}

// MountDisk gives a stopped depot a file system of its own, which can be filled.
func MountDisk(depot localcluster.Node, size int64) error {
	directory := depot.DataDirectory()
	return errors.Join(saveCopy(directory), runProgram("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", size), "tmpfs", directory), restoreCopy(directory))
}

func emptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

func saveCopy(directory string) error { return os.CopyFS(directory+".copy", os.DirFS(directory)) }

func restoreCopy(directory string) error {
	return errors.Join(emptyDirectory(directory), os.CopyFS(directory, os.DirFS(directory+".copy")), os.RemoveAll(directory+".copy"))
}

// applyToDataFiles changes every data file of running depots.
func applyToDataFiles(depots []localcluster.Node, apply func(path string) error) error {
	return applyToDisks(depots, func(directory string) error {
		paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
		for _, path := range paths {
			if fileErr := apply(path); !errors.Is(fileErr, fs.ErrNotExist) {
				err = errors.Join(err, fileErr)
			}
		}
		return err
	})
}

func halveFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()/2)
}

func corruptFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	value := make([]byte, 1)
	for offset := int64(corruptionStride / 2); ; offset += corruptionStride {
		if count, _ := file.ReadAt(value, offset); count == 0 {
			return nil
		}
		if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
			return err
		}
	}
}

func fillDisk(directory string) error {
	file, err := os.Create(filepath.Join(directory, fillerName))
	if err != nil {
		return err
	}
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func removeFiller(directory string) error { return os.Remove(filepath.Join(directory, fillerName)) }

// exhaustInodes limits the file system at directory to the inodes that are in use. Deleting a file makes room for one more.
func exhaustInodes(directory string) (err error) {
	for range maxRemountCount {
		var usage syscall.Statfs_t
		if err := syscall.Statfs(directory, &usage); err != nil {
			return err
		}
		// EINVAL means that the depot has created a file since Statfs.
		if err = setInodeLimit(directory, usage.Files-usage.Ffree); !errors.Is(err, syscall.EINVAL) {
			break
		}
	}
	return err
}

func releaseInodes(directory string) error { return setInodeLimit(directory, ampleInodeCount) }

func setInodeLimit(directory string, inodeCount uint64) error {
	return syscall.Mount("", directory, "", syscall.MS_REMOUNT, fmt.Sprint("nr_inodes=", inodeCount))
}
