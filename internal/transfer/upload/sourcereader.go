package upload

import (
	"io"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// maxSmallFileSize is the size up to which a file is read by one call, and needs no sourceReader.
const maxSmallFileSize = cachePageSize

// sourceReader reads a local file once, through one descriptor, for its transfer and its MD5. It is safe for concurrent use.
type sourceReader struct {
	file  *localsource.Reader
	cache *sourceCache
	md5   *backgroundMD5
}

// newSourceReader returns a reader that the caller must close. isWhole means that every byte will be sent.
func newSourceReader(entry *localsource.Entry, isWhole bool, md5Budget *md5Budget) *sourceReader {
	r := &sourceReader{file: entry.NewWatchingReader(), md5: newBackgroundMD5(md5Budget)}
	if !isWhole && entry.Size() > maxMD5WaitBytes {
		r.md5.giveUp()
	}
	r.cache = newSourceCache(r.file, entry.Size(), getSourceMemory(), func() int64 {
		if r.md5.isGivenUp.Load() {
			return 1
		}
		return 2
	})
	return r
}

func (r *sourceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.readRange(buffer, offset, false)
}

// GetPreview implements [replicate.Previewer].
func (r *sourceReader) GetPreview() io.ReaderAt { return sourcePreview{r} }

type sourcePreview struct{ reader *sourceReader }

func (p sourcePreview) ReadAt(buffer []byte, offset int64) (int, error) {
	return p.reader.readRange(buffer, offset, true)
}

func (r *sourceReader) readRange(buffer []byte, offset int64, isPreview bool) (int, error) {
	if r.cache.size > maxMD5WaitBytes && r.md5.budget.isPaused() {
		r.md5.isGivenUp.Store(true) // before a page is kept for it
	}
	byteCount, err := r.cache.readRange(buffer, offset, isPreview)
	if byteCount > 0 {
		r.md5.extendInput(r.cache, offset+int64(byteCount))
	}
	return byteCount, err
}

// releaseRange takes a range that the catalog lists.
func (r *sourceReader) releaseRange(registered byteRange) {
	r.md5.limitLag(registered.end, maxMD5LagBytes)
	r.cache.release(registered)
}

// finishChecksums is called once all extents are stored. It returns nil if the file gets no MD5.
func (r *sourceReader) finishChecksums() *pb.Checksums {
	r.md5.extendInput(r.cache, r.cache.size)
	return r.md5.finishChecksums(r.cache.size)
}

// hasReadOnce reports whether no byte was read twice, so that the MD5 is that of the bytes sent even if the file has changed.
func (r *sourceReader) hasReadOnce() bool { return r.cache.sourceBytes.Load() == r.cache.size }

// close does nothing if r is nil.
func (r *sourceReader) close() {
	if r != nil {
		r.md5.giveUp()
		r.cache.release(byteRange{0, r.cache.size})
		r.file.Close()
	}
}
