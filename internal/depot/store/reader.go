package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// Reader opens allocations one after another, and keeps a segment open between
// those that share it. It is not safe for concurrent use.
type Reader struct {
	// Wait, if set, lets the Reader open an allocation that is being filled. A read of bytes that
	// have not arrived calls it, and it must block until changed is closed or return an error.
	Wait func(changed <-chan struct{}) error
	// Requester is for the turns of Prefetch and Verify.
	Requester diskqueue.Requester

	store         *Store
	file          disk.File
	segment       uint32            // the number of file, or zero if it is not a segment
	data          dataFile          // of the open Content, so that a Content needs no heap allocation
	skippedRanges []diskqueue.Range // of the last Prefetch, if the disk was fast
	fill          *Fill             // to which the reader has a reference
}

// Content is an open allocation. It stays readable, even if the allocation is
// freed, until its Reader opens another or is closed. Reads are not verified.
// A read fails with depoterr.ErrCorrupt only if the file is truncated, and with
// depoterr.ErrIncomplete if a fill ends without the requested bytes.
type Content struct {
	Length int64
	Digest exnode.Digest
	data   *dataFile
}

// NewReader returns a Reader, which the caller must close.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// Close closes the open file.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close()
	}
	if r.fill != nil {
		r.fill.addReferences(-1)
	}
	r.file, r.segment, r.fill = nil, 0, nil
}

// Open opens a stored allocation. One whose last read failed is first read in
// full, so that a lasting I/O error is reported here and not partway through a response.
func (r *Reader) Open(id exnode.AllocationID) (Content, error) {
	content, err := r.openCurrent(id)
	if err == nil && content.data.condition == unreadable {
		err = content.verify(r.Requester, func(int) error { return nil })
	}
	return content, err
}

func (r *Reader) openCurrent(id exnode.AllocationID) (Content, error) {
	for {
		fill := r.store.FindFill(id) // first, because a fill is listed before it is removed
		found, err := r.store.getStoredEntry(id)
		var content Content
		if err == nil {
			content, err = r.openEntry(&found)
		} else if fill != nil && r.Wait != nil {
			content, err = r.openFill(fill)
		}
		if !errors.Is(err, errMoved) {
			return content, err
		}
	}
}

// Locate returns the file and offset of an allocation's bytes.
func (s *Store) Locate(id exnode.AllocationID) (path string, offset int64, err error) {
	found, err := s.getStoredEntry(id)
	return s.directory.getDataPath(&found), int64(found.offset), err
}

func (s *Store) getStoredEntry(id exnode.AllocationID) (entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.findLocked(id, s.clock.getTime())
	if err := checkStored(found); err != nil {
		return entry{}, err
	}
	return *found, nil
}

var errMoved = errors.New("allocation was moved or removed while it was being opened")

func (r *Reader) openEntry(value *entry) (Content, error) {
	if value.kind != inSegment || value.number != r.segment {
		r.Close()
		finish := r.store.watchRead()
		file, err := r.store.directory.OpenFile(r.store.directory.getDataPath(value), os.O_RDONLY)
		finish()
		if err != nil {
			return Content{}, r.store.recordOpenError(value, err)
		}
		r.file = file
		if value.kind == inSegment {
			r.segment = value.number
		}
	}
	r.data = dataFile{entry: *value, reader: r, store: r.store, file: r.file}
	return Content{Length: int64(value.length), Digest: value.digest, data: &r.data}, nil
}

// recordOpenError records a failure to open the file of seen, and returns the error to report.
func (s *Store) recordOpenError(seen *entry, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if err = cmp.Or(s.checkAttached(), errFileMissing); !errors.Is(err, errFileMissing) {
			return err
		}
	}
	if !s.recordReadError(seen, err) {
		return errMoved
	}
	return err
}

// GetData returns a reader of length bytes at offset, a range that must lie within the allocation.
func (c Content) GetData(offset, length int64) *io.SectionReader {
	return io.NewSectionReader(c.data, offset, length)
}

// GetHashes returns a reader of the block hashes.
func (c Content) GetHashes() *io.SectionReader {
	return io.NewSectionReader(c.data, c.Length, c.data.getStoredSize()-c.Length)
}

// dataFile reads one allocation's bytes and hashes, and records failures in the index.
type dataFile struct {
	entry
	reader *Reader
	store  *Store
	file   disk.File
	// fill and wait are set if the allocation was being filled when it was opened.
	fill *Fill
	wait func(changed <-chan struct{}) error
}

func (f *dataFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fill != nil {
		return f.readFill(buffer, offset)
	}
	f.reader.prefetchSkipped()
	finish := f.store.watchRead()
	count, err := f.file.ReadAt(buffer, int64(f.offset)+offset)
	finish()
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: its file ends before byte %d", depoterr.ErrCorrupt, offset+int64(len(buffer)))
	}
	if err != nil {
		f.store.recordReadError(&f.entry, err)
	}
	return count, err
}
