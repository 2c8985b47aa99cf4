package maintenanceservice

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// maxRequestExtents is how many extents a status request reads itself. It takes about a tenth of a second.
	maxRequestExtents = 1 << 13
	// maxRankedFiles bounds the memory of a survey. A listing of more files takes a survey for each so many.
	maxRankedFiles     = 1 << 18
	surveyPollInterval = 250 * time.Millisecond
	// A background survey starts once no depot has failed or returned for stableTime, or after maxStableWaits of those.
	stableTime, maxStableWaits = 750 * time.Millisecond, 6
	// A background survey is followed by a rest of surveyRestFactor times its duration, so
	// that polling cannot occupy a manager. Its result is used for surveyLifetime longer.
	surveyRestFactor = 3
	surveyLifetime   = time.Minute
)

// surveyCache holds the last background survey.
type surveyCache struct {
	mutex                sync.Mutex
	survey               plan.Survey
	unusableDepots       plan.Conditions
	startedAt, expiresAt time.Time
	isRequested          bool
}

// surveyDamage counts limited damage at once. For more, it returns the last background survey and its age, or else lower bounds.
func (s *Service) surveyDamage(ctx context.Context, view *catalog.View) (survey plan.Survey, age time.Duration, err error) {
	isDirectoryKnown := s.config.Resolver.CheckDirectoryKnown(view) == nil // otherwise a depot that is down may not count yet
	limits := plan.SurveyLimits{MaxExtents: s.maxRequestExtents, MaxFiles: s.maxRankedFiles}
	survey, err = plan.SurveyDamage(ctx, view, s.config.Resolver, limits)
	if err != nil || !survey.IsPartial || !isDirectoryKnown {
		survey.IsPartial = !isDirectoryKnown
		return survey, 0, err
	}
	cache := &s.surveys
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.isRequested = true
	cached, unusableDepots := cache.survey, plan.ReadConditions(view, s.config.Resolver)
	cached.IsPartial = !haveSameDepots(cache.unusableDepots, unusableDepots)
	isValid := time.Now().Before(cache.expiresAt)
	for number := range cache.unusableDepots { // its lost extents stay lost until a depot returns
		_, isUnusable := unusableDepots[number]
		isValid = isValid && (isUnusable || view.GetDepotUsage(number).Replicas == 0)
	}
	if isValid && (!cached.IsPartial || cached.LostExtents > survey.LostExtents) {
		return cached, time.Since(cache.startedAt), nil
	}
	return survey, 0, nil
}

// haveSameDepots ignores the conditions, which change no count of the damage.
func haveSameDepots(first, second plan.Conditions) bool {
	return maps.EqualFunc(first, second, func(_, _ plan.Condition) bool { return true })
}

func (s *Service) surveyAll(ctx context.Context, view *catalog.View, after *plan.DamagedContent) (plan.Survey, error) {
	limits := plan.SurveyLimits{MaxExtents: math.MaxInt64, MaxFiles: s.maxRankedFiles, After: after}
	return plan.SurveyDamage(ctx, view, s.config.Resolver, limits)
}

// laterRanks holds the last survey that was made to continue a truncated ranking.
type laterRanks struct {
	mutex     sync.Mutex // held during the survey, so that one runs at a time
	after     plan.DamagedContent
	survey    plan.Survey
	expiresAt time.Time
}

// surveyLaterRanks returns a survey whose ranking has the files that follow after.
func (s *Service) surveyLaterRanks(ctx context.Context, view *catalog.View, after plan.DamagedContent) (plan.Survey, error) {
	cache := &s.laterRanks
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().Before(cache.expiresAt) && plan.CompareRanks(cache.after, after) <= 0 && !endsBefore(cache.survey, after) {
		return cache.survey, nil
	}
	survey, err := s.surveyAll(ctx, view, &after)
	if err == nil {
		cache.after, cache.survey, cache.expiresAt = after, survey, time.Now().Add(surveyLifetime)
	}
	return survey, err
}

// endsBefore reports whether the files that follow after were cut from the ranking of survey.
func endsBefore(survey plan.Survey, after plan.DamagedContent) bool {
	return survey.IsTruncated() && plan.CompareRanks(survey.Ranking[len(survey.Ranking)-1], after) <= 0
}

// Run surveys extensive damage in the background until ctx ends. It starts when a
// request has asked for it, and when a depot fails or returns, so that the result is ready early.
func (s *Service) Run(ctx context.Context) {
	for delay := surveyPollInterval; wait.Sleep(ctx, delay) == nil; {
		s.waitForStableDepots(ctx)
		delay = max(surveyPollInterval, surveyRestFactor*s.refreshSurvey(ctx))
	}
}

// waitForStableDepots delays a survey while depots keep failing, as those of one site do, since its result would be outdated.
func (s *Service) waitForStableDepots(ctx context.Context) {
	s.surveys.mutex.Lock()
	last := s.surveys.unusableDepots
	s.surveys.mutex.Unlock()
	for range maxStableWaits {
		view := s.config.Catalog.OpenLocalView()
		current := plan.ReadConditions(view, s.config.Resolver)
		view.Close()
		if haveSameDepots(last, current) || wait.Sleep(ctx, stableTime) != nil {
			return
		}
		last = current
	}
}

// refreshSurvey returns the duration of the survey, or zero if none was due.
func (s *Service) refreshSurvey(ctx context.Context) time.Duration {
	view, cache, startedAt := s.config.Catalog.OpenLocalView(), &s.surveys, time.Now()
	defer view.Close()
	unusableDepots := plan.ReadConditions(view, s.config.Resolver)
	var affectedCount int64
	for number := range unusableDepots {
		affectedCount += view.GetDepotUsage(number).Replicas
	}
	cache.mutex.Lock()
	isDue := cache.isRequested || affectedCount > s.maxRequestExtents && !maps.Equal(unusableDepots, cache.unusableDepots)
	cache.isRequested = false
	cache.mutex.Unlock()
	if !isDue {
		return 0
	}
	survey, err := s.surveyAll(ctx, view, nil)
	duration := time.Since(startedAt)
	if err == nil { // a request reports the errors of the catalog
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.survey, cache.unusableDepots = survey, unusableDepots
		cache.startedAt, cache.expiresAt = startedAt, time.Now().Add((surveyRestFactor+1)*duration+surveyLifetime)
	}
	return duration
}
