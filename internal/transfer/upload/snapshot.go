package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

const (
	maxSnapshotAttempts = 3
	// A snapshot of up to maxBufferedSnapshotBytes is kept in memory, so that a small file that is
	// rewritten all the time only has to stay unchanged for two reads.
	maxBufferedSnapshotBytes = 256 << 10
	// A snapshot gives up on a file that grows faster than it is read, at twice its size plus maxExtraGrowth.
	maxExtraGrowth = 256 << 20
)

// getSnapshotSlots bounds the snapshots of the process, each of which keeps its file open.
var getSnapshotSlots = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(min(64, max(1, budget.Get().LocalFiles/4))))
})

// shrinkDetector reports the end of a file as a change. A snapshot's second pass reads only what the first has found.
type shrinkDetector struct{ *os.File }

func (d shrinkDetector) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := d.File.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s: %w", d.Name(), localsource.ErrChanged)
	}
	return byteCount, err
}

// takeSnapshot makes s one true version of a file that may be growing, from its skippedBytes on. It needs no timestamps. A first
// pass hashes the file until a read reaches its end, which shows its length at that moment. The upload is the second pass, and fails
// unless it finds the same digests. Every byte then had its value both before and after that moment. entry has opened file.
func (s *sourceFile) takeSnapshot(ctx context.Context, entry *localsource.Entry, file *os.File, extentSize int64) error {
	var extents []*replicate.Extent
	s.data, s.size = shrinkDetector{file}, s.skippedBytes
	for isAtEnd := false; !isAtEnd; {
		extent, err := hashRange(ctx, file, s.size, extentSize)
		if err != nil {
			return err
		} else if extent.End() > 2*entry.Size()+maxExtraGrowth {
			return fmt.Errorf("%s grows faster than it can be read: %w", file.Name(), localsource.ErrChanged)
		} else if s.size, isAtEnd = extent.End(), extent.Length < extentSize; extent.Length > 0 {
			extents = append(extents, &replicate.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest})
		}
	}
	if err := entry.RevalidateCache(file); err != nil { // or the page cache would make the two passes agree
		return err
	} else if s.skippedBytes == 0 && s.size <= maxBufferedSnapshotBytes {
		content := make([]byte, s.size)
		if _, err := s.data.ReadAt(content, 0); err != nil {
			return err
		}
		s.data = bytes.NewReader(content)
	}
	for _, extent := range extents {
		extent.Data = s.data
	}
	s.extents = withoutErrors(slices.Values(extents))
	return nil
}

// saveSnapshot saves the current version of the regular file that an earlier attempt failed to save.
func (p *pipeline) saveSnapshot(request task, earlier sentVersion, reusesPrefix bool) (sentVersion, error) {
	if getSnapshotSlots().Acquire(p.ctx, 1) != nil {
		return earlier, context.Cause(p.ctx)
	}
	defer getSnapshotSlots().Release(1)
	if err := p.session.DiscardPendingFile(p.ctx, earlier.source.path); err != nil {
		return earlier, err
	}
	entry, err := p.tree.Lookup(earlier.entry.RelativePath)
	if err != nil {
		return earlier, err
	} else if !entry.Mode().IsRegular() {
		return earlier, fmt.Errorf("%s: %w", entry.Path, localsource.ErrChanged)
	}
	file, err := entry.Open(p.ctx, p.reportWait)
	if err != nil {
		return earlier, err
	}
	defer file.Close()
	source, err := p.newSnapshotSource(entry, earlier.source.path, file, reusesPrefix)
	if err != nil {
		return earlier, err
	}
	if source.declaration = request.declaration; request.requiresStableSource {
		source.checkSource = func() error { return checkEntry(request.Entry, true) }
	}
	p.addProgress(Progress{TotalBytes: source.size - earlier.source.size, Bytes: source.skippedBytes - earlier.source.countedBytes.Load()})
	p.session.ReleaseReservation(earlier.source.getUnqueuedBytes())
	version := sentVersion{entry: entry, source: source}
	if err = p.session.Reserve(p.ctx, source.getUnqueuedBytes()); err == nil {
		version.Saved, err = p.queueFile(source)()
	}
	return version, err
}

// newSnapshotSource makes the first pass over file, which entry has opened.
func (p *pipeline) newSnapshotSource(entry *localsource.Entry, remotePath string, file *os.File, reusesPrefix bool) (*sourceFile, error) {
	remotes, err := p.reader.StatPaths(p.ctx, []string{remotePath}, true)
	if err != nil {
		return nil, err
	}
	source := &sourceFile{path: remotePath, comparison: newMismatch(&remotes[0].File)}
	if reusesPrefix && !p.isSuccessorOfRemoved(entry, remotes[0]) {
		if source.prefix, err = p.findPrefix(p.ctx, entry, file, remotes[0]); err != nil {
			return nil, err
		}
	}
	if err := p.confirmWithDepots(p.ctx, remotes, rereadReplicas, func(int) *comparison { return &source.comparison }); err != nil {
		return nil, err
	}
	prefix := source.prefix
	source.skippedBytes = prefix.getLength()
	extentSize := p.options.chooseExtentSize(entry.Size(), p.session.GetDepotFreeBytes())
	if err := source.takeSnapshot(p.ctx, entry, file, extentSize); err != nil {
		return nil, err
	} else if source.checksums, err = computeSmallMD5(source.data, source.size); err != nil { // between the two passes, which must agree
		return nil, err
	}
	if prefix != nil { // nothing sends these bytes, so they get their second pass here
		if err := p.rereadFile(entry.Path, file, p.reader.Extents(p.ctx, prefix.remote)); err != nil {
			return nil, err
		}
	}
	if source.attributes, err = readSnapshotAttributes(entry, file, source.size); prefix != nil && prefix.remote.Size == source.size {
		source.comparison, source.extents = p.options.newMatch(source.attributes, &prefix.remote.File), nil
	}
	return source, err
}

// readSnapshotAttributes returns the attributes of file after a snapshot of size bytes. They have a
// fingerprint only if the snapshot is of entry's version.
func readSnapshotAttributes(entry *localsource.Entry, file *os.File, size int64) (exnode.Attributes, error) {
	if size == entry.Size() && entry.CheckUnchanged() == nil {
		return readAttributes(entry)
	}
	info, err := file.Stat()
	if err != nil {
		return exnode.Attributes{}, err
	}
	return exnode.Attributes{Type: exnode.TypeFile, Mode: info.Mode().Perm() & entry.Mode(), ModTime: info.ModTime()}, nil
}
