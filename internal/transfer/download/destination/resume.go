package destination

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// Network file systems may have no locks, or locks that hold on one host only.
// The name of a partial file therefore includes its content key: downloads that
// share a file write equal bytes, and the file of another content is only read.

// symlinkSuffix follows the partial prefix in the name of a symlink that is about to be renamed.
const symlinkSuffix = "-symlink"

// ErrBusy means that another download is writing the same local file.
var ErrBusy = errors.New("another download is writing this file")

// partialPrefixPattern matches the results of formatPartialPrefix.
var partialPrefixPattern = regexp.MustCompile(`^\.depotfs-[0-9a-f]{24}\.partial`)

// formatPartialPrefix hashes finalName because it may already have the maximum length.
func formatPartialPrefix(finalName string) string {
	return fmt.Sprintf(".depotfs-%.12x.partial", sha256.Sum256([]byte(finalName)))
}

// getPartialEntry returns the hidden sibling that holds one content of the entry while it is incomplete.
func (e entry) getPartialEntry(contentKey string) entry {
	return entry{parent: e.parent, name: fmt.Sprintf("%s-%.8x", formatPartialPrefix(e.name), sha256.Sum256([]byte(contentKey)))}
}

// Resume opens what earlier downloads left of the file, and removes their partial files of other contents.
func (p *Partial) Resume() error {
	names, err := p.tree.listPartialNames(p.name)
	if err != nil || len(names) == 0 {
		return err
	}
	if err := p.ensureOpen(); err != nil {
		return err
	}
	p.resumed, p.resumedSize = p.file, p.size
	for _, name := range names {
		if name == p.hidden.name {
			continue
		}
		if err := p.supersedePartial(entry{parent: p.final.parent, name: name}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return p.describeError(err)
		}
	}
	return nil
}

// supersedePartial unlinks the partial file of another content, and resumes from it if it is the longest so far.
func (p *Partial) supersedePartial(other entry) error {
	file, size, err := openLocked(other, 0)
	if err != nil {
		return err
	}
	if p.size == 0 && size > p.resumedSize {
		p.closeResumed()
		p.resumed, p.resumedSize = file, size
	} else {
		defer file.Close()
	}
	return other.remove()
}

func (p *Partial) closeResumed() {
	if p.resumed != nil && p.resumed != p.file {
		p.resumed.Close()
	}
}

// MayReuse reports, without reading, whether the resumed file is long enough to hold the extent.
func (p *Partial) MayReuse(extent exnode.Extent) bool { return extent.End() <= p.resumedSize }

// ReuseExtent reports whether the resumed file has bytes with the extent's digest. If so, they count as written.
func (p *Partial) ReuseExtent(extent exnode.Extent) bool {
	if !p.MayReuse(extent) || !containsExtent(p.resumed, extent) {
		return false
	}
	return p.resumed == p.file || p.copyExtent(extent)
}

// copyExtent verifies the very bytes that it writes, because another download may still write to p.resumed.
func (p *Partial) copyExtent(extent exnode.Extent) bool {
	p.tree.copyMutex.Lock()
	defer p.tree.copyMutex.Unlock()
	data := make([]byte, extent.Length)
	_, err := p.resumed.ReadAt(data, extent.Offset)
	return err == nil && exnode.ComputeDigest(data) == extent.Digest && p.Write(extent.Offset, data) == nil
}

// listPartialNames returns the partial files that name had when its directory was first scanned.
func (t *Tree) listPartialNames(name string) ([]string, error) {
	parent, err := t.ensureDirectory(path.Dir(name))
	if err != nil || parent.isNew {
		return nil, err
	}
	namesByPrefix, err := parent.scanPartials()
	return namesByPrefix[formatPartialPrefix(path.Base(name))], err
}

// scanPartials returns the names of the partial files in a directory, by prefix.
func (t *Tree) scanPartials(directoryName string) (map[string][]string, error) {
	const namesPerRead = 1024
	directory, err := t.openDirectory(directoryName)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for namesByPrefix := map[string][]string{}; ; {
		names, err := directory.Readdirnames(namesPerRead)
		if errors.Is(err, io.EOF) {
			return namesByPrefix, nil
		} else if err != nil {
			return nil, err
		}
		for _, name := range names {
			if prefix := partialPrefixPattern.FindString(name); prefix != "" && name != prefix+symlinkSuffix {
				namesByPrefix[prefix] = append(namesByPrefix[prefix], name)
			}
		}
	}
}

// openLocked opens a partial file exclusively, as far as the file system has locks.
func openLocked(partial entry, flags int) (file *os.File, size int64, err error) {
	if file, err = partial.open(os.O_RDWR | flags); err != nil {
		return nil, 0, err
	}
	isBusy := errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	// The previous holder of the lock may have published the file after it was opened here.
	size, isCurrent := partial.refersTo(file)
	if isBusy || !isCurrent {
		file.Close()
		return nil, 0, ErrBusy
	}
	return file, size, nil
}
