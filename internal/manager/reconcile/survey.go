package reconcile

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// Damage counts the extents that fail the health rule.
type Damage struct {
	UnderReplicatedExtents int64 // below k sites, lost ones included
	LostExtents            int64
	BacklogBytes           int64 // to copy until all but the lost ones are at k
}

func (d *Damage) addExtent(length int64, health exnode.Health, minReplicas int) {
	d.UnderReplicatedExtents++
	if health.IsLost() {
		d.LostExtents++
	} else {
		d.BacklogBytes += length * int64(minReplicas-len(health.Sites))
	}
}

// DamagedContent is the damage to one file, whose path has not been looked up.
type DamagedContent struct {
	Content exnode.ContentID
	Damage
}

// Survey is the damage to all saved files.
type Survey struct {
	Damage
	Ranking []DamagedContent // every damaged file: by lost extents, then by under-replicated ones
	Delays  [DelayReasonCount]Delay
	// IsPartial means that the survey stopped at its limit, so its counts are lower bounds.
	IsPartial bool
}

// DelayReason says why an extent below k is not being copied.
type DelayReason int

// The reasons for a delay.
const (
	DelayAwaitingDepot DelayReason = iota
	DelayNoSpace
	DelayNoSite
	DelayNoSource
	DelayReasonCount
)

// Delay counts the extents that are not being copied for one reason.
type Delay struct{ ExtentCount, ByteCount int64 }

// getDelayReason takes the plan of an extent below k.
func getDelayReason(work plan) (reason DelayReason, isDelayed bool) {
	switch {
	case len(work.survivors) == 0:
		return DelayNoSource, true
	case !work.isEssential:
		return DelayAwaitingDepot, true
	case len(work.targetSites) == 0:
		return DelayNoSite, true
	default:
		return DelayNoSpace, work.isBlocked
	}
}

// ListUnusableDepots returns the depots that list replicas and are offline or draining. The value says whether one is awaited.
func ListUnusableDepots(view *catalog.View, resolver *renewal.Resolver) map[catalog.DepotNumber]bool {
	depots := map[catalog.DepotNumber]bool{}
	for number, state := range readConditions(view, resolver) {
		depots[number] = state == conditionAwaited
	}
	return depots
}

var errSurveyLimit = errors.New("the survey has reached maxExtents")

// SurveyDamage applies the health rule to every extent that may fail it, up to maxExtents. Its
// cost grows with the damage, not with the catalog. Any manager may call it.
func SurveyDamage(ctx context.Context, view *catalog.View, resolver *renewal.Resolver, maxExtents int64) (Survey, error) {
	current := newSnapshot(view, resolver)
	defer current.Close()
	var survey Survey
	files := map[exnode.ContentID]Damage{}
	countExtent := func(extent *extentState) error {
		maxExtents--
		if maxExtents < 0 {
			return errSurveyLimit
		}
		health, minReplicas := exnode.AssessHealth(extent.resolved, 0), extent.content.Policy.MinReplicas
		// Removal is the remedy for a file that is lost for good, and must end its report.
		isDiscarded := extent.isRemoved && health.IsLost() && health.Uncertain == 0
		if extent.content.IsPending() || isDiscarded || health.Satisfies(minReplicas) {
			return ctx.Err()
		}
		survey.addExtent(extent.Length, health, minReplicas)
		if reason, isDelayed := getDelayReason(current.space.planWithinSpace(extent)); isDelayed {
			survey.Delays[reason].ExtentCount++
			survey.Delays[reason].ByteCount += extent.Length
		}
		damage := files[extent.Content]
		damage.addExtent(extent.Length, health, minReplicas)
		files[extent.Content] = damage
		return ctx.Err()
	}

	err := current.scanAffected(countExtent)
	if err == nil {
		err = current.scanUnsettled(func(extent *extentState) error {
			if extent.findAffectedReplica() >= 0 {
				return nil
			}
			return countExtent(extent)
		})
	}
	if survey.IsPartial = errors.Is(err, errSurveyLimit); err == nil || survey.IsPartial {
		survey.Ranking, err = rankFiles(files), nil
	}
	return survey, err
}

func rankFiles(files map[exnode.ContentID]Damage) []DamagedContent {
	ranking := make([]DamagedContent, 0, len(files))
	for id, damage := range files {
		ranking = append(ranking, DamagedContent{id, damage})
	}
	slices.SortFunc(ranking, CompareRanks)
	return ranking
}

// CompareRanks is the order of [Survey.Ranking].
func CompareRanks(a, b DamagedContent) int {
	return cmp.Or(cmp.Compare(b.LostExtents, a.LostExtents), cmp.Compare(b.UnderReplicatedExtents, a.UnderReplicatedExtents), cmp.Compare(a.Content, b.Content))
}
