package catalog

import (
	"github.com/suvela/depotfs/exnode"
)

// ScanContents iterates over the saved and pending contents whose ID is above after.
func (r *reader) ScanContents(after exnode.ContentID) Scan[Content] {
	return scanRows(r, withPrefix(newKey(tableContent)).startAfter(newKey(tableContent).withContent(after)), decodeContent)
}

// GetCatalogUsage returns the part of a user's usage that is for records, not for data.
func (r *reader) GetCatalogUsage(user string) int64 {
	stored, _ := r.getAccount(user)
	return stored.getUsage() - stored.dataBytes
}
