package destination

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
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

// outputLabelName replaces outputAttribute on a file system without extended attributes. It is a directory in the copy, and the name of its
// one empty subdirectory is the label. So no write of it is torn, and programs that read the output's files see nothing.
const outputLabelName = fingerprint.OutputLabelName

// prepareLabels turns the labels of files and symlinks on for a follower, and for any other download at or below a follower's root.
func (t *Tree) prepareLabels() {
	if t.options.DeliveryLog != nil {
		// Files without labels are an earlier download's only until the first follower, and only where they could have had one.
		if t.readLabel(RootName, followedAttribute) != nil || errors.Is(t.setDirectoryLabel(RootName, followedAttribute, []byte("1")), errors.ErrUnsupported) {
			t.options.DeliveryLog.startTime = time.Time{}
		}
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
	if t.options.AvoidExtendedAttributes {
		return unix.ENOTSUP
	}
	directory, err := t.openDirectory(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Fsetxattr(int(directory.Fd()), attribute, label, 0)
}

// GetOutputLabel returns the argument of the last [Tree.SetOutputLabel] of any download for the directory name, or "".
func (t *Tree) GetOutputLabel(name string) string {
	if label := t.readLabel(name, outputAttribute); label != nil {
		return string(label)
	}
	return strings.Join(t.ListSubdirectories(path.Join(name, outputLabelName)), ",")
}

// SetOutputLabel records that the directory name is the copy of one version of an output. A read-only one is writable for a moment.
func (t *Tree) SetOutputLabel(name, version string) {
	setLabel := func() error {
		if err := t.setDirectoryLabel(name, outputAttribute, []byte(version)); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		return t.writeLabelDirectory(name, version)
	}
	if t.GetOutputLabel(name) != version && errors.Is(setLabel(), unix.EACCES) {
		_ = t.withParent(name, func(directory entry) error { return directory.whileWritable(directory, setLabel) })
	}
}

// writeLabelDirectory keeps the modification time of the directory name.
func (t *Tree) writeLabelDirectory(name, version string) error {
	attributes, _ := t.statDirectory(name)
	labelName := path.Join(name, outputLabelName)
	err := t.withParent(labelName, func(target entry) error { return target.makeDirectory(fs.ModePerm) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cmp.Or(
		t.withParent(path.Join(labelName, version), func(target entry) error { return target.makeDirectory(fs.ModePerm) }),
		t.pruneTree(labelName, RootName, func(child string) bool { return child != version }),
		t.setAttributes(name, attributes))
}

// setContentLabel labels file, which has or will get the name.
func setContentLabel(file *os.File, name string, modTime time.Time, summary contentSummary) {
	if summary.digest != "" {
		_ = unix.Fsetxattr(int(file.Fd()), contentAttribute, encodeContentLabel(name, modTime.Unix(), summary), 0)
	}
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
