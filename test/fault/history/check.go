package history

import (
	"fmt"
	"slices"
)

// Result is the outcome of one check.
type Result struct {
	Name       string
	CaseCount  int
	Violations []string
}

// require counts one case, and records a violation unless it holds.
func (r *Result) require(holds bool, format string, arguments ...any) {
	r.CaseCount++
	if !holds {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

// Check applies every check to a finished history.
func (h *History) Check() []Result {
	checks := []struct {
		name  string
		apply func(*Result)
	}{
		{"saved means k sites with T left", h.checkSavedFiles},
		{"leases are not overstated", h.checkClaimedLeases},
		{"downloads are exact", h.checkDownloadedBytes},
		{"missing extents are named exactly", h.checkMissingExtents},
		{"no lease lapses", h.checkLapses},
		{"extents are back at k within W", h.checkRepairs},
		{"listed replicas are never freed", h.checkListedReplicas},
		{"only faults take an extent below k", h.checkListedSites},
		{"every file is readable at the end", h.checkFinalReads},
		{"changes are linearizable", h.checkLinearizability},
		{"versions never go back", h.checkVersions},
		{"conflicts have a concurrent change", h.checkConflicts},
		{"uploads without k sites fail", h.checkRefusals},
		{string(AdmissionIsExact), h.checkAssertions},
		{"most requests succeed", h.checkAvailability},
		{"changes of trees are linearizable", h.checkTrees},
		{"requests on trees succeed", h.checkTreeAvailability},
		{string(TreesAreWhole), h.checkAssertions},
		{string(ArchiveIsIntact), h.checkAssertions},
		{string(RemovedSourcesAreSaved), h.checkAssertions},
		{string(CachesAreCurrent), h.checkAssertions},
		{string(LoadIsNotFailure), h.checkStarvation},
		{string(RulesAreKept), h.checkAssertions},
		{string(NothingExpiresEarly), h.checkAssertions},
		{string(RetentionsEnd), h.checkAssertions},
		{string(QuotasAreEnforced), h.checkAssertions},
		{string(PermissionsAreEnforced), h.checkAssertions},
		{string(CatalogIsAvailable), h.checkAssertions},
	}
	results := make([]Result, len(checks))
	for index, check := range checks {
		results[index].Name = check.name
		check.apply(&results[index])
	}
	return results
}

// checkAssertions collects the assertions of the claim after which result is named.
func (h *History) checkAssertions(result *Result) {
	for _, assertion := range h.Assertions {
		if string(assertion.Claim) == result.Name {
			result.require(assertion.Violation == "", "at %v: %s", assertion.At, assertion.Violation)
		}
	}
}

// checkStarvation requires that no request failed for lack of cores or disk time.
func (h *History) checkStarvation(result *Result) {
	h.checkAssertions(result)
	for _, operation := range h.Operations {
		if h.Starvation.From < operation.To && operation.To < h.Starvation.To {
			isWronglyRefused := operation.Kind == Put && operation.Outcome == Refused && !slices.ContainsFunc(h.Shortages, operation.overlaps)
			result.require(operation.Outcome != Unknown && operation.Outcome != Missing && !isWronglyRefused, "%+v", operation)
		}
	}
}

func (h *History) checkDownloadedBytes(result *Result) {
	for _, operation := range h.Operations {
		if operation.Kind == Get {
			result.require(!operation.HasWrongBytes, "%+v", operation)
		}
	}
}

// checkFinalReads leaves it to checkLinearizability to decide whether "not found" was right.
func (h *History) checkFinalReads(result *Result) {
	for _, operation := range h.Operations {
		if operation.IsFinal {
			result.require(operation.Outcome == Succeeded || operation.Outcome == NotFound, "%+v", operation)
		}
	}
}

// checkMissingExtents compares the downloads with the observations before and after them.
// These differ only for an extent whose last copy was listed meanwhile, which a download may or may not have found.
func (h *History) checkMissingExtents(result *Result) {
	missingOffsets, presentOffsets := make(map[string][]int64), make(map[string][]int64)
	for observation, extent := range h.listExtents(PastPromise) {
		if extent.countSites(isPresent) > 0 {
			presentOffsets[observation.Path] = append(presentOffsets[observation.Path], extent.Offset)
		} else if !slices.Contains(missingOffsets[observation.Path], extent.Offset) &&
			!slices.Contains(presentOffsets[observation.Path], extent.Offset) {
			missingOffsets[observation.Path] = append(missingOffsets[observation.Path], extent.Offset)
		}
	}
	for _, operation := range h.Operations {
		if operation.Kind == Get && operation.IsPastPromise {
			expected := slices.DeleteFunc(slices.Clone(missingOffsets[operation.Path]), func(offset int64) bool {
				return slices.Contains(presentOffsets[operation.Path], offset) && !slices.Contains(operation.MissingOffsets, offset)
			})
			isExact := slices.Equal(expected, operation.MissingOffsets) && (operation.Outcome == Succeeded) == (len(expected) == 0)
			result.require(isExact, "expected missing offsets %v: %+v", expected, operation)
		}
	}
}

func (h *History) checkRefusals(result *Result) {
	for _, operation := range h.Operations {
		if operation.Kind == Put && operation.IsPastPromise {
			result.require(operation.Outcome == Refused, "%+v", operation)
		}
	}
}

// checkAvailability keeps a run from passing because the system refused to do anything.
// A refusal during a shortage is what the promises ask for, so it counts as neither served nor failed.
func (h *History) checkAvailability(result *Result) {
	dueRefusalCounts := make(map[OperationKind]int)
	for _, operation := range h.Operations {
		needsMoreSites := operation.Kind == Augment && h.SiteCount > 0 && operation.State.TargetReplicas > h.SiteCount
		if needsMoreSites {
			result.require(operation.Outcome != Succeeded, "an augment beyond the cluster's %d sites succeeded: %+v", h.SiteCount, operation)
		}
		if operation.Outcome == Refused && !operation.IsPastPromise && (needsMoreSites || slices.ContainsFunc(h.Shortages, operation.overlaps)) {
			dueRefusalCounts[operation.Kind]++
		}
	}
	for kind, counts := range h.CountOutcomes() {
		answered := counts[Succeeded] + counts[NotFound] + counts[Conflict]
		failed := counts[Refused] - dueRefusalCounts[kind] + counts[Missing] + counts[Unknown]
		result.require(counts[Denied]+counts[Occupied] == 0, "the owner's %s requests were rejected: %v", kind, counts)
		result.require(answered >= 9*failed && counts[Succeeded] > failed, "fewer than 90%% of %s requests were served: %v", kind, counts)
	}
}

// CountOutcomes counts the operations that were made within the promise, by kind and outcome.
func (h *History) CountOutcomes() map[OperationKind]map[Outcome]int {
	counts := make(map[OperationKind]map[Outcome]int)
	for _, operation := range h.Operations {
		if operation.IsPastPromise {
			continue
		}
		if counts[operation.Kind] == nil {
			counts[operation.Kind] = make(map[Outcome]int)
		}
		counts[operation.Kind][operation.Outcome]++
	}
	return counts
}
