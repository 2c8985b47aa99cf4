package download

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	extentPageSize = 1024
	// maxExtentPages covers the extents of every segment in flight.
	maxExtentPages = 64
)

// extentIndex finds the extents of one content, keeping a bounded number of
// pages, so that a range read costs the same in a file of any size.
type extentIndex struct {
	catalog fetch.Catalog
	content exnode.ContentID
	// loading admits one request at a time, so that readers of one page share it.
	loading *semaphore.Weighted

	mutex sync.Mutex
	pages [][]exnode.Extent // oldest first
}

func newExtentIndex(catalog fetch.Catalog, entry *listing.Entry) *extentIndex {
	x := &extentIndex{catalog: catalog, content: entry.Content, loading: semaphore.NewWeighted(1)}
	x.addPages(entry.FirstExtents, entry.RangeExtents)
	return x
}

// findExtent returns the extent that contains offset.
func (x *extentIndex) findExtent(ctx context.Context, offset int64) (exnode.Extent, error) {
	if extent, ok := x.findCached(offset); ok {
		return extent, nil
	}
	if err := x.loading.Acquire(ctx, 1); err != nil {
		return exnode.Extent{}, err
	}
	defer x.loading.Release(1)
	if extent, ok := x.findCached(offset); ok {
		return extent, nil
	}
	page, err := x.catalog.ReadExtents(ctx, x.content, offset, extentPageSize)
	if err != nil {
		return exnode.Extent{}, err
	}
	extent, ok := exnode.FindExtent(page, offset)
	if !ok {
		return exnode.Extent{}, fmt.Errorf("the catalog lists no extent at offset %d", offset)
	}
	x.addPages(page)
	return extent, nil
}

// addPages takes runs of consecutive extents. Each replaces the pages that it covers, whose replicas may have moved.
func (x *extentIndex) addPages(pages ...[]exnode.Extent) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, page := range pages {
		if len(page) > 0 {
			x.pages = slices.DeleteFunc(x.pages, func(old []exnode.Extent) bool {
				return page[0].Offset <= old[0].Offset && old[len(old)-1].Offset <= page[len(page)-1].Offset
			})
			x.pages = append(slices.Delete(x.pages, 0, max(0, len(x.pages)+1-maxExtentPages)), page)
		}
	}
}

func (x *extentIndex) findCached(offset int64) (exnode.Extent, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, page := range slices.Backward(x.pages) {
		if extent, ok := exnode.FindExtent(page, offset); ok {
			return extent, true
		}
	}
	return exnode.Extent{}, false
}

// invalidatePages drops the pages that contain offset, whose replicas have moved.
func (x *extentIndex) invalidatePages(offset int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.pages = slices.DeleteFunc(x.pages, func(page []exnode.Extent) bool {
		_, ok := exnode.FindExtent(page, offset)
		return ok
	})
}
