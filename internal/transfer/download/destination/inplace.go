package destination

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/platform"
)

// incompleteMarker begins a file while it is overwritten in place. Its first bytes are no valid text, nor the signature of a format.
const incompleteMarker = "\xff\x00 INCOMPLETE: \"depotfs get\" was interrupted while it overwrote this file. Run it again.\n"

// ErrNotReplaceable is the result of a download that would need [Options.InPlace].
var ErrNotReplaceable = errors.New("it cannot be replaced atomically, and --inplace would overwrite it in place")

// overwriteInPlace copies the complete file as cp would, for a destination that may be written but not replaced: another user's
// file in a sticky directory, a file in a read-only directory, a bind mount, or a share that has no rename.
//
// No system call does that atomically. So the space is checked before the old content is touched, an ending signal
// waits for the copy, a failed copy is undone, and what a SIGKILL or a power cut leaves begins with incompleteMarker.
func (p *Partial) overwriteInPlace(final entry, attributes exnode.Attributes) error {
	if _, err := final.stat(); err == nil && p.tree.isStaging { // it may be a hard link to the published file; see LinkFrom
		if err := p.tree.changeParent(final, final.remove); err != nil {
			return err
		}
	}
	_, statErr := final.stat()
	// O_NONBLOCK keeps a pipe of that name from blocking the call.
	output, err := final.open(os.O_WRONLY|os.O_CREATE|unix.O_NONBLOCK, attributes.Mode)
	if err != nil {
		return err
	}
	defer output.Close()
	p.tree.inPlaceWarning.Do(func() {
		p.tree.options.OnWarning(fmt.Sprintf("Files that cannot be replaced are overwritten in place, starting with %s", final.getPath()))
	})
	_ = unix.Flock(int(output.Fd()), unix.LOCK_EX) // it orders concurrent downloads, as far as the file system has locks
	defer platform.DeferExit()()
	flushErr := atomicfile.Flush(p.file) // nothing else has checked the writes to a file in the temporary directory
	info, err := p.file.Stat()
	if err = cmp.Or(flushErr, err); err != nil {
		return err
	}
	if err := checkSpace(output, info.Size()); err != nil {
		return err
	}
	if err := p.copyOrRestore(output, final, info.Size()); err != nil {
		if restored, _ := output.Stat(); errors.Is(statErr, fs.ErrNotExist) && restored != nil && restored.Size() == 0 { // no concurrent download has filled it
			_ = final.remove() // a share that forbids removals keeps it
		}
		return err
	}
	return p.tree.syncWithAttributes(output, final, final.name, attributes)
}

// copyOrRestore copies size bytes to output, which is the open file final. If that fails, it writes the
// old content back from a backup. There is none if the old file cannot be read, or its copy does not fit beside the new content.
func (p *Partial) copyOrRestore(output *os.File, final entry, size int64) error {
	oldInfo, err := output.Stat()
	if err != nil {
		return err
	}
	backup := p.tree.NewPartial(p.name, rand.Text(), 0) // the next download removes one that a SIGKILL leaves
	discardBackup := sync.OnceFunc(func() {
		defer backup.Close()
		if backup.file != nil {
			_ = backup.file.Truncate(0) // FUSE frees a removed file only some time after its close
			_ = backup.discardCopied(final.getSibling(backup.hiddenName))
		}
	})
	defer discardBackup()
	backupErr := backup.copyFrom(final, oldInfo.Size())
	if backupErr != nil {
		discardBackup()
	}
	syncOutput := func() error { return p.tree.options.Syncer.Sync(output) }
	err = copyBehindMarker(output, p.file, size, syncOutput)
	var outputStat, backupStat unix.Stat_t
	if isOutOfSpace(err) && backup.file != nil && backupErr == nil && cmp.Or(unix.Fstat(int(output.Fd()), &outputStat), unix.Fstat(int(backup.file.Fd()), &backupStat)) == nil &&
		countReclaimableBytes(backupStat, outputStat, err) >= max(1, size-outputStat.Size) {
		discardBackup() // the rest fits in its space
		backupErr, err = err, copyBehindMarker(output, p.file, size, syncOutput)
	}
	if err == nil {
		return nil
	}
	// The sync may be what fails, so only the last one counts.
	if backupErr != nil || cmp.Or(copyBehindMarker(output, backup.file, oldInfo.Size(), func() error { return nil }), syncOutput()) != nil {
		return fmt.Errorf("the file may be incomplete: %w", removePath(err))
	}
	_ = final.setModTime(oldInfo.ModTime()) // only its owner may
	return err
}

func (p *Partial) copyFrom(source entry, size int64) error {
	if size == 0 {
		return nil
	}
	input, err := source.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer input.Close()
	if err := p.ensureOpen(); err != nil {
		return err
	}
	_, err = io.CopyN(p.file, input, size)
	return cmp.Or(err, atomicfile.Flush(p.file))
}

// countReclaimableBytes returns the space that the deletion of backup gives output, whose write has failed with writeErr.
func countReclaimableBytes(backup, output unix.Stat_t, writeErr error) int64 {
	if backup.Dev != output.Dev || errors.Is(writeErr, unix.EDQUOT) && backup.Uid != output.Uid {
		return 0
	}
	return backup.Size
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// checkSpace fails, and leaves the content of file as it is, if the disk or a quota has no room for size bytes of it.
// It finds nothing on a file system that cannot allocate in advance.
func checkSpace(file *os.File, size int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := allocateSpace(file, size); isOutOfSpace(err) {
		_ = file.Truncate(info.Size()) // it frees what was allocated beyond the end
		return err
	}
	return nil
}

// truncatingWriter is the part of [os.File] that copyBehindMarker needs.
type truncatingWriter interface {
	io.WriterAt
	Truncate(size int64) error
}

// copyBehindMarker gives output the size bytes of input. From its first write until its last, output begins with
// incompleteMarker. The last byte waits for the slow sync, so that a program that ignores the marker finds the file short.
func copyBehindMarker(output truncatingWriter, input io.ReaderAt, size int64, syncOutput func() error) error {
	const bufferSize = 1 << 20
	buffer, headSize := make([]byte, max(1, min(size, bufferSize))), min(size, int64(len(incompleteMarker)))
	tailOffset := max(headSize, size-1)
	copyRange := func(start, end int64) error {
		_, err := io.CopyBuffer(io.NewOffsetWriter(output, start), io.NewSectionReader(input, start, end-start), buffer)
		return err
	}
	for _, runStep := range []func() error{
		func() error {
			_, err := output.WriteAt([]byte(incompleteMarker), 0)
			return err
		},
		syncOutput,
		func() error { return output.Truncate(headSize) },
		func() error { return copyRange(headSize, tailOffset) },
		syncOutput,
		func() error { return copyRange(tailOffset, size) },
		func() error { return copyRange(0, headSize) },
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// isWritable reports whether the entry exists and may be opened for writing.
func (e entry) isWritable() bool {
	file, err := e.open(os.O_WRONLY|unix.O_NONBLOCK, 0)
	return err == nil && file.Close() == nil
}

func createNamelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "depotfs-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
