// Package depotquorum keeps two groups of managers from both acknowledging changes or freeing allocations.
//
// An unforced restore or recovery needs promises from a quorum of the depots, and then waits for [GetSilenceLimit].
// So a manager may change the catalog only while the depots that have been silent for that long are no quorum.
// journal/depot-quorum.md has the design.
package depotquorum

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// heartbeatDelayAllowance is how late the heartbeats of most sites may be before changes wait for them.
const heartbeatDelayAllowance = 5 * time.Second

// Key identifies a depot within its site. It is a hash of the node name, which a depot keeps when its disk is replaced.
type Key struct {
	Site     string
	NameHash uint32
}

// NewKey returns the key of the depot with nodeName at site.
func NewKey[Site ~string](site Site, nodeName string) Key {
	hash := sha256.Sum256([]byte(nodeName))
	return Key{Site: string(site), NameHash: binary.BigEndian.Uint32(hash[:])}
}

// NewSet returns those of depots that are not absent. minSiteCount is k. If they are at 1 to k - 1 sites, it adds
// one absent depot of each other site until there are k, so that fewer than k silent sites are no quorum.
func NewSet(depots []catalog.Depot, minSiteCount int, revision catalog.Revision) *pb.DepotSet {
	hashesBySite := map[string][]uint32{}
	for _, depot := range depots {
		if key := NewKey(depot.Site, depot.NodeName); !depot.Absent {
			hashesBySite[key.Site] = append(hashesBySite[key.Site], key.NameHash)
		}
	}
	for _, depot := range depots {
		if key := NewKey(depot.Site, depot.NodeName); len(hashesBySite) > 0 && len(hashesBySite) < minSiteCount && hashesBySite[key.Site] == nil {
			hashesBySite[key.Site] = []uint32{key.NameHash}
		}
	}
	set := &pb.DepotSet{Revision: uint64(revision), MinSiteCount: uint32(minSiteCount)}
	for _, site := range slices.Sorted(maps.Keys(hashesBySite)) {
		slices.Sort(hashesBySite[site])
		set.Sites = append(set.Sites, &pb.DepotSet_Site{Name: site, NameHashes: slices.Compact(hashesBySite[site])})
	}
	digest := sha256.Sum256(fmt.Append(nil, hashesBySite, minSiteCount))
	set.Digest = digest[:16]
	return set
}

// FindQuorum reports whether condition holds for over half of the depots at most sites of set, and at k sites unless there are fewer.
// So k - 1 lost sites are no quorum. Half of the sites count if they include the first, so any two quorums intersect.
// An empty set has none. missingSites are those that do not count.
func FindQuorum(set *pb.DepotSet, condition func(Key) bool) (isQuorum bool, missingSites []string) {
	sites := set.GetSites()
	for _, site := range sites {
		rest := slices.DeleteFunc(slices.Clone(site.GetNameHashes()), func(hash uint32) bool { return condition(Key{site.GetName(), hash}) })
		if 2*len(rest) >= len(site.GetNameHashes()) {
			missingSites = append(missingSites, site.GetName())
		}
	}
	siteCount := len(sites) - len(missingSites)
	isMajority := 2*siteCount > len(sites) || 2*siteCount == len(sites) && siteCount > 0 && missingSites[0] != sites[0].GetName()
	return isMajority && siteCount >= min(int(set.GetMinSiteCount()), len(sites)), missingSites
}

// GetSilenceLimit returns how long a heartbeat supports a manager, and so how long an activation waits after a promise.
func GetSilenceLimit(set *pb.DepotSet) time.Duration {
	depotCount := 0
	for _, site := range set.GetSites() {
		depotCount += len(site.GetNameHashes())
	}
	return directory.ComputeHeartbeatInterval(depotCount) + heartbeatDelayAllowance
}
