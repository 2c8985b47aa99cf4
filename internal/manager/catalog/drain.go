package catalog

import (
	"bytes"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Select returns the depots that selection names, or CodeNotFound if there are none.
func (t *DepotTable) Select(selection *pb.DepotSelection) ([]Depot, error) {
	depots := slices.DeleteFunc(slices.Clone(t.rows), func(depot Depot) bool {
		return string(depot.Site) != selection.GetSite() && !bytes.Equal(depot.ID[:], selection.GetDepotId())
	})
	switch {
	case len(depots) > 0:
		return depots, nil
	case len(selection.GetDepotId()) > 0:
		return nil, reject(connect.CodeNotFound, "no depot has the ID %x", selection.GetDepotId())
	default:
		return nil, reject(connect.CodeNotFound, "no depot is at site %q", selection.GetSite())
	}
}

func (t *transaction) setDraining(request *pb.SetDrainingRequest) error {
	if !t.caller.GetAdmin() {
		return reject(connect.CodePermissionDenied, "%s is not an admin and cannot drain depots", t.caller.GetName())
	}
	depots, err := t.depots.Select(request.GetDepots())
	for _, depot := range depots {
		depot.Draining = request.GetDraining()
		t.writeDepot(depot)
	}
	return err
}
