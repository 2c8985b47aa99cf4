package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// ExtentReader looks up many contents and extents in one view. It keeps its last content and its position, so lookups in ascending
// order, as of files that were saved together, cost little more than a scan. It does not see later writes, and is not safe for concurrent use.
type ExtentReader struct {
	content  Content
	contents *rowstore.Cursor[Content]
	extents  *rowstore.Cursor[Extent]
}

// NewExtentReader returns a reader, which must be closed before the view.
func (r *reader) NewExtentReader() *ExtentReader {
	return &ExtentReader{
		contents: rowstore.NewCursor(&r.rows, decodeContent),
		extents:  rowstore.NewCursor(&r.rows, decodeExtent),
	}
}

// RequireFile returns the file of an entry that is a regular file.
func (r *ExtentReader) RequireFile(entry Entry) (File, error) {
	content, found, err := r.contents.Get(newKey(tableContent).withContent(entry.Content))
	if err == nil && !found {
		err = reject(connect.CodeNotFound, "content %d of %q does not exist", entry.Content, entry.Path)
	}
	return NewFile(entry, content), err
}

// GetLiveExtent is like [View.GetLiveExtent].
func (r *ExtentReader) GetLiveExtent(id ExtentID) (content Content, extent Extent, found bool, err error) {
	if r.content.ID != id.Content {
		if r.content, found, err = r.contents.Get(newKey(tableContent).withContent(id.Content)); !found {
			return content, extent, false, err
		}
	}
	extent, found, err = r.extents.Get(newKey(tableExtent).withExtent(id))
	return r.content, extent, found, err
}

// ScanSavedExtents is like [View.ScanExtents] for a content. It saves a seek past the last extent,
// unless the content is pending: that may have gaps, so its size is not its end.
func (r *ExtentReader) ScanSavedExtents(content Content, offset int64) Scan[Extent] {
	return func(yield func(Extent, error) bool) {
		prefix := newKey(tableExtent).withContent(content.ID)
		for next := offset; next < content.Size || content.IsPending(); {
			extent, found, err := r.extents.Seek(newKey(tableExtent).withExtent(ExtentID{content.ID, next}), prefix)
			if err != nil {
				yield(extent, err)
			}
			if !found || !yield(extent, nil) {
				return
			}
			next = extent.End()
		}
	}
}

// Close releases the reader.
func (r *ExtentReader) Close() {
	r.contents.Close()
	r.extents.Close()
}
