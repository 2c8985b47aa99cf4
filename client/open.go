package client

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// File reads one content of a remote file. It returns only verified bytes: an
// extent with no readable replica is a [MissingExtentsError], and once the
// file has been replaced or removed and purged from the trash, uncached reads fail with
// [ErrConflict] instead of returning the new content.
//
// Read, Seek and WriteTo share one offset, and must not be called
// concurrently. The other methods are safe for concurrent use. After Close, every
// method that returns an error fails with [fs.ErrClosed].
type File struct {
	ctx      context.Context
	entry    Entry
	reader   *download.Reader
	cursor   *io.SectionReader
	isClosed atomic.Bool
}

// Open opens the regular file at remotePath. Its reads fail once ctx ends. It refuses a file that fails [CheckFinished].
func (c *Client) Open(ctx context.Context, remotePath string) (*File, error) {
	return c.OpenRange(ctx, remotePath, 0, 0)
}

// OpenRange is Open for a caller that expects to read length bytes at offset. If length is positive, it
// fetches the extents of that range with the entry, instead of the first ones. Any range can still be read.
func (c *Client) OpenRange(ctx context.Context, remotePath string, offset, length int64) (*File, error) {
	entry, err := c.Lookup(ctx, remotePath, LookupOptions{FollowLast: true, IncludeExtents: true, Offset: offset, Length: length})
	if err := cmp.Or(err, CheckFinished(entry)); err != nil {
		return nil, err
	}
	return c.OpenEntry(ctx, entry)
}

// OpenPartial is Open, but also opens a file that may be half written.
func (c *Client) OpenPartial(ctx context.Context, remotePath string) (*File, error) {
	entry, err := c.Lookup(ctx, remotePath, LookupOptions{FollowLast: true, IncludeExtents: true})
	if err != nil {
		return nil, err
	}
	return c.OpenEntry(ctx, entry)
}

// CheckFinished takes a result of [Client.Stat]. It returns an [UnfinishedError] for a file that a stopped upload has marked
// as half written, as a watch does after its job has failed. Reading the output of a running upload so far is no error.
// It also returns one for a placeholder.
func CheckFinished(entry Entry) error {
	if entry.Type != exnode.TypeFile {
		return nil
	} else if entry.IsPlaceholder() {
		return classifyError(listing.CheckContent(entry.File))
	}
	marks := slices.DeleteFunc(entry.Tree.GetDirectMarks(), func(mark exnode.UnfinishedMark) bool { return mark.State == exnode.UploadActive })
	return classifyError(listing.WrapUnfinished(exnode.UnfinishedError{Path: entry.Path, Marks: marks}))
}

// OpenEntry is OpenPartial for exactly the content that Stat or List described. It sends no request.
// It refuses a placeholder with an [UnfinishedError].
func (c *Client) OpenEntry(ctx context.Context, entry Entry) (*File, error) {
	if err := listing.CheckContent(entry.File); err != nil {
		return nil, classifyError(err)
	}
	reader, err := c.downloads.NewReader(entry)
	if err != nil {
		return nil, classifyError(err)
	}
	file := &File{ctx: ctx, entry: entry, reader: reader}
	file.cursor = io.NewSectionReader(file, 0, entry.Size)
	return file, nil
}

// Entry describes the file as it was when it was opened.
func (f *File) Entry() Entry { return f.entry }

// ListKnownExtents returns the file's first extent once that has been read. An entry that has the
// result as its FirstExtents stays readable after the file is replaced.
func (f *File) ListKnownExtents() []exnode.Extent { return f.reader.ListKnownExtents() }

// Stat implements [fs.File].
func (f *File) Stat() (fs.FileInfo, error) {
	if err := f.checkOpen("stat"); err != nil {
		return nil, err
	}
	return fileInfo{f.entry}, nil
}

// Read implements [io.Reader].
func (f *File) Read(buffer []byte) (int, error) {
	if err := f.checkOpen("read"); err != nil {
		return 0, err
	}
	return f.cursor.Read(buffer)
}

// Seek implements [io.Seeker].
func (f *File) Seek(offset int64, whence int) (int64, error) {
	if err := f.checkOpen("seek"); err != nil {
		return 0, err
	}
	return f.cursor.Seek(offset, whence)
}

// ReadAt implements [io.ReaderAt]. One call fetches only the 64 KiB blocks that overlap its range. Once calls in
// a region of the file, or in the files of a directory, have waited as long as fetching that region would take, it is read ahead.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.ReadAtContext(f.ctx, buffer, offset)
}

// ReadAtContext is ReadAt with ctx instead of the context with which the file was opened.
func (f *File) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if err := f.checkOpen("read"); err != nil {
		return 0, err
	}
	length, err := f.reader.ReadAt(ctx, buffer, offset)
	return length, classifyError(err)
}

// WriteRange writes length bytes from offset to output, or fewer if the file
// ends first. It is the fastest way to stream a range that is known in advance.
// After a missing extent it reads the rest of the range, to name them all. If output is an
// HTTP response it does so for only 5 s, and the error says if there may be more.
func (f *File) WriteRange(output io.Writer, offset, length int64) (int64, error) {
	if err := f.checkOpen("read"); err != nil {
		return 0, err
	}
	written, err := f.reader.WriteRange(f.ctx, output, offset, length)
	return written, classifyError(err)
}

// WriteTo implements [io.WriterTo].
func (f *File) WriteTo(output io.Writer) (int64, error) {
	offset, _ := f.cursor.Seek(0, io.SeekCurrent) // seeking forward cannot fail
	written, err := f.WriteRange(output, offset, f.entry.Size)
	_, _ = f.cursor.Seek(written, io.SeekCurrent)
	return written, err
}

// Close implements [io.Closer]. What was read stays in the client's cache.
func (f *File) Close() error {
	if f.isClosed.Swap(true) {
		return newPathError("close", f.entry.Path, fs.ErrClosed)
	}
	return nil
}

func (f *File) checkOpen(operation string) error {
	if f.isClosed.Load() {
		return newPathError(operation, f.entry.Path, fs.ErrClosed)
	}
	return nil
}
