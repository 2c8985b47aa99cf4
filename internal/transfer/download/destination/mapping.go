package destination

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// mappingWindowSize makes mmap rare, since it waits for every mapped write in progress and blocks the next ones.
	mappingWindowSize = 1 << 30
	// mappedChunkSize keeps the pages that the kernel has just cleared in a core's cache until they are overwritten.
	mappedChunkSize = 256 << 10
)

// fileMapping writes to a file through shared mappings, without taking the inode lock.
// It is safe for concurrent use, except for unmap.
type fileMapping struct {
	file *os.File

	mutex   sync.Mutex
	windows map[int64][]byte // by offset in the file
}

func newFileMapping(file *os.File) *fileMapping {
	return &fileMapping{file: file, windows: make(map[int64][]byte)}
}

// write stores data at offset. The range must lie within the file's size.
func (m *fileMapping) write(offset int64, data []byte) error {
	for len(data) > 0 {
		start := int(offset % mappingWindowSize)
		length := min(len(data), mappingWindowSize-start)
		window, err := m.getWindow(offset - int64(start))
		if err != nil {
			return err
		}
		if err := copyToWindow(window, start, data[:length]); err != nil {
			return err
		}
		offset, data = offset+int64(length), data[length:]
	}
	return nil
}

func (m *fileMapping) getWindow(offset int64) (window []byte, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if window = m.windows[offset]; window != nil {
		return window, nil
	}
	if window, err = unix.Mmap(int(m.file.Fd()), offset, mappingWindowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	m.windows[offset] = window
	return window, nil
}

func copyToWindow(window []byte, offset int, data []byte) error {
	firstPage, end := offset-offset%os.Getpagesize(), offset+len(data)
	for chunkStart := firstPage; chunkStart < end; chunkStart += mappedChunkSize {
		chunkEnd := min(chunkStart+mappedChunkSize, end)
		if err := populatePages(window[chunkStart:chunkEnd]); err != nil {
			return err
		}
		data = data[copy(window[max(chunkStart, offset):chunkEnd], data):]
	}
	// The pages stay in the file, and leave this process's resident set.
	return unix.Madvise(window[firstPage:end], unix.MADV_DONTNEED)
}

func (m *fileMapping) unmap() {
	for _, window := range m.windows {
		_ = unix.Munmap(window) // it fails only for an invalid address
	}
	clear(m.windows)
}
