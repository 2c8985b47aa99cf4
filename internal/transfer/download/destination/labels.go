package destination

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A delivery log knows only the files of its own download. Labels, which are extended attributes, tell later and concurrent
// downloads what another has written. They are optional: an entry without a valid label is treated as the user's.
const (
	// contentAttribute is on a regular file. It has the shift of its contentSummary, and a record of that, its name and its time.
	contentAttribute = "user.depotfs.content"
	// linkAttributePrefix begins an attribute on the parent of a symlink, which can have none itself.
	linkAttributePrefix = "user.depotfs.link."
	// followedAttribute is on the root of each tree that has had a delivery log. Only downloads below one pay for those two.
	followedAttribute = "user.depotfs.followed"
	// outputAttribute is on the copy of a published output, and has its version.
	outputAttribute = "user.depotfs.output"
)

// prepareLabels turns the labels of files and symlinks on for a follower, and for any other download at or below a follower's root.
func (t *Tree) prepareLabels() {
	if t.options.DeliveryLog != nil {
		_ = t.setDirectoryLabel(RootName, followedAttribute, []byte("1"))
		t.setsLabels = true
		return
	}
	directory, err := filepath.EvalSymlinks(t.root.Name())
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	for ; err == nil && directory != "/"; directory = filepath.Dir(directory) {
		if _, err := unix.Getxattr(directory, followedAttribute, nil); err == nil {
			t.setsLabels = true
		}
	}
}

// readLabel returns nil if the file or directory name has no such attribute.
func (t *Tree) readLabel(name, attribute string) []byte {
	const maxLabelSize = 64
	file, err := t.openFile(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	label := make([]byte, maxLabelSize)
	if length, err := unix.Fgetxattr(int(file.Fd()), attribute, label); err == nil {
		return label[:length]
	}
	return nil
}

func (t *Tree) setDirectoryLabel(name, attribute string, label []byte) error {
	directory, err := t.openDirectory(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Fsetxattr(int(directory.Fd()), attribute, label, 0)
}

// GetOutputLabel returns the argument of the last [Tree.SetOutputLabel] of any download for the directory name, or "".
func (t *Tree) GetOutputLabel(name string) string {
	return string(t.readLabel(name, outputAttribute))
}

// SetOutputLabel records that the directory name is the copy of one version of a published output. A read-only one is writable for a moment.
func (t *Tree) SetOutputLabel(name, version string) {
	if t.GetOutputLabel(name) == version || !errors.Is(t.setDirectoryLabel(name, outputAttribute, []byte(version)), unix.EACCES) {
		return
	}
	_ = t.withParent(name, func(directory entry) error {
		return directory.whileWritable(directory, func() error { return t.setDirectoryLabel(name, outputAttribute, []byte(version)) })
	})
}

func encodeContentLabel(name string, modTimeSeconds int64, summary contentSummary) []byte {
	record := newNameRecord(fmt.Sprint(path.Base(name), "/", modTimeSeconds, "/", summary.digest))
	return append([]byte{byte(summary.shift)}, record[:]...)
}

func formatLinkAttribute(name string) string {
	return fmt.Sprintf("%s%x", linkAttributePrefix, newNameRecord(path.Base(name)))
}

func (t *Tree) setLinkLabel(link entry, target string) {
	if record := newNameRecord(target); t.setsLabels {
		_ = t.changeParent(link, func() error { return t.setDirectoryLabel(link.parentName, formatLinkAttribute(link.name), record[:]) })
	}
}

// hasValidLabel reports whether the file or symlink name is as some download has left it. It reads all of a labelled file.
func (t *Tree) hasValidLabel(name string, stat unix.Stat_t) bool {
	if hasType(stat, unix.S_IFLNK) {
		record := newNameRecord(t.readDigest(name, stat, 0))
		return bytes.Equal(record[:], t.readLabel(path.Dir(name), formatLinkAttribute(name)))
	} else if !hasType(stat, unix.S_IFREG) {
		return false
	}
	label := t.readLabel(name, contentAttribute)
	return len(label) > 0 && label[0] <= maxExtentShift &&
		bytes.Equal(label, encodeContentLabel(name, stat.Mtim.Sec, contentSummary{int(label[0]), t.readDigest(name, stat, int(label[0]))}))
}
