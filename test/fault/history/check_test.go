package history

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

// newValidHistory returns a put, a stat and a get of one file, and one observation of it.
func newValidHistory() *History {
	state := FileState{Size: 9, TargetReplicas: 2}
	newReplica := func(site exnode.Site) ObservedReplica {
		return ObservedReplica{Allocation: exnode.AllocationID{site[0]}, Site: site, Address: string(site), Answer: Present, ActualExpiry: time.Minute}
	}
	return &History{
		MinReplicas: 2, MinLease: time.Second, MaxLease: time.Minute,
		Operations: []Operation{
			{Interval: Interval{1, 2}, Kind: Put, Path: "/a", Outcome: Succeeded, State: state, Version: 5},
			{Interval: Interval{3, 4}, Kind: Stat, Path: "/a", Outcome: Succeeded, State: state, Version: 5},
			{Interval: Interval{5, 6}, Kind: Get, Path: "/a", Outcome: Succeeded, State: FileState{Size: 9}},
		},
		Observations: []Observation{{
			Interval: Interval{2, 3}, Trigger: AfterPut, Path: "/a", Size: 9,
			Extents: []ObservedExtent{{Replicas: []ObservedReplica{newReplica("x"), newReplica("y")}}},
		}},
	}
}

func listFailedChecks(h *History) (names []string) {
	for _, result := range h.Check() {
		if len(result.Violations) > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

func TestEachCheckDetectsItsViolationAlone(t *testing.T) {
	require.Empty(t, listFailedChecks(newValidHistory()))
	violations := map[string]func(*History, *ObservedReplica){
		"saved means k sites with T left": func(_ *History, r *ObservedReplica) { r.ActualExpiry = time.Millisecond },
		"leases are not overstated":       func(_ *History, r *ObservedReplica) { r.ClaimedExpiry = time.Hour },
		"listed replicas are never freed": func(h *History, r *ObservedReplica) { h.Observations[0].Trigger, r.Answer = Periodic, Absent },
		"extents are back at k within W":  func(h *History, r *ObservedReplica) { h.Observations[0].Trigger, r.Answer = AfterRepair, Unreachable },
		"no lease lapses":                 func(h *History, r *ObservedReplica) { h.Expiries = []Expiry{{At: 4, Allocation: r.Allocation}} },
		"downloads are exact":             func(h *History, _ *ObservedReplica) { h.Operations[2].HasWrongBytes = true },
		"changes are linearizable":        func(h *History, _ *ObservedReplica) { h.Operations[1].State.TargetReplicas = 3 },
		"versions never go back":          func(h *History, _ *ObservedReplica) { h.Operations[1].Version = 4 },
		"uploads without k sites fail":    func(h *History, _ *ObservedReplica) { h.Operations[0].IsPastPromise = true },
		"most requests succeed":           func(h *History, _ *ObservedReplica) { h.Operations[0].Outcome = Unknown },
		"only faults take an extent below k": func(h *History, r *ObservedReplica) {
			h.Observations[0].Trigger, r.Site = Periodic, "y"
			h.Faults = []Fault{{Interval: Interval{1, 3}, DamagedAddresses: []string{"y"}}} // a listed site explains no missing one
		},
		"every file is readable at the end": func(h *History, _ *ObservedReplica) {
			h.Operations = append(h.Operations, slices.Repeat(h.Operations[2:], 9)...)
			h.Operations[2].IsFinal, h.Operations[2].Outcome = true, Missing
		},
		"conflicts have a concurrent change": func(h *History, _ *ObservedReplica) {
			h.Operations = append(h.Operations, Operation{Interval: Interval{7, 8}, Kind: Put, Path: "/a", Outcome: Conflict})
		},
		"changes of trees are linearizable": func(h *History, _ *ObservedReplica) {
			h.TreeOperations = []TreeOperation{{Kind: RemoveTree, Outcome: Succeeded}}
		},
		"requests on trees succeed": func(h *History, _ *ObservedReplica) {
			h.TreeOperations = []TreeOperation{{Kind: RemoveTree, Outcome: NotFound}}
		},
		"missing extents are named exactly": func(h *History, _ *ObservedReplica) {
			h.Operations[2].IsPastPromise, h.Operations[2].MissingOffsets = true, []int64{0}
		},
	}
	for _, claim := range []Claim{
		RulesAreKept, NothingExpiresEarly, RetentionsEnd,
		TreesAreWhole, ArchiveIsIntact, QuotasAreEnforced, PermissionsAreEnforced, CatalogIsAvailable,
		AdmissionIsExact, RemovedSourcesAreSaved, CachesAreCurrent, LoadIsNotFailure,
	} {
		violations[string(claim)] = func(h *History, _ *ObservedReplica) { h.Assert(claim, errors.New("violated")) }
	}
	require.Len(t, violations, len(newValidHistory().Check()))
	for name, violate := range violations {
		h := newValidHistory()
		violate(h, &h.Observations[0].Extents[0].Replicas[0])
		require.Equal(t, []string{name}, listFailedChecks(h))
	}
}

func TestCorruptReplicaFailsUnlessItsDepotWasDamagedSinceItsCreation(t *testing.T) {
	const notRepaired, notIntact = "extents are back at k within W", "listed replicas are never freed"
	h := newValidHistory()
	h.Observations[0].Trigger, h.Observations[0].Extents[0].Replicas[0].Answer = AfterRepair, Corrupt
	require.Equal(t, []string{notRepaired, notIntact}, listFailedChecks(h))

	h.Faults = []Fault{{Interval: Interval{1, 3}, DamagedAddresses: []string{"x"}}}
	require.Equal(t, []string{notRepaired}, listFailedChecks(h))

	// The same fault does not explain a replica that was created on that depot an hour later.
	before, after := newValidHistory().Observations[0], newValidHistory().Observations[0]
	before.Trigger, before.Interval = Periodic, Interval{time.Hour, time.Hour}
	after.Trigger, after.Interval = Periodic, Interval{2 * time.Hour, 2 * time.Hour}
	replica := &after.Extents[0].Replicas[0]
	replica.Allocation, replica.Answer = exnode.AllocationID{'z'}, Corrupt
	h.Observations = []Observation{before, after}
	require.Equal(t, []string{notIntact}, listFailedChecks(h))
}

func TestSilentDepotCountsAsSavedOnlyWhileAFaultStopsIt(t *testing.T) {
	h := newValidHistory()
	h.Observations[0].Extents[0].Replicas[0].Answer = Unreachable
	h.Faults = []Fault{
		{Interval: Interval{0, 1}, StoppedAddresses: []string{"x"}},
		{Interval: Interval{2, 3}, StoppedAddresses: []string{"y"}, DamagedAddresses: []string{"x"}},
	}
	require.Equal(t, []string{"saved means k sites with T left"}, listFailedChecks(h))

	h.Faults[0].To = 2
	require.Empty(t, listFailedChecks(h))
}

func TestPutMustRaiseTheVersion(t *testing.T) {
	h := newValidHistory()
	h.Operations = append(h.Operations, Operation{
		Interval: Interval{7, 8}, Kind: Put, Path: "/a", Outcome: Succeeded, State: FileState{Size: 10, TargetReplicas: 2}, Version: 5,
	})
	require.Equal(t, []string{"versions never go back"}, listFailedChecks(h))
}

func TestRefusalIsDueOnlyDuringAShortage(t *testing.T) {
	h := newValidHistory()
	h.Operations = append(h.Operations, Operation{Interval: Interval{7, 8}, Kind: Put, Path: "/a", Outcome: Refused})
	h.Shortages = []Interval{{0, 6}}
	require.Equal(t, []string{"most requests succeed"}, listFailedChecks(h))

	h.Shortages[0].To = 7
	require.Empty(t, listFailedChecks(h))
}

func TestOnlyAnAugmentBeyondAllSitesIsAlwaysDueARefusal(t *testing.T) {
	h := newValidHistory()
	h.Operations = []Operation{{Kind: Augment, Outcome: Succeeded}, {Kind: Augment, Outcome: Refused}}
	h.Operations[0].State.TargetReplicas, h.Operations[1].State.TargetReplicas = 4, 5
	for siteCount, expectedViolations := range map[int]int{3: 1, 4: 0, 5: 1} {
		var result Result
		h.SiteCount = siteCount
		h.checkAvailability(&result)
		require.Len(t, result.Violations, expectedViolations, "%d sites", siteCount)
	}
}

func TestReplicaBehindAPartitionDoesNotCountAsRepaired(t *testing.T) {
	h := newValidHistory()
	h.Observations[0].Trigger = AfterRepair
	h.Faults = []Fault{{Interval: Interval{0, 3}, IsolatedAddresses: []string{"x"}}}
	require.Equal(t, []string{"extents are back at k within W"}, listFailedChecks(h))
}

func TestWipedDepotCountsAsSavedOnlyIfTheUploadHadStarted(t *testing.T) {
	h := newValidHistory()
	h.Operations[0].Interval, h.Observations[0].Interval = Interval{1, 2}, Interval{3, 4}
	h.Observations[0].Extents[0].Replicas[0].Answer = Unreachable
	h.Faults = []Fault{{Interval: Interval{1, 2}, DamagedAddresses: []string{"x"}, StoppedAddresses: []string{"x"}}}
	require.Equal(t, []string{"saved means k sites with T left"}, listFailedChecks(h))

	h.Faults[0].WipedAddresses = []string{"x"}
	require.Empty(t, listFailedChecks(h))

	h.Faults[0].Interval = Interval{-time.Second, 2}
	require.Equal(t, []string{"saved means k sites with T left"}, listFailedChecks(h))
}

func TestOneFailedRequestDuringStarvationIsAViolation(t *testing.T) {
	h := newValidHistory()
	h.Operations = append(h.Operations, slices.Repeat(h.Operations[2:], 9)...)
	h.Operations[2].Outcome = Unknown
	require.Empty(t, listFailedChecks(h))
	h.Starvation = Interval{4, 7}
	require.Equal(t, []string{string(LoadIsNotFailure)}, listFailedChecks(h))
}

func TestDownloadMayFindOnlyAnExtentThatWasListedMeanwhile(t *testing.T) {
	for _, test := range []struct {
		before, after           Answer
		allowsFound, allowsLost bool
	}{
		{Unreachable, Unreachable, false, true},
		{Unreachable, Present, true, true},
		{Present, Present, true, false},
		{Present, Unreachable, true, false},
	} {
		isAllowed := func(outcome Outcome, missingOffsets ...int64) bool {
			h := &History{Operations: []Operation{{Kind: Get, IsPastPromise: true, Outcome: outcome, MissingOffsets: missingOffsets}}}
			for _, answer := range []Answer{test.before, test.after} {
				extents := []ObservedExtent{{Replicas: []ObservedReplica{{Answer: answer}}}}
				h.Observations = append(h.Observations, Observation{Trigger: PastPromise, Extents: extents})
			}
			var result Result
			h.checkMissingExtents(&result)
			return len(result.Violations) == 0
		}
		require.Equal(t, test.allowsFound, isAllowed(Succeeded), "%+v", test)
		require.Equal(t, test.allowsLost, isAllowed(Missing, 0), "%+v", test)
	}
}
