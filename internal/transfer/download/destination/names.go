package destination

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sys/unix"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Some file systems take several names for one: exFAT, SMB and APFS ignore letter case, APFS ignores Unicode
// normalization too, and FAT drops final dots. A file would then silently replace another. Inode numbers cannot
// reveal that, since FUSE invents one for each spelling. So each directory remembers its names, and when a new name
// is similar to a known one, an experiment on the file system decides.

// ErrNameCollision means that the destination cannot tell two names apart.
var ErrNameCollision = errors.New("the destination's file system takes them for the same name")

// foldName returns equal results for all names that some file system takes for one.
func foldName(name string) string {
	if strings.ContainsFunc(name, func(character rune) bool { return character >= utf8.RuneSelf }) {
		name = strings.Map(func(character rune) rune {
			if unicode.Is(unicode.Cf, character) {
				return -1
			}
			return unicode.ToUpper(character)
		}, norm.NFKD.String(name))
		name = norm.NFKD.String(cases.Fold().String(name))
	}
	return strings.TrimRight(strings.ToLower(name), ". ")
}

var nameSeed = maphash.MakeSeed()

// nameSet holds the names in one directory. Most names equal their folded form, and take only the space of its hash.
type nameSet struct {
	folded   map[uint64]struct{}
	variants map[uint64][]string
}

func newNameSet() nameSet {
	return nameSet{folded: map[uint64]struct{}{}, variants: map[uint64][]string{}}
}

func (s nameSet) addName(name string) {
	foldedName := foldName(name)
	if hash := maphash.String(nameSeed, foldedName); name == foldedName {
		s.folded[hash] = struct{}{}
	} else {
		s.variants[hash] = append(s.variants[hash], name)
	}
}

// listSimilar returns the members with the same folded form as name, which may be among them.
func (s nameSet) listSimilar(name string) []string {
	foldedName := foldName(name)
	hash := maphash.String(nameSeed, foldedName)
	if _, isMember := s.folded[hash]; isMember {
		return append([]string{foldedName}, s.variants[hash]...)
	}
	return s.variants[hash]
}

// ClaimName creates the parents of name, and fails if name would refer to another entry of this download, or to a local entry
// that is spelled differently. Each write does that itself. isUnused means that the tree has created the parent, and nothing at name.
func (t *Tree) ClaimName(name string) (isUnused bool, _ error) {
	if err := t.validateName(name); err != nil {
		return false, err
	}
	parent, err := t.ensureDirectory(path.Dir(name))
	if err != nil {
		return false, err
	}
	isNewName, err := t.claimNameIn(parent, name)
	return isNewName && parent.isNew, err
}

func (t *Tree) claimNameIn(parent *directory, name string) (isNewName bool, _ error) {
	contents, err := parent.getContents()
	if err != nil {
		return false, err
	}
	parent.contentsMutex.Lock()
	defer parent.contentsMutex.Unlock()
	parent.nameCount.Store(int64(len(contents.names.folded) + len(contents.names.variants)))
	similarNames := contents.names.listSimilar(path.Base(name))
	if slices.Contains(similarNames, path.Base(name)) {
		return false, nil
	}
	for _, other := range similarNames {
		if err := t.withEntry(name, func(claimed entry) error { return t.checkDistinct(claimed, other) }); err != nil {
			return false, err
		}
	}
	contents.names.addName(path.Base(name))
	return true, nil
}

func (t *Tree) checkDistinct(claimed entry, otherName string) error {
	isSame, err := t.probeNames(claimed, otherName)
	if errors.Is(err, fs.ErrPermission) {
		// Nothing can be created here, so the other name is on the disk already, and the claimed one was not listed.
		_, err = claimed.stat()
		isSame, err = err == nil, nil
	}
	if isSame {
		return fmt.Errorf("%q collides with %q: %w", claimed.getPath(), claimed.getSibling(otherName).getPath(), ErrNameCollision)
	}
	return err
}

// probeNames creates otherName in an empty subdirectory, which inherits the parent's rules for names, and looks up the claimed name there.
func (t *Tree) probeNames(claimed entry, otherName string) (isSame bool, err error) {
	probe := claimed.getSibling(formatPartialPrefix(claimed.name) + temporarySuffix + rand.Text())
	if err := t.changeParent(probe, func() error { return probe.makeDirectory(ownerAccess) }); err != nil {
		return false, err
	}
	defer probe.removeDirectory() //nolint:errcheck // a share that forbids removals keeps it, which does no harm
	other := entry{rootPath: probe.getPath(), name: otherName}
	if other.parent, err = probe.openDescriptor(searchOnly|unix.O_DIRECTORY, 0); err != nil {
		return false, err
	}
	defer unix.Close(other.parent)
	if err := other.makeDirectory(ownerAccess); err != nil {
		return false, err
	}
	defer other.removeDirectory() //nolint:errcheck // a share that forbids removals keeps it, which does no harm
	_, lookupErr := other.getSibling(claimed.name).stat()
	return lookupErr == nil, nil
}
