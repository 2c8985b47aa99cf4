package uploadservice

import (
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// classifyRefusal makes a refusal of byteCount bytes permanent if they would not fit even with every depot online and empty.
func (s *Service) classifyRefusal(err error, policy exnode.Policy, byteCount int64) error {
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		return err
	}
	view := s.catalog.OpenLocalView()
	defer view.Close()
	capacities := map[exnode.Site]int64{}
	for _, depot := range s.resolver.ListDepots(view) {
		if depot.GetCapacityBytes() == 0 {
			return err // this manager has not heard from the depot
		}
		capacities[exnode.Site(depot.GetDepot().GetSite())] += depot.GetCapacityBytes()
	}
	pool := admission.Pool{DefaultReplicas: view.Settings().DefaultReplicas}
	for site, capacityBytes := range capacities {
		pool.Sites = append(pool.Sites, admission.SiteSpace{Site: site, CapacityBytes: capacityBytes, FreeBytes: capacityBytes})
	}
	// With too few sites nothing fits, but the cluster may only be starting.
	if largestBytes := pool.FindLargestUpload(policy); largestBytes > 0 && byteCount > largestBytes {
		return transport.NewPermanentRefusal(fmt.Errorf("too little space: the upload needs %s at each of %d sites, but even empty depots would admit only %s",
			humanize.IBytes(uint64(byteCount)), policy.TargetReplicas, humanize.IBytes(uint64(largestBytes))))
	}
	return err
}
