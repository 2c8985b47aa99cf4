// Package history is the record of a fault run, and the checks of that record
// against each promise. The checks do no I/O.
package history

import (
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// History is everything that clients and depots said during one run.
type History struct {
	Start        time.Time
	SiteCount    int           // zero if unknown
	MinReplicas  int           // k
	MinLease     time.Duration // T
	MaxLease     time.Duration // the least L of any depot
	RepairWindow time.Duration // W
	// HasUnrecordedFaults means that another program injected the faults, so any depot may have been stopped.
	HasUnrecordedFaults bool
	// HasAmpleSpace means that no tree has to leave the trash early.
	HasAmpleSpace bool

	mutex          sync.Mutex
	Operations     []Operation
	TreeOperations []TreeOperation
	Observations   []Observation
	Faults         []Fault
	Expiries       []Expiry
	// Shortages are the times at which the pool may have had too little space or too few sites for a request.
	Shortages []Interval
	// Starvation is the time for which every node was starved, with no fault.
	Starvation Interval
	// Assertions are the results that a client could judge by itself.
	Assertions []Assertion
}

// Interval is a span of time, measured from History.Start.
type Interval struct{ From, To time.Duration }

func (i Interval) overlaps(other Interval) bool { return i.From <= other.To && other.From <= i.To }

// OperationKind is the kind of a client's request.
type OperationKind string

// The kinds of operation.
const (
	Put     OperationKind = "put"
	Get     OperationKind = "get"
	Stat    OperationKind = "stat"
	Remove  OperationKind = "rm"
	Augment OperationKind = "augment"
	Trim    OperationKind = "trim"
)

// Outcome is how an operation ended.
type Outcome string

// The outcomes.
const (
	Succeeded Outcome = "succeeded"
	NotFound  Outcome = "not found"
	Refused   Outcome = "refused"
	Conflict  Outcome = "conflict"
	Denied    Outcome = "denied"
	Occupied  Outcome = "occupied" // the destination exists
	Missing   Outcome = "missing extents"
	Unknown   Outcome = "unknown" // a change may take effect at any later time
)

// FileState is the content and policy at a path. Every upload to a path has a
// different, positive size, so the size identifies the content. Zero is no file.
type FileState struct {
	Size           int64
	TargetReplicas int
}

// Operation is one request of a client, and its result.
type Operation struct {
	Interval
	Client  int
	Kind    OperationKind
	Path    string
	Outcome Outcome
	Error   string `json:",omitempty"`
	// State is what was written or read. A get has no TargetReplicas; an augment or a trim has no Size.
	State FileState
	// Condition, if set, is the state at the version on which a put was conditional.
	Condition *FileState `json:",omitempty"`
	Version   exnode.Version

	// HasWrongBytes means that a get left a file that is not the uploaded content of its size.
	HasWrongBytes  bool    `json:",omitempty"`
	MissingOffsets []int64 `json:",omitempty"`
	// IsFinal marks a get made after the load ended and every fault was healed.
	IsFinal bool `json:",omitempty"`
	// IsPastPromise marks an operation made after all but k-1 sites were permanently lost.
	IsPastPromise bool `json:",omitempty"`
}

// Answer is what a depot said about an allocation.
type Answer string

// The answers.
const (
	Present     Answer = "present"
	Absent      Answer = "absent"
	Corrupt     Answer = "corrupt"
	Unreachable Answer = "unreachable"
)

// Trigger is the reason for an observation.
type Trigger string

// The triggers.
const (
	Periodic    Trigger = "periodic"
	AfterPut    Trigger = "after put"           // of exactly the version that a put acknowledged
	AfterRepair Trigger = "after repair window" // depots re-read the bytes
	PastPromise Trigger = "past promise"
	ForRules    Trigger = "for rules" // depots re-read the bytes
)

// Observation is a file's exNode, with each depot's own answer about its
// replica. The exNode is read both before and after the depots are asked.
type Observation struct {
	Interval
	Trigger Trigger
	Path    string
	Size    int64
	Extents []ObservedExtent
}

// ObservedExtent is one extent of an Observation.
type ObservedExtent struct {
	Offset   int64
	Replicas []ObservedReplica
}

// ObservedReplica is one listed replica and its depot's answer.
type ObservedReplica struct {
	Allocation exnode.AllocationID
	Site       exnode.Site
	Address    string
	// ClaimedState is what the manager reported. No check uses it, but it shows whether a loss went unnoticed or unrepaired.
	ClaimedState exnode.ReplicaState
	// IsDelisted means that the second read no longer listed the replica, so it may have been freed.
	IsDelisted bool `json:",omitempty"`
	Answer     Answer
	// ClaimedExpiry is a lower bound of what the manager reported, and ActualExpiry an upper bound of what the depot did.
	ClaimedExpiry, ActualExpiry time.Duration
	// RetriedUntil is the end of a second request to a depot that did not answer the first.
	RetriedUntil time.Duration `json:",omitempty"`
}

// Fault is one injected fault.
type Fault struct {
	Interval
	Description string
	// DamagedAddresses lists the depots that may have lost replicas to the fault.
	DamagedAddresses []string
	// StoppedAddresses lists the depots whose process was killed or paused, and so could not answer the observer.
	StoppedAddresses []string
	// WipedAddresses are those of the depots that came back with an empty disk, and so with a new identity.
	WipedAddresses []string
	// IsolatedAddresses lists the depots that only the observer and their own site could reach.
	IsolatedAddresses []string
}

// Claim is the name of a check that consists of assertions.
type Claim string

// The claims.
const (
	AdmissionIsExact       Claim = "what is admitted can be repaired"
	ArchiveIsIntact        Claim = "the archive is intact at the end"
	TreesAreWhole          Claim = "a finished tree is whole"
	RemovedSourcesAreSaved Claim = "removed sources are saved"
	CachesAreCurrent       Claim = "caches show acknowledged changes"
	LoadIsNotFailure       Claim = "load is not failure"
	RulesAreKept           Claim = "rules are kept, and withdrawn"
	NothingExpiresEarly    Claim = "nothing expires early"
	RetentionsEnd          Claim = "files expire after their retention"
	QuotasAreEnforced      Claim = "quotas are enforced"
	PermissionsAreEnforced Claim = "permissions are enforced"
	CatalogIsAvailable     Claim = "the catalog recovers by itself"
)

// Assertion is one case of a claim.
type Assertion struct {
	At    time.Duration
	Claim Claim
	// Violation is empty if the claim held.
	Violation string `json:",omitempty"`
}

// Assert records one case of claim, which violation disproves unless it is nil. It is safe for concurrent use.
func (h *History) Assert(claim Claim, violation error) {
	assertion := Assertion{At: h.Now(), Claim: claim}
	if violation != nil {
		assertion.Violation = violation.Error()
	}
	Append(h, &h.Assertions, assertion)
}

// Expiry is a depot's own record that a lease ended.
type Expiry struct {
	At         time.Duration
	Allocation exnode.AllocationID
}

// Now returns the time since the start of the run.
func (h *History) Now() time.Duration { return time.Since(h.Start) }

// Append adds records to one of the history's lists. It is safe for concurrent use.
func Append[T any](h *History, list *[]T, records ...T) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*list = append(*list, records...)
}
