package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	depotRecordTimeout = 5 * time.Second
	// A depot is not trusted, so its record may add only this many epochs and addresses.
	maxDepotEpochLead, maxDepotAddressCount = 256, 64
	maxNamedSiteCount                       = 5
)

// depotRecord is what a depot has stored about the managers.
type depotRecord struct {
	*pb.ListKnownManagersResponse // nil if err is set

	depot catalog.Depot
	err   error
}

type depotRecords []depotRecord

func queryDepotRecords(
	ctx context.Context, dialer transport.Dialer, depots []catalog.Depot, timeout time.Duration, request *pb.ListKnownManagersRequest,
) (records depotRecords) {
	for _, depot := range depots {
		records = append(records, depotRecord{depot: depot})
	}
	return records.repeatQuery(ctx, dialer, min(timeout, depotRecordTimeout), request)
}

// repeatQuery sends request to each depot whose record has no error.
func (r depotRecords) repeatQuery(ctx context.Context, dialer transport.Dialer, timeout time.Duration, request *pb.ListKnownManagersRequest) depotRecords {
	dialer.Limit = transport.NewConnectionLimit(transport.GetDescriptorShare())
	client := dialer.NewClient(identity.RoleDepot)
	defer client.CloseIdleConnections()
	return survey.QueryEach(ctx, r, timeout, func(ctx context.Context, record depotRecord) depotRecord {
		if record.err == nil {
			record.ListKnownManagersResponse, record.err = directory.NewManagerListClient(client, record.depot.Address).ListKnownManagers(ctx, request)
		}
		return record
	})
}

func isRevocationError(err error) bool { return connect.CodeOf(err) == connect.CodeUnauthenticated }

func (r depotRecords) isCallerRevoked() bool {
	return slices.ContainsFunc(r, func(record depotRecord) bool { return isRevocationError(record.err) })
}

func (r depotRecords) listManagerAddresses() (addresses []string) {
	for _, record := range r {
		addresses = append(addresses, record.GetAddresses()[:min(len(record.GetAddresses()), maxDepotAddressCount)]...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// groupBySite orders the sites by name, and the depots of each by ID.
func (r depotRecords) groupBySite() (sites []depotRecords) {
	bySite := map[exnode.Site]depotRecords{}
	compareIDs := func(a, b depotRecord) int { return slices.Compare(a.depot.ID[:], b.depot.ID[:]) }
	for _, record := range slices.SortedFunc(slices.Values(r), compareIDs) {
		bySite[record.depot.Site] = append(bySite[record.depot.Site], record)
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		sites = append(sites, bySite[site])
	}
	return sites
}

// isTrueForMajority reports whether condition holds for over half of items, or for half of them including the first.
// Any two such sets intersect. It is true for no items.
func isTrueForMajority[T any](items []T, condition func(T) bool) bool {
	count := len(items) - len(slices.DeleteFunc(slices.Clone(items), condition))
	return len(items) == 0 || 2*count > len(items) || 2*count == len(items) && condition(items[0])
}

// hasMajority reports whether condition holds for a majority of the depots at each of a majority of the sites.
func (r depotRecords) hasMajority(condition func(depotRecord) bool) bool {
	return isTrueForMajority(r.groupBySite(), func(site depotRecords) bool { return isTrueForMajority(site, condition) })
}

// describeShortage names what hasMajority lacks, if hasPromised is its condition.
func (r depotRecords) describeShortage(hasPromised func(depotRecord) bool) string {
	sites, cause := r.groupBySite(), errors.New("a depot may need an upgrade")
	var missing []exnode.Site
	for _, site := range sites {
		if !isTrueForMajority(site, func(record depotRecord) bool { return hasPromised(record) || record.GetPromise() != nil }) {
			missing = append(missing, site[0].depot.Site)
		}
	}
	for _, record := range r {
		cause = cmp.Or(record.err, cause)
	}
	if r.isCallerRevoked() {
		cause = errors.New("depots refuse this manager's name as revoked; repeat the command, which then gives it a new one")
	}
	return fmt.Sprintf("the depots of a majority of the %d sites: %d are missing, such as %v (%v)",
		len(sites), len(missing), missing[:min(len(missing), maxNamedSiteCount)], cause)
}

// isAgreed reports whether condition holds for depots at two sites, or at one if there is no other. So no single lender decides.
func (r depotRecords) isAgreed(condition func(depotRecord) bool) bool {
	sites := r.groupBySite()
	requiredCount := min(2, len(sites))
	sites = slices.DeleteFunc(sites, func(site depotRecords) bool { return !slices.ContainsFunc(site, condition) })
	return requiredCount > 0 && len(sites) >= requiredCount
}

// listAgreedRevocations returns, in order, the names that depots refuse by the rule of isAgreed. The name
// of one of these depots needs most sites, because its revocation gives up its replicas.
func (r depotRecords) listAgreedRevocations() (names []string) {
	sites, siteCounts, isDepot := r.groupBySite(), map[string]int{}, map[string]bool{}
	for _, site := range sites {
		var siteNames []string
		for _, record := range site {
			siteNames, isDepot[record.depot.NodeName] = append(siteNames, record.GetRevokedNames()...), true
		}
		slices.Sort(siteNames)
		for _, name := range slices.Compact(siteNames) {
			siteCounts[name]++
		}
	}
	for name, count := range siteCounts {
		if count >= min(2, len(sites)) && (!isDepot[name] || 2*count > len(sites)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// findHighestEpoch ignores the promises to activationID, and the epochs that are too far past knownEpoch.
func (r depotRecords) findHighestEpoch(knownEpoch uint64, activationID string) (highest uint64) {
	for _, record := range r {
		epoch := record.GetEpoch()
		if record.GetPromise().GetActivationId() != activationID {
			epoch = max(epoch, record.GetPromise().GetEpoch())
		}
		if epoch <= knownEpoch+maxDepotEpochLead {
			highest = max(highest, epoch)
		}
	}
	return highest
}
