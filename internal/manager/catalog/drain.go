package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Select returns the depots that selection names, or CodeNotFound if there are none.
func (t *DepotTable) Select(selection *pb.DepotSelection) ([]Depot, error) {
	depots := slices.DeleteFunc(slices.Clone(t.rows), func(depot Depot) bool {
		isNamed := depot.NodeName != "" && depot.NodeName == selection.GetNodeName()
		return !isNamed && string(depot.Site) != selection.GetSite() && !bytes.Equal(depot.ID[:], selection.GetDepotId())
	})
	switch {
	case len(depots) > 0:
		return depots, nil
	case len(selection.GetDepotId()) > 0:
		return nil, reject(connect.CodeNotFound, "no depot has the ID %x", selection.GetDepotId())
	case selection.GetNodeName() != "":
		return nil, reject(connect.CodeNotFound, "node %q has never run a depot", selection.GetNodeName())
	default:
		return nil, reject(connect.CodeNotFound, "no depot is at site %q", selection.GetSite())
	}
}

// CountUndrainedBySite counts the depots of each site that are neither draining nor in omitted.
func (t *DepotTable) CountUndrainedBySite(omitted ...Depot) map[exnode.Site]int64 {
	counts := map[exnode.Site]int64{}
	for _, depot := range t.List() {
		if !depot.Draining && !slices.Contains(omitted, depot) {
			counts[depot.Site]++
		}
	}
	return counts
}

// setDraining lets an admin drain any depot, and a depot itself. If the command has
// an estimate of the space without the depots, the admitted data must fit into it.
func (t *transaction) setDraining(request *pb.SetDrainingRequest) error {
	isOwnDepot := t.caller != nil && proto.Equal(request.GetDepots(), &pb.DepotSelection{NodeName: t.caller.GetName()})
	if !t.caller.GetAdmin() && !isOwnDepot {
		return reject(connect.CodePermissionDenied, "%s is not an admin and cannot drain depots", t.caller.GetName())
	}
	depots, err := t.depots.Select(request.GetDepots())
	if err != nil {
		return err
	}
	var sites []exnode.Site
	for _, depot := range depots {
		sites = append(sites, depot.Site)
		depot.Draining = request.GetDraining()
		t.writeDepot(depot)
	}
	return t.checkSpace(t.space, func(pool admission.Pool) error {
		if err := pool.CheckSites(); err != nil {
			return fmt.Errorf("the other depots cannot take over: %w", err)
		}
		if err := pool.CheckAddedReplicas(sites...); err != nil && !t.predatesFormat(4) {
			return fmt.Errorf("the other depots cannot take over the replicas above k, so trim some first: %w", err)
		}
		return nil
	})
}

// refusesNewReplicas reports whether a depot is draining. A drain ends when its depots list
// no replica, so one that was still in transit must not be listed afterwards.
func (t *transaction) refusesNewReplicas(number DepotNumber) bool {
	depot, _ := t.depots.Get(number)
	return depot.Draining && !t.predatesFormat(4)
}
