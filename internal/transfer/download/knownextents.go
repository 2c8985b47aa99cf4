package download

import "github.com/suvela/depotfs/exnode"

// ListKnownExtents returns the first extent of the content if the read cache has it. It sends no request.
func (r *Reader) ListKnownExtents() []exnode.Extent {
	if extent, isCached := r.getExtentIndex().findCached(0); isCached {
		return []exnode.Extent{extent}
	}
	return nil
}
