package maintenanceservice

import (
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxPageRows bounds the files and extents that one request reads.
const maxPageRows = 16384

// walkPage visits the extents of files, which must start at cursor. visit returns false to make its extent the first of the next page.
// walkPage returns the cursor of that page, or nil after the last, and the number of files that no earlier page has reached.
func walkPage(view *catalog.View, files catalog.Scan[catalog.File], cursor *pb.ExtentCursor, visit func(*catalog.File, catalog.Extent) bool,
) (_ *pb.ExtentCursor, fileCount int64, _ error) {
	extents := view.NewExtentReader()
	defer extents.Close()
	rowCount := 0
	for file, err := range files {
		if err != nil {
			return nil, 0, err
		}
		next := &pb.ExtentCursor{Path: []byte(file.Path), ContentId: uint64(file.ID)}
		if next.GetContentId() == cursor.GetContentId() {
			next.Offset = max(cursor.GetOffset(), 0)
		} else {
			fileCount++
		}
		if rowCount++; rowCount > maxPageRows {
			return next, fileCount, nil
		}
		for extent, err := range extents.ScanSavedExtents(file.Content, next.GetOffset()) {
			rowCount++
			if err != nil || rowCount > maxPageRows || !visit(&file, extent) {
				return next, fileCount, err
			}
			next.Offset = extent.End()
		}
	}
	return nil, fileCount, nil
}
