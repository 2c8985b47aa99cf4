package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// Network file systems may have no locks, or locks that hold on one host only, so a lock is only a hint that a file is in use.
// Each partial file has a random name, which only its download ever renames to the final one. A download takes over an abandoned
// file by renaming it to such a name. If that was in use after all, both write equal bytes, since its name has the content
// key too, and the former owner fails with ErrPartialLost. The file of another content is only read.

// temporarySuffix follows the partial prefix in the name of a short-lived entry that holds no file content.
const temporarySuffix = "-temporary-"

// stagingSuffix follows the partial prefix in the name of the staging directory of a tree without [Options.Owner].
const stagingSuffix = temporarySuffix + "staging-"

// partialPrefixPattern matches a result of formatPartialPrefix.
var partialPrefixPattern = regexp.MustCompile(`^\.depotfs-[0-9a-f]{24}\.partial`)

// formatHiddenPrefix hashes finalName because it may already have the maximum length.
func formatHiddenPrefix(finalName string) string {
	return fmt.Sprintf(".depotfs-%.12x", sha256.Sum256([]byte(finalName)))
}

func formatPartialPrefix(finalName string) string { return formatHiddenPrefix(finalName) + ".partial" }

// formatContentPrefix returns the start of the names of the hidden siblings that hold one content of a file while it is incomplete.
func formatContentPrefix(finalName, contentKey string) string {
	return fmt.Sprintf("%s-%.8x", formatPartialPrefix(finalName), sha256.Sum256([]byte(contentKey)))
}

func generateNameSuffix() string { return fmt.Sprintf("%016x", rand.Uint64()) }

func (p *Partial) generateHiddenEntry(final entry) entry {
	return final.getSibling(formatContentPrefix(final.name, p.contentKey) + generateNameSuffix() + p.tree.getOwnerTag())
}

func (p *Partial) createHidden(final entry) error {
	hidden := p.generateHiddenEntry(final)
	return p.tree.changeParent(hidden, func() (err error) {
		if p.file, err = hidden.open(os.O_RDWR|os.O_CREATE|os.O_EXCL, p.mode); err == nil {
			p.hiddenName = hidden.name
			tryLock(p.file, unix.LOCK_EX)
		}
		return err
	})
}

func (p *Partial) reopenHidden(final entry) (err error) {
	if p.file, err = final.getSibling(p.hiddenName).open(os.O_RDWR, 0); errors.Is(err, os.ErrNotExist) {
		return ErrPartialLost
	} else if err == nil {
		tryLock(p.file, unix.LOCK_EX)
	}
	return err
}

// tryLock returns false only if file is known to be in use.
func tryLock(file *os.File, lockType int) bool {
	return !errors.Is(unix.Flock(int(file.Fd()), lockType|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// takeOver makes an abandoned partial file of p's content p's own, and reports whether it could.
func (p *Partial) takeOver(abandoned, final entry) bool {
	file, err := abandoned.open(os.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	hidden := p.generateHiddenEntry(final)
	stat, isCurrent := abandoned.refersTo(file)
	isUsable := isCurrent && hasType(stat, unix.S_IFREG) && tryLock(file, unix.LOCK_EX) &&
		// Some file systems show another owner for the user's own files, but only an owner can set a file's time.
		(int(stat.Uid) == os.Geteuid() || abandoned.setModTime(getModTime(stat)) == nil)
	if !isUsable || p.tree.changeParent(hidden, func() error { return hidden.replaceWith(abandoned) }) != nil {
		file.Close()
		return false
	}
	p.closeResumed()
	p.file, p.hiddenName, p.size, p.resumed, p.resumedSize = file, hidden.name, stat.Size, file, stat.Size
	p.prepareWrites()
	return true
}

// HasLeftovers reports whether Resume will open the file, because earlier downloads have left something of it.
func (p *Partial) HasLeftovers() bool {
	return len(p.tree.listHiddenNames(p.name, partialKind))+len(p.tree.listHiddenNames(p.name, piecesSuffix)) > 0
}

// Resume must precede any write. It opens what earlier downloads left of the file, and removes their other partial files.
func (p *Partial) Resume() error {
	_, err := p.tree.ClaimName(p.name)
	if err != nil || !p.HasLeftovers() {
		return err
	}
	return p.tree.withEntry(p.name, func(final entry) error {
		p.absorbPieces(final, "")
		names := p.tree.listHiddenNames(p.name, partialKind)
		sizes, contentPrefix := map[string]int64{}, formatContentPrefix(final.name, p.contentKey)
		for _, name := range names {
			stat, _ := final.getSibling(name).stat()
			sizes[name] = stat.Size
		}
		for _, name := range slices.SortedFunc(slices.Values(names), func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) }) {
			if other := final.getSibling(name); p.file != nil || !strings.HasPrefix(name, contentPrefix) || !p.takeOver(other, final) {
				p.absorbPartial(other)
			}
		}
		return nil
	})
}

// Restart closes p, and returns another partial file that can reuse what p has written. That takes over no file.
func (p *Partial) Restart() *Partial {
	defer p.Close()
	next := p.tree.NewPartial(p.name, p.contentKey, p.mode)
	next.resumed, next.resumedSize, p.file = p.file, p.size, nil
	if p.resumed == next.resumed {
		p.resumed = nil
	}
	if next.resumed == nil {
		next.resumedSize = 0
	}
	return next
}

// absorbPartial unlinks an abandoned partial file, and resumes from it if it is the longest so far.
func (p *Partial) absorbPartial(other entry) {
	file, size := p.tree.unlinkAbandoned(other, unix.LOCK_SH)
	if file == nil || p.size > 0 || size <= p.resumedSize {
		file.Close()
		return
	}
	p.closeResumed()
	p.resumed, p.resumedSize = file, size
}

// unlinkAbandoned returns the open partial file and its size. It leaves one that is unreadable, or refuses a lock of lockType, and then returns nil.
func (t *Tree) unlinkAbandoned(partial entry, lockType int) (_ *os.File, size int64) {
	file, err := partial.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0
	}
	stat, isCurrent := partial.refersTo(file)
	if !isCurrent || !tryLock(file, lockType) {
		file.Close()
		return nil, 0
	}
	_ = t.changeParent(partial, partial.remove) // its owner may not let others remove it
	return file, stat.Size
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
	p.mutex.Lock()
	isOwnFile := p.resumed == p.file // a concurrent write may be creating p.file
	p.mutex.Unlock()
	return isOwnFile || p.copyExtent(extent)
}

// copyExtent verifies the very bytes that it writes, because another download may still write to p.resumed.
func (p *Partial) copyExtent(extent exnode.Extent) bool {
	p.tree.copyMutex.Lock()
	defer p.tree.copyMutex.Unlock()
	data := make([]byte, extent.Length)
	_, err := p.resumed.ReadAt(data, extent.Offset)
	return err == nil && exnode.ComputeDigest(data) == extent.Digest && p.Write(extent.Offset, data) == nil
}

// KeepForRetry lets a later download of the file through the same tree resume from this one.
func (p *Partial) KeepForRetry() {
	if p.hiddenName != "" {
		p.tree.withHiddenNames(p.name, func(hiddenNames map[hiddenKey][]string) {
			hiddenNames[hiddenKey{formatPartialPrefix(path.Base(p.name)), partialKind}] = []string{p.hiddenName}
		})
	}
}

// incompletePattern matches the partial files and staging directories of a tree with an owner, and captures their hidden
// prefix and the owner. It does not match the former version of an output, which may hold files of the user.
var incompletePattern = regexp.MustCompile(`^(\.depotfs-[0-9a-f]{24})(?:\.partial-[0-9a-f]{16,32}(-[0-9a-f]+)|(-[0-9a-f]+)\.staging)$`)

// getOwnerTag returns what tells this tree's incomplete entries from those of other downloads.
func (t *Tree) getOwnerTag() string {
	if t.options.Owner == "" {
		return ""
	}
	return fmt.Sprintf("-%.4x", sha256.Sum256([]byte(t.options.Owner)))
}

// RemoveAbandoned deletes the incomplete entries that [Options.Owner] has in one directory, except those that belong to a base name in keptNames.
func (t *Tree) RemoveAbandoned(directoryName string, keptNames []string) error {
	children, err := t.readChildren(directoryName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	keptPrefixes := map[string]bool{}
	for _, name := range keptNames {
		keptPrefixes[formatHiddenPrefix(name)] = true
	}
	for _, child := range children {
		if match := incompletePattern.FindStringSubmatch(child.Name()); match != nil && match[2]+match[3] == t.getOwnerTag() && !keptPrefixes[match[1]] {
			err = cmp.Or(err, t.removeTree(path.Join(directoryName, child.Name())))
		}
	}
	return err
}

// RemoveOrphanedPartials deletes the abandoned partial files and pieces below the directory name, except those of keptNames.
func (t *Tree) RemoveOrphanedPartials(name string, keptNames map[string]bool) {
	isKept := map[string]bool{} // by the partial prefix, with its directory
	for keptName := range keptNames {
		isKept[path.Join(path.Dir(keptName), formatPartialPrefix(path.Base(keptName)))] = true
	}
	t.walkTree(name, func(childName string, _ bool) bool {
		prefix := parseHiddenName(path.Base(childName)).prefix
		if prefix != "" && !isKept[path.Join(path.Dir(childName), prefix)] {
			t.removeHidden(childName)
		}
		return prefix == ""
	})
}

// removeHidden deletes an abandoned partial file, or a directory of pieces. What stays only takes space.
func (t *Tree) removeHidden(name string) {
	_ = t.withParent(name, func(hidden entry) error {
		switch parseHiddenName(hidden.name).kind {
		case piecesSuffix:
			t.removeFlatDirectory(hidden)
		case partialKind:
			file, _ := t.unlinkAbandoned(hidden, unix.LOCK_SH)
			file.Close()
		}
		return nil
	})
}
