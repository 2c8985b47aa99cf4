package catalog

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// ExtentReader looks up many extents in one view. It keeps its last content and
// its position, so lookups in ascending order cost little more than a scan.
// It is not safe for concurrent use.
type ExtentReader struct {
	view     *View
	content  Content
	iterator *pebble.Iterator // opened by the first lookup
}

// NewExtentReader returns a reader, which must be closed before the view.
func (v *View) NewExtentReader() *ExtentReader { return &ExtentReader{view: v} }

// GetLiveExtent is like [View.GetLiveExtent].
func (r *ExtentReader) GetLiveExtent(id ExtentID) (content Content, extent Extent, found bool, err error) {
	if r.content.ID != id.Content {
		if r.content, found, err = r.view.GetContent(id.Content); !found {
			return content, extent, false, err
		}
	}
	if r.iterator == nil {
		keys := withPrefix(newKey(tableExtent))
		if r.iterator, err = r.view.source.NewIter(&pebble.IterOptions{LowerBound: keys.start, UpperBound: keys.end}); err != nil {
			return content, extent, false, wrapStorageError(err)
		}
	}
	if rowKey := newKey(tableExtent).withExtent(id); !r.iterator.SeekGE(rowKey) || !bytes.Equal(r.iterator.Key(), rowKey) {
		return content, extent, false, wrapStorageError(r.iterator.Error())
	}
	extent, err = decodeCurrentRow(r.iterator, decodeExtent)
	return r.content, extent, err == nil, wrapStorageError(err)
}

// Close releases the reader.
func (r *ExtentReader) Close() {
	if r.iterator != nil {
		_ = r.iterator.Close() // a lookup has already returned any error
	}
}
