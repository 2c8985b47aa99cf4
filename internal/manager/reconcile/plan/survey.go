package plan

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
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
	FileCount int64
	// MissingBytes must be copied until all extents follow their policies, so it includes replicas above k.
	MissingBytes int64
	// Ranking has the worst files, by lost extents and then by under-replicated ones, apart from the first SkippedCount.
	Ranking      []DamagedContent
	SkippedCount int64
	// Delays has, for each reason, the extents below k that are not being copied.
	Delays [pb.RepairDelay_REASON_NO_SOURCE + 1]Delay
	// IsPartial means that the survey stopped at its limit, so its counts are lower bounds.
	IsPartial bool
}

// Delay counts the extents that are not being copied for one reason.
type Delay struct{ ExtentCount, ByteCount int64 }

// getDelayReason takes the plan of an extent below k.
func getDelayReason(work Work) (reason pb.RepairDelay_Reason, isDelayed bool) {
	switch {
	case len(work.Survivors) == 0:
		return pb.RepairDelay_REASON_NO_SOURCE, true
	case !work.IsEssential:
		return pb.RepairDelay_REASON_AWAITING_DEPOT, true
	case len(work.TargetSites) == 0:
		return pb.RepairDelay_REASON_NO_SITE, true
	default:
		return pb.RepairDelay_REASON_NO_SPACE, work.IsBlocked
	}
}

// IsTruncated reports whether further damaged files follow Ranking.
func (s *Survey) IsTruncated() bool { return s.SkippedCount+int64(len(s.Ranking)) < s.FileCount }

// SurveyLimits bound the time and the memory of a survey.
type SurveyLimits struct {
	MaxExtents int64 // to read
	MaxFiles   int   // in the ranking
	// After, if set, makes the ranking start at the next rank.
	After *DamagedContent
}

const (
	// A worker reads whole files, with about surveyChunkSize extents at a time.
	surveyChunkSize  = 4096
	maxSurveyWorkers = 8
)

// SurveyDamage applies the health rule to every extent that may fail it. Its time grows with
// the damage, not with the catalog, and it uses up to half of the cores. Any manager may call it.
func SurveyDamage(ctx context.Context, view *catalog.View, resolver *renewal.Resolver, limits SurveyLimits) (Survey, error) {
	current := NewSnapshot(view, resolver)
	defer current.Close()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxSurveyWorkers))
	var mutex sync.Mutex
	var survey Survey
	surveyChunk := func(ids []catalog.ExtentID) {
		workers.Go(func() error {
			part, err := current.surveyExtents(ids)
			mutex.Lock()
			defer mutex.Unlock()
			survey.addPart(part, limits)
			return cmp.Or(err, ctx.Err())
		})
	}
	var chunk []catalog.ExtentID
	var scanErr error
	remainingCount := limits.MaxExtents
	for id, err := range mergeScans(append(current.listAffectedScans(), view.ScanUnsettled(catalog.ExtentID{}))) {
		if scanErr, remainingCount = err, remainingCount-1; err != nil || remainingCount < 0 {
			break
		}
		if len(chunk) >= surveyChunkSize && chunk[len(chunk)-1].Content != id.Content {
			if surveyChunk(chunk); ctx.Err() != nil {
				break
			}
			chunk = nil
		}
		chunk = append(chunk, id)
	}
	surveyChunk(chunk)
	err := cmp.Or(workers.Wait(), scanErr)
	survey.IsPartial = remainingCount < 0
	survey.trimRanking(limits.MaxFiles)
	return survey, err
}

// surveyExtents returns the damage among ids, with an unsorted ranking. It may run concurrently with itself.
func (s *Snapshot) surveyExtents(ids []catalog.ExtentID) (part Survey, err error) {
	reader := *s
	reader.ExtentReader = s.View.NewExtentReader()
	defer reader.Close()
	for _, id := range ids {
		extent, err := reader.ReadExtent(id)
		if err != nil {
			return part, err
		} else if extent == nil {
			continue
		}
		work := s.Space.DecideWork(extent)
		part.MissingBytes += extent.Length * int64(max(work.MissingCount, len(work.MissingPins)))
		health, minReplicas := exnode.AssessHealth(extent.Resolved, 0), extent.File.Policy.MinReplicas
		// Removal is the remedy for a file that is lost for good, and must end its report.
		if extent.File.IsPending() || extent.IsRemoved && extent.IsLost() || health.Satisfies(minReplicas) {
			continue
		}
		if reason, isDelayed := getDelayReason(work); isDelayed {
			part.Delays[reason].ExtentCount++
			part.Delays[reason].ByteCount += extent.Length
		}
		if len(part.Ranking) == 0 || part.Ranking[len(part.Ranking)-1].Content != id.Content {
			part.Ranking = append(part.Ranking, DamagedContent{Content: id.Content})
		}
		part.Ranking[len(part.Ranking)-1].addExtent(extent.Length, health, minReplicas)
	}
	return part, nil
}

func (s *Survey) addPart(part Survey, limits SurveyLimits) {
	s.MissingBytes += part.MissingBytes
	for reason, delay := range part.Delays {
		s.Delays[reason].ExtentCount += delay.ExtentCount
		s.Delays[reason].ByteCount += delay.ByteCount
	}
	for _, file := range part.Ranking {
		s.FileCount++
		s.UnderReplicatedExtents += file.UnderReplicatedExtents
		s.LostExtents += file.LostExtents
		s.BacklogBytes += file.BacklogBytes
		if limits.After != nil && CompareRanks(file, *limits.After) <= 0 {
			s.SkippedCount++
		} else if s.Ranking = append(s.Ranking, file); len(s.Ranking) >= 2*limits.MaxFiles {
			s.trimRanking(limits.MaxFiles)
		}
	}
}

func (s *Survey) trimRanking(maxFiles int) {
	slices.SortFunc(s.Ranking, CompareRanks)
	s.Ranking = s.Ranking[:min(len(s.Ranking), maxFiles)]
}

// CompareRanks is the order of [Survey.Ranking].
func CompareRanks(a, b DamagedContent) int {
	return cmp.Or(cmp.Compare(b.LostExtents, a.LostExtents), cmp.Compare(b.UnderReplicatedExtents, a.UnderReplicatedExtents), cmp.Compare(a.Content, b.Content))
}
