package failstop

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sampleSize = 32

// writeSample is the last bytes of one write, and the file offset after them.
type writeSample struct {
	content   []byte
	endOffset int64
}

// logTracker detects that a restart would not read what is written to an open log: its
// path names another file, or another program has overwritten or truncated it in place.
type logTracker struct {
	path string
	file vfs.File

	latest  atomic.Pointer[writeSample]
	checked *writeSample // the latest at the previous call of isReplaced
}

// newLogTracker returns nil unless path is a write-ahead log or a manifest.
func newLogTracker(fileSystem vfs.FS, path string, file vfs.File) *logTracker {
	if !strings.HasSuffix(path, ".log") && !strings.HasPrefix(fileSystem.PathBase(path), "MANIFEST-") {
		return nil
	}
	tracker := &logTracker{path: path, file: file, checked: &writeSample{}}
	tracker.latest.Store(tracker.checked)
	return tracker
}

// writeData appends data to the file. Calls must not overlap.
func (t *logTracker) writeData(data []byte) (int, error) {
	content := slices.Clone(data[max(0, len(data)-sampleSize):]) // Write may modify data
	count, err := t.file.Write(data)
	if err != nil {
		content = nil
	}
	t.latest.Store(&writeSample{content: content, endOffset: t.latest.Load().endOffset + int64(count)})
	return count, err
}

// isReplaced compares the sample of its previous call too, because a write after a truncation restores the end of the file.
// It reads through the path, so a file that has taken the name differs from the next write on.
func (t *logTracker) isReplaced(fileSystem vfs.FS) bool {
	samples := []*writeSample{t.checked, t.latest.Load()}
	named, err := fileSystem.Open(t.path)
	if err != nil {
		return false
	}
	defer named.Close()
	t.checked = samples[1]
	return slices.ContainsFunc(samples, func(sample *writeSample) bool {
		stored := make([]byte, len(sample.content))
		count, err := named.ReadAt(stored, sample.endOffset-int64(len(stored)))
		return (err == nil || errors.Is(err, io.EOF)) && !bytes.Equal(stored[:count], sample.content)
	})
}
