package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// Reader opens allocations one after another, and keeps a segment open between
// those that share it. It is not safe for concurrent use.
type Reader struct {
	store   *Store
	file    *os.File
	segment uint32 // the number of file, or zero if it is not a segment
}

// Content is an open allocation. It stays readable, even if the allocation is
// freed, until its Reader opens another or is closed. Reads are not verified.
type Content struct {
	Length int64
	Digest exnode.Digest
	file   *os.File
	offset int64

	verifiedAt leaseTime
}

// NewReader returns a Reader, which the caller must close.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// Close closes the open file.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close()
	}
	r.file, r.segment = nil, 0
}

// Open opens a stored allocation.
func (r *Reader) Open(id exnode.AllocationID) (Content, error) {
	var missing location
	for {
		found, err := r.store.getStoredEntry(id)
		if err != nil {
			return Content{}, err
		} else if found.location == missing {
			return Content{}, fmt.Errorf("%w: its file is missing", depoterr.ErrCorrupt)
		}
		content, err := r.openEntry(&found)
		if !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
		missing = found.location // the allocation may have just been moved or removed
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

func (r *Reader) openEntry(value *entry) (Content, error) {
	if value.kind != inSegment || value.number != r.segment {
		r.Close()
		file, err := os.Open(r.store.directory.getDataPath(value))
		if err != nil {
			return Content{}, err
		}
		if r.file = file; value.kind == inSegment {
			r.segment = value.number
		}
	}
	return Content{Length: int64(value.length), Digest: value.digest, file: r.file, offset: int64(value.offset), verifiedAt: value.verifiedAt}, nil
}

// GetData returns a reader of length bytes at offset, a range that must lie within the allocation.
func (c Content) GetData(offset, length int64) *io.SectionReader {
	return io.NewSectionReader(dataFile{c.file}, c.offset+offset, length)
}

// GetHashes returns a reader of the block hashes.
func (c Content) GetHashes() *io.SectionReader {
	return io.NewSectionReader(dataFile{c.file}, c.offset+c.Length, int64(exnode.CountBlocks(c.Length)*exnode.HashSize))
}

// dataFile reports a truncated or unreadable range as corruption.
type dataFile struct{ file *os.File }

func (f dataFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: read at offset %d: %s", depoterr.ErrCorrupt, offset, err.Error())
	}
	return count, err
}
