package maintenanceservice

import (
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxPageRows bounds the files and extents that one request reads.
const maxPageRows = 16384

// visitor receives the files and extents of one page.
type visitor interface {
	// visitFile is called before a file's extents, and may skip them. isResumed
	// means that an earlier page has visited the file.
	visitFile(file catalog.File, isResumed bool) (includeExtents bool, err error)
	// visitExtent returns false to make the extent the first of the next page.
	visitExtent(file *catalog.File, extent catalog.Extent) bool
}

// walkPage visits files, which must start at cursor, and their extents. It
// returns the cursor of the next page, or nil after the last.
func walkPage(view *catalog.View, files catalog.Scan[catalog.File], cursor *pb.ExtentCursor, page visitor) (*pb.ExtentCursor, error) {
	extents := view.NewExtentReader()
	defer extents.Close()
	rowCount := 0
	for file, err := range files {
		if err != nil {
			return nil, err
		}
		next := &pb.ExtentCursor{Path: []byte(file.Path), ContentId: uint64(file.ID)}
		isResumed := next.GetContentId() == cursor.GetContentId()
		if isResumed {
			next.Offset = max(cursor.GetOffset(), 0)
		}
		includeExtents, err := page.visitFile(file, isResumed)
		rowCount++
		if err != nil || rowCount > maxPageRows {
			return next, err
		}
		if !includeExtents {
			continue
		}
		for extent, err := range extents.ScanSavedExtents(file.Content, next.GetOffset()) {
			rowCount++
			if err != nil || rowCount > maxPageRows || !page.visitExtent(&file, extent) {
				return next, err
			}
			next.Offset = extent.End()
		}
	}
	return nil, nil
}
