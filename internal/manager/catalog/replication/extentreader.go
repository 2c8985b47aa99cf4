package replication

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// ExtentReader looks up many contents and extents in one view. It keeps its last content and its position, so lookups in ascending
// order, as of files that were saved together, cost little more than a scan. It does not see later writes, and is not safe for concurrent use.
type ExtentReader struct {
	content  Content
	Contents *rowstore.Cursor[Content]
	extents  *rowstore.Cursor[Extent]
}

// NewExtentReader returns a reader, which must be closed before the view.
func (r *Reader) NewExtentReader() *ExtentReader {
	return &ExtentReader{
		Contents: rowstore.NewCursor(&r.Rows, DecodeContent),
		extents:  rowstore.NewCursor(&r.Rows, decodeExtent),
	}
}

// GetLiveExtent is like [View.GetLiveExtent].
func (r *ExtentReader) GetLiveExtent(id core.ExtentID) (content Content, extent Extent, found bool, err error) {
	if r.content.ID != id.Content {
		if r.content, found, err = r.Contents.Get(core.NewKey(core.TableContent).WithContent(id.Content)); !found {
			return content, extent, false, err
		}
	}
	extent, found, err = r.extents.Get(core.NewKey(core.TableExtent).WithExtent(id))
	return r.content, extent, found, err
}

// ScanSavedExtents is like [View.ScanExtents] for a content. It saves a seek past the last extent,
// unless the content is pending: that may have gaps, so its size is not its end.
func (r *ExtentReader) ScanSavedExtents(content Content, offset int64) core.Scan[Extent] {
	return func(yield func(Extent, error) bool) {
		prefix := core.NewKey(core.TableExtent).WithContent(content.ID)
		for next := offset; next < content.Size || content.IsPending(); {
			extent, found, err := r.extents.Seek(core.NewKey(core.TableExtent).WithExtent(core.ExtentID{Content: content.ID, Offset: next}), prefix)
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
	r.Contents.Close()
	r.extents.Close()
}
