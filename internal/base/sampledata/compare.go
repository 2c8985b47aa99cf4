package sampledata

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Compare returns an error that names a difference between two files or trees:
// in names, types, bytes, link targets, permission bits or modification times.
// The roots' own attributes are compared only if they are files.
func Compare(expectedRoot, actualRoot string) error {
	return compareTrees(expectedRoot, actualRoot, true)
}

// CompareContents is Compare without permission bits and modification times.
func CompareContents(expectedRoot, actualRoot string) error {
	return compareTrees(expectedRoot, actualRoot, false)
}

// entry is everything about a file except its bytes.
type entry struct {
	Mode         fs.FileMode
	Size         int64
	ModTimeNanos int64
	LinkTarget   string
}

func compareTrees(expectedRoot, actualRoot string, withAttributes bool) error {
	expected, expectedErr := describeTree(expectedRoot, withAttributes)
	actual, actualErr := describeTree(actualRoot, withAttributes)
	if err := errors.Join(expectedErr, actualErr); err != nil {
		return err
	}
	for path := range actual {
		if _, isExpected := expected[path]; !isExpected {
			return fmt.Errorf("%q is unexpected", filepath.Join(actualRoot, path))
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for path, expectedEntry := range expected {
		group.Go(func() error {
			actualPath := filepath.Join(actualRoot, path)
			switch actualEntry, exists := actual[path]; {
			case !exists:
				return fmt.Errorf("%q is missing", actualPath)
			case actualEntry != expectedEntry:
				return fmt.Errorf("%q is %+v, expected %+v", actualPath, actualEntry, expectedEntry)
			case expectedEntry.Mode.IsRegular():
				return compareBytes(filepath.Join(expectedRoot, path), actualPath, expectedEntry.Size)
			default:
				return nil
			}
		})
	}
	return group.Wait()
}

func describeTree(root string, withAttributes bool) (map[string]entry, error) {
	entries := make(map[string]entry)
	return entries, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		described := entry{Mode: info.Mode().Type()}
		if described.Mode.IsRegular() {
			described.Size = info.Size()
		}
		if described.Mode == fs.ModeSymlink {
			described.LinkTarget, err = os.Readlink(path)
		} else if withAttributes && (path != root || !info.IsDir()) {
			described.Mode, described.ModTimeNanos = described.Mode|info.Mode().Perm(), info.ModTime().UnixNano()
		}
		relativePath, relativeErr := filepath.Rel(root, path)
		entries[relativePath] = described
		return errors.Join(err, relativeErr)
	})
}

func compareBytes(expectedPath, actualPath string, size int64) error {
	expectedFile, err := os.Open(expectedPath)
	if err != nil {
		return err
	}
	defer expectedFile.Close()
	actualFile, err := os.Open(actualPath)
	if err != nil {
		return err
	}
	defer actualFile.Close()

	bufferSize := min(size, 1<<20)
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	for offset := int64(0); offset < size; offset += bufferSize {
		length := min(bufferSize, size-offset)
		_, expectedErr := io.ReadFull(expectedFile, expected[:length])
		_, actualErr := io.ReadFull(actualFile, actual[:length])
		if err := errors.Join(expectedErr, actualErr); err != nil {
			return err
		}
		if !bytes.Equal(expected[:length], actual[:length]) {
			return fmt.Errorf("%q differs from %q in the %d bytes at offset %d", actualPath, expectedPath, length, offset)
		}
	}
	return nil
}
