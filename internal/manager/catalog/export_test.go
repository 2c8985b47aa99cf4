package catalog

import (
	"github.com/suvela/depotfs/exnode"
)

// ScanContents iterates over the saved and pending contents whose ID is above after.
func (r *reader) ScanContents(after exnode.ContentID) Scan[Content] {
	return scanRows(r, withPrefix(newKey(tableContent)).startAfter(newKey(tableContent).withContent(after)), decodeContent)
}
