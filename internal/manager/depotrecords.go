package manager

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	depotRecordTimeout = 5 * time.Second
	// A depot is not trusted, so its record may add only this many epochs and addresses.
	maxDepotEpochLead, maxDepotAddressCount = 256, 64
	// A restore that no depot answers skips between this many epochs and twice as many.
	minBlindEpochSkip = 16
)

// depotRecords is what the reachable depots have stored about the managers.
type depotRecords []*pb.ListKnownManagersResponse

// queryDepotRecords also reports whether a depot has refused the dialer's name as revoked.
func queryDepotRecords(ctx context.Context, dialer transport.Dialer, depots []catalog.Depot, timeout time.Duration) (_ depotRecords, isRevoked bool) {
	ctx, cancel := context.WithTimeout(ctx, min(timeout, depotRecordTimeout))
	defer cancel()
	dialer.Limit = transport.NewConnectionLimit(transport.GetDescriptorShare())
	client, records := dialer.NewClient(identity.RoleDepot), make(depotRecords, len(depots))
	defer client.CloseIdleConnections()
	errs := make([]error, len(depots))
	var requests sync.WaitGroup
	for index, depot := range depots {
		requests.Go(func() {
			records[index], errs[index] = directory.NewManagerListClient(client, depot.Address).ListKnownManagers(ctx, &pb.ListKnownManagersRequest{IncludeRevokedNames: true})
		})
	}
	requests.Wait()
	return records, slices.ContainsFunc(errs, isRevocationError)
}

func isRevocationError(err error) bool { return connect.CodeOf(err) == connect.CodeUnauthenticated }

func (r depotRecords) listManagerAddresses() (addresses []string) {
	for _, record := range r {
		addresses = append(addresses, record.GetAddresses()[:min(len(record.GetAddresses()), maxDepotAddressCount)]...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// findAgreedRevocations returns the names that depots at two sites refuse, or at one if there is no other.
// So a single lender cannot revoke anybody. depots is the argument of queryDepotRecords.
func (r depotRecords) findAgreedRevocations(depots []catalog.Depot) map[string]bool {
	firstSites, agreed := map[string]exnode.Site{}, map[string]bool{}
	isSingleSite := !slices.ContainsFunc(depots, func(depot catalog.Depot) bool { return depot.Site != depots[0].Site })
	for index, record := range r {
		for _, name := range record.GetRevokedNames() {
			site := depots[index].Site
			if firstSites[name] = cmp.Or(firstSites[name], site); isSingleSite || firstSites[name] != site {
				agreed[name] = true
			}
		}
	}
	return agreed
}

// findHighestEpoch ignores the records that are too far past knownEpoch.
func (r depotRecords) findHighestEpoch(knownEpoch uint64) (highest uint64) {
	for _, record := range r {
		if record.GetEpoch() <= knownEpoch+maxDepotEpochLead {
			highest = max(highest, record.GetEpoch())
		}
	}
	return highest
}

// chooseEpochSkip returns zero if a depot has answered. Otherwise nothing shows which epochs earlier restores have used.
func (r depotRecords) chooseEpochSkip() uint64 {
	if cmp.Or(r...) != nil {
		return 0
	}
	return minBlindEpochSkip + rand.Uint64N(minBlindEpochSkip)
}
