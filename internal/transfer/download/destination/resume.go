package destination

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// Network file systems may have no locks, or locks that hold on one host only.
// The name of a partial file therefore includes its content key: downloads that
// share a file write equal bytes, and the file of another content is only read.

// temporarySuffix follows the partial prefix in the name of a short-lived entry that holds no file content.
const temporarySuffix = "-temporary-"

// errTaken means that a partial file belongs to a running download or to another user.
var errTaken = errors.New("another download is writing this file")

// partialPrefixPattern matches the results of formatPartialPrefix.
var partialPrefixPattern = regexp.MustCompile(`^\.depotfs-[0-9a-f]{24}\.partial`)

// formatHiddenPrefix hashes finalName because it may already have the maximum length.
func formatHiddenPrefix(finalName string) string {
	return fmt.Sprintf(".depotfs-%.12x", sha256.Sum256([]byte(finalName)))
}

func formatPartialPrefix(finalName string) string { return formatHiddenPrefix(finalName) + ".partial" }

// formatPartialName returns the name of the hidden sibling that holds one content of a file while it is incomplete.
func formatPartialName(finalName, contentKey string) string {
	return fmt.Sprintf("%s-%.8x", formatPartialPrefix(finalName), sha256.Sum256([]byte(contentKey)))
}

// openHidden opens the partial file of p's content. If that is taken, it creates one of its own: waiting
// could last as long as the other download is suspended, and either download may publish the file.
func (p *Partial) openHidden(final entry) (err error) {
	const maxAttempts = 8
	contentKey := p.contentKey
	for range maxAttempts {
		hidden := final.getSibling(formatPartialName(final.name, contentKey) + p.tree.getOwnerTag())
		if p.file, p.size, err = p.tree.openOwnPartial(hidden, p.mode); !errors.Is(err, errTaken) {
			p.hiddenName = hidden.name
			break
		}
		contentKey = rand.Text()
	}
	return err
}

func (t *Tree) openOwnPartial(hidden entry, mode fs.FileMode) (file *os.File, size int64, err error) {
	err = t.changeParent(hidden, func() (err error) {
		file, err = hidden.open(os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
		return err
	})
	isResumed := errors.Is(err, fs.ErrExist)
	if isResumed {
		if file, err = hidden.open(os.O_RDWR, 0); errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
			err = errTaken
		}
	}
	if err != nil {
		return nil, 0, err
	}
	stat, isLocked := lockPartial(hidden, file, unix.LOCK_EX)
	// Some file systems show another owner for the user's own files, but only an owner can set a file's time.
	if !isLocked || isResumed && int(stat.Uid) != os.Geteuid() && hidden.setModTime(time.Unix(stat.Mtim.Unix())) != nil {
		file.Close()
		return nil, 0, errTaken
	}
	return file, stat.Size, nil
}

// lockPartial takes a lock without waiting, as far as the file system has locks.
func lockPartial(hidden entry, file *os.File, lockType int) (stat unix.Stat_t, isLocked bool) {
	isBusy := errors.Is(unix.Flock(int(file.Fd()), lockType|unix.LOCK_NB), unix.EWOULDBLOCK)
	// The previous holder of the lock may have published the file after it was opened here.
	stat, isCurrent := hidden.refersTo(file)
	return stat, isCurrent && !isBusy
}

// HasLeftovers reports whether Resume will open the file, because earlier downloads have left something of it.
func (p *Partial) HasLeftovers() bool {
	names, _ := p.tree.listPartialNames(p.name) // Resume reports the error
	return len(names) > 0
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
	return p.tree.withEntry(p.name, func(final entry) error {
		for _, name := range names {
			if name != p.hiddenName {
				p.supersedePartial(final.getSibling(name))
			}
		}
		return nil
	})
}

// supersedePartial unlinks an abandoned partial file, and resumes from it if it is the longest
// so far. It leaves one that is in use, and one that its owner does not let others read or remove.
func (p *Partial) supersedePartial(other entry) {
	file, err := other.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	stat, isAbandoned := lockPartial(other, file, unix.LOCK_SH)
	if isAbandoned {
		_ = p.tree.changeParent(other, other.remove)
	}
	if !isAbandoned || p.size > 0 || stat.Size <= p.resumedSize {
		file.Close()
		return
	}
	p.closeResumed()
	p.resumed, p.resumedSize = file, stat.Size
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
	if !p.MayReuse(extent) || !p.tree.containsExtent(p.resumed, extent) {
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

// listPartialNames claims name, and returns the partial files that it had when its directory was read, or that this tree has left since.
func (t *Tree) listPartialNames(name string) (names []string, err error) {
	err = t.withPartialNames(name, func(partialNames map[string][]string) {
		if len(partialNames) > 0 {
			names = partialNames[formatPartialPrefix(path.Base(name))]
		}
	})
	return names, err
}

func (t *Tree) withPartialNames(name string, use func(map[string][]string)) error {
	parent, err := t.claimName(name)
	if err != nil {
		return err
	}
	contents, _ := parent.getContents() // claimName has returned its error
	parent.contentsMutex.Lock()
	defer parent.contentsMutex.Unlock()
	use(contents.partialNames)
	return nil
}

// KeepForRetry lets a later download of the file through the same tree resume from this one.
func (p *Partial) KeepForRetry() {
	if p.hiddenName != "" {
		_ = p.tree.withPartialNames(p.name, func(partialNames map[string][]string) {
			partialNames[formatPartialPrefix(path.Base(p.name))] = []string{p.hiddenName}
		})
	}
}
