package localsource

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// restoreEntry gives a hidden entry its originalName. If a writer has created another there, it uses a numbered name.
func restoreEntry(directory *os.Root, hiddenName, originalName string) error {
	for number, path := uint64(1), originalName; ; number++ {
		if err := renameWithoutReplacing(directory, hiddenName, path); !errors.Is(err, fs.ErrExist) {
			return err
		}
		path = fingerprint.FormatNumberedName(originalName, number)
	}
}

func restoreEntryAt(directoryPath, originalName string) error {
	directory, _, err := openDirectory(directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := restoreEntry(directory, hiddenPrefix+originalName, originalName); err != nil {
		return fmt.Errorf("restoring %s%s: %w", directoryPath, originalName, err)
	}
	return nil
}

// renameWithoutReplacing uses a hard link, which unlike RENAME_NOREPLACE also works on network filesystems.
func renameWithoutReplacing(directory *os.Root, oldPath, newPath string) error {
	linkErr := directory.Link(oldPath, newPath)
	oldInfo, err := directory.Lstat(oldPath)
	if err != nil {
		return err
	}
	newInfo, err := directory.Lstat(newPath)
	switch {
	case linkErr == nil || err == nil && os.SameFile(oldInfo, newInfo): // a crash may have come after the link
		return directory.Remove(oldPath)
	case err == nil || errors.Is(linkErr, fs.ErrExist):
		return fs.ErrExist
	default: // the filesystem has no hard links, or the entry is a directory or another user's
		return directory.Rename(oldPath, newPath)
	}
}

// RestoreInterruptedRemovals puts back the entries that a killed process was checking at or below paths.
// A process that is still removing one then only keeps it.
func RestoreInterruptedRemovals(paths []string) error {
	var errs []error
	for _, path := range paths {
		directory, name := filepath.Split(strings.TrimRight(path, "/"))
		if _, err := os.Lstat(directory + hiddenPrefix + name); err == nil {
			errs = append(errs, restoreEntryAt(directory, name))
		}
		errs = append(errs, restoreDirectory(strings.TrimSuffix(cmp.Or(path, "."), "/")+"/"))
	}
	return errors.Join(errs...)
}

// restoreDirectory takes a path that ends in a slash.
func restoreDirectory(directory string) error {
	children, _ := os.ReadDir(directory) // the upload reports a directory that it cannot read
	var errs []error
	for _, child := range children {
		if name, isHidden := strings.CutPrefix(child.Name(), hiddenPrefix); isHidden {
			if err := restoreEntryAt(directory, name); !IsAbsent(err) {
				errs = append(errs, err)
			}
		} else if child.IsDir() {
			errs = append(errs, restoreDirectory(directory+child.Name()+"/"))
		}
	}
	return errors.Join(errs...)
}

// ListRemainders returns the directories that a killed [Remove] of one of paths itself has left beside it, by the index of that path.
func ListRemainders(paths []string) [][]string {
	remainders, byDirectory := make([][]string, len(paths)), map[string][]fs.DirEntry{}
	for index, path := range paths {
		directory, name := filepath.Split(strings.TrimRight(path, "/"))
		if _, isListed := byDirectory[directory]; !isListed {
			children, _ := os.ReadDir(directory + ".") // a parent need not be readable
			byDirectory[directory] = slices.DeleteFunc(children, func(child fs.DirEntry) bool { return !isRemainder(child) })
		}
		for _, child := range byDirectory[directory] {
			if GetRemovedName(child.Name()) == name {
				remainders[index] = append(remainders[index], directory+child.Name())
			}
		}
	}
	return remainders
}

func isRemainder(entry fs.DirEntry) bool {
	return entry.IsDir() && strings.HasPrefix(entry.Name(), deletingPrefix)
}
