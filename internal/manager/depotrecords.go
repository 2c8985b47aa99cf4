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
	"github.com/suvela/depotfs/internal/manager/depotquorum"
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

// groupBySite orders the sites by name.
func (r depotRecords) groupBySite() (sites []depotRecords) {
	bySite := map[exnode.Site]depotRecords{}
	for _, record := range r {
		bySite[record.depot.Site] = append(bySite[record.depot.Site], record)
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		sites = append(sites, bySite[site])
	}
	return sites
}

// selectDepots returns whether condition holds for the depot with a key.
func (r depotRecords) selectDepots(condition func(depotRecord) bool) func(depotquorum.Key) bool {
	isSelected := map[depotquorum.Key]bool{}
	for _, record := range r {
		if condition(record) {
			isSelected[depotquorum.NewKey(record.depot.Site, record.depot.NodeName)] = true
		}
	}
	return func(key depotquorum.Key) bool { return isSelected[key] }
}

// findNewestSet returns own, unless a depot has stored the set of a later catalog.
func (r depotRecords) findNewestSet(own *pb.DepotSet) *pb.DepotSet {
	for _, record := range r {
		if record.GetDepotSet().GetRevision() > own.GetRevision() {
			own = record.GetDepotSet()
		}
	}
	return own
}

// describeShortage returns the empty string if condition holds for a quorum of each of sets that has depots.
func (r depotRecords) describeShortage(sets []*pb.DepotSet, condition func(depotRecord) bool) string {
	for _, set := range sets {
		isQuorum, missing := depotquorum.FindQuorum(set, r.selectDepots(condition))
		if isQuorum || len(set.GetSites()) == 0 {
			continue
		}
		cause := errors.New("a depot may need an upgrade, or be newer than this catalog and not know this manager's address")
		for _, record := range r {
			cause = cmp.Or(record.err, cause)
		}
		if r.isCallerRevoked() {
			cause = errors.New("depots refuse this manager's name as revoked; repeat the command, which then gives it a new one")
		}
		return fmt.Sprintf("the depots of a majority of the %d sites, and of at least %d: %d are missing, such as %.64q (%v)",
			len(set.GetSites()), min(len(set.GetSites()), int(set.GetMinSiteCount())), len(missing), missing[:min(len(missing), maxNamedSiteCount)], cause)
	}
	return ""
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
