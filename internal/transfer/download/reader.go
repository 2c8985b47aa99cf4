package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"path"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// maxResponseSearchTime is how long a failed HTTP response waits for whole extents to be read, only to name those that are missing.
const maxResponseSearchTime = 5 * time.Second

// Reader reads one content of a file, whatever later happens to its path, through the Engine's
// read cache. It holds no resources, and is safe for concurrent use.
type Reader struct {
	cache *readCache
	entry listing.Entry
}

// NewReader returns a Reader. The cache keeps the entry's extents for a while, for any Reader of that content.
func (e *Engine) NewReader(entry listing.Entry) (*Reader, error) {
	if entry.Type != exnode.TypeFile {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%q is a %s, not a file", entry.Path, entry.Type))
	}
	r := &Reader{cache: e.reads, entry: entry}
	if e.reportRead(&r.entry); len(entry.FirstExtents)+len(entry.RangeExtents) > 0 {
		r.getExtentIndex().addPages(entry.FirstExtents, entry.RangeExtents)
	}
	return r, nil
}

func (r *Reader) getExtentIndex() *extentIndex {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	return r.cache.useFile(&r.entry).extents
}

// ReadAt has the contract of [io.ReaderAt].
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (length int, _ error) {
	err := r.readRange(fetch.StartOperation(ctx), offset, int64(len(buffer)), func(data []byte) error {
		length += copy(buffer[length:], data)
		return nil
	})
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

// WriteRange writes length bytes from offset to output, in order, stopping at
// the end of the file. If an extent is missing, it writes everything before
// it, and reads on so that the error names all the missing extents of the range.
// For an [http.ResponseWriter], whose client would time out, see maxResponseSearchTime.
func (r *Reader) WriteRange(ctx context.Context, output io.Writer, offset, length int64) (written int64, _ error) {
	ctx = fetch.StartOperation(ctx)
	err := r.readRange(ctx, offset, length, func(data []byte) error {
		byteCount, err := output.Write(data)
		written += int64(byteCount)
		return err
	})
	if known, ok := errors.AsType[*exnode.MissingExtentsError](err); ok {
		searchTime := time.Duration(math.MaxInt64)
		if _, isResponse := output.(http.ResponseWriter); isResponse {
			searchTime = maxResponseSearchTime
		}
		err = r.findLaterMissing(ctx, known, offset+min(length, r.entry.Size-offset), searchTime)
	}
	return written, err
}

// readRange stops at the end of the file.
func (r *Reader) readRange(ctx context.Context, offset, length int64, deliver func([]byte) error) error {
	if offset < 0 || length < 0 {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("offset %d and length %d must not be negative", offset, length))
	}
	r.cache.engine.reportRead(&r.entry)
	end := offset + min(length, r.entry.Size-offset)
	for isRetry := false; ; isRetry = true {
		read := rangeRead{ctx: ctx, cache: r.cache, entry: &r.entry, start: offset, end: end}
		err := read.run(deliver)
		if !errors.Is(err, fetch.ErrContentReplaced) || isRetry && read.offset == offset || !r.loadRemovedExtents(ctx, read.offset) {
			return err
		}
		offset = read.offset
	}
}

// loadRemovedExtents reports whether it has found the current extents from offset on, of a content that has gone to the trash.
func (r *Reader) loadRemovedExtents(ctx context.Context, offset int64) bool {
	known := r.entry.FirstExtents
	if len(known) == 0 {
		known = r.entry.RangeExtents
	}
	if len(known) == 0 {
		return false
	}
	page, err := r.cache.engine.catalog.ReadRemovedExtentPage(ctx, r.entry.Content, known[0], offset)
	r.getExtentIndex().addPages(page.Extents)
	return err == nil
}

// maxReportedDirectories bounds memory. A directory that has been evicted costs one more request.
const maxReportedDirectories = 1 << 14

// readReports keeps last-read days current for a process that outlives the day of its start. Managers record a read when
// they send extents, and such a process can read from its cache, or from the kernel's, what it fetched on an earlier day.
type readReports struct {
	startDay exnode.Day
	days     *lru.Cache[string, exnode.Day] // of the last report, by directory
}

func newReadReports() readReports {
	days, _ := lru.New[string, exnode.Day](maxReportedDirectories) // it fails only for a size below 1
	return readReports{exnode.GetDay(time.Now().UnixNano()), days}
}

// reportRead requests one extent for each directory and day, in the background.
func (e *Engine) reportRead(entry *listing.Entry) {
	today := exnode.GetDay(time.Now().UnixNano())
	if today == e.readReports.startDay || entry.Size == 0 {
		return
	}
	directory, days := path.Dir(entry.Path), e.readReports.days
	if day, _ := days.Get(directory); day == today {
		return
	}
	days.Add(directory, today)
	go func() {
		ctx, cancel := context.WithTimeout(e.reads.ctx, e.timeout)
		defer cancel()
		if _, err := e.catalog.ReadExtentPage(ctx, entry.Content, 0, 1); err != nil {
			<-ctx.Done() // the reads of a removed file must not each send a request
			days.Remove(directory)
		}
	}()
}
