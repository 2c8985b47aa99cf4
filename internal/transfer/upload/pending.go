package upload

import (
	"iter"
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// listPendingExtents yields the extents that an interrupted upload has registered for content.
func (o *operation) listPendingExtents(content exnode.ContentID) iter.Seq2[exnode.Extent, error] {
	// A pending file has no size yet, so its extents are read until the catalog has no more.
	pending := exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeFile}, Content: content, Size: math.MaxInt64}
	return o.reader.Extents(o.ctx, listing.Entry{File: pending})
}

// findDamagedExtents checks the byteCount bytes that an interrupted upload has registered for content, as those
// of a skipped file are checked. It returns the extents that need more replicas, with the intact ones as sources.
func (o *operation) findDamagedExtents(content exnode.ContentID, byteCount int64) ([]*replicate.Extent, error) {
	sitesByOffset, err := o.session.FindDamagedExtents(o.ctx, content, o.takeRereadBytes(byteCount))
	if err != nil || len(sitesByOffset) == 0 {
		return nil, err
	}
	var damaged []*replicate.Extent
	for extent, err := range o.listPendingExtents(content) {
		if err != nil {
			return nil, err
		}
		if sites, isDamaged := sitesByOffset[extent.Offset]; isDamaged {
			damaged = append(damaged, &replicate.Extent{
				Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Sites: sites, Sources: selectReplicas(extent, sites),
			})
		}
	}
	return damaged, nil
}

// selectReplicas returns the replicas of extent at sites.
func selectReplicas(extent exnode.Extent, sites []exnode.Site) []exnode.Replica {
	return slices.DeleteFunc(extent.Replicas, func(replica exnode.Replica) bool { return !slices.Contains(sites, replica.Depot.Site) })
}
