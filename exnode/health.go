package exnode

import (
	"slices"
	"time"
)

// ReplicaState is what is known about a replica.
type ReplicaState string

// The replica states.
const (
	// StateVerified means that the depot confirmed the digest and is reachable.
	StateVerified ReplicaState = "verified"
	// StateUnknown means that the digest was never confirmed, the last read failed, or the lease is not known to be running.
	StateUnknown ReplicaState = "unknown"
	// StateUnreachable means that the depot does not answer. The data may still exist.
	StateUnreachable ReplicaState = "unreachable"
	// StateCorrupt means that the depot has the allocation, but its bytes are missing, truncated or do not match the digest.
	StateCorrupt ReplicaState = "corrupt"
	// StateAbsent means that the depot no longer has the allocation.
	StateAbsent ReplicaState = "absent"
)

// Health summarises the replicas of one extent.
type Health struct {
	// Sites lists the distinct sites that hold a counted replica.
	Sites []Site
	// Uncertain is the number of replicas that may hold the data but do not
	// count: unreachable, unknown, or with too little lease.
	Uncertain int
}

// AssessHealth is the health rule, which commit, trim, repair and status all
// apply. A replica counts if it is verified and has at least minLease left,
// and each site counts once.
func AssessHealth(replicas []Replica, minLease time.Duration) Health {
	health := Health{Sites: make([]Site, 0, len(replicas))}
	for index := range replicas {
		replica := &replicas[index]
		switch {
		case replica.State == StateCorrupt || replica.State == StateAbsent:
		case replica.State != StateVerified || replica.LeaseRemaining < minLease:
			health.Uncertain++
		case !slices.Contains(health.Sites, replica.Depot.Site):
			health.Sites = append(health.Sites, replica.Depot.Site)
		}
	}
	return health
}

// Satisfies reports whether the extent has counted replicas at siteCount sites or more.
func (h Health) Satisfies(siteCount int) bool { return len(h.Sites) >= siteCount }

// IsLost reports whether the extent has no counted replica.
func (h Health) IsLost() bool { return len(h.Sites) == 0 }
