package catalog

import (
	"math"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// decodeAnnouncedExtents returns the extents that an update passes to followers before their replicas are sealed. Only the
// change log has them. Their keys derive from the upload's generation, so they name no allocation of another upload.
func (s *fileSaver) decodeAnnouncedExtents(update *pb.FileUpdate) ([]Extent, error) {
	if len(update.GetAnnouncedExtents()) == 0 {
		return nil, nil
	}
	extents, err := decodeStoredExtents(&pb.FileUpdate{Path: update.GetPath(), Extents: update.GetAnnouncedExtents()}, s.upload.Generation)
	for _, extent := range extents {
		for index, replica := range extent.Replicas {
			if _, isKnown := s.depots.Get(replica.Depot); !isKnown {
				return nil, reject(connect.CodeInvalidArgument, "announced extent at offset %d names unknown depot %d", extent.Offset, replica.Depot)
			}
			extent.Replicas[index].Added = math.MaxInt64 // no sweep has renewed it
		}
	}
	return extents, err
}
