package maintenanceservice

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile"
)

const (
	// maxRequestExtents is how many extents a status request reads itself. It takes about a tenth of a second.
	maxRequestExtents  = 1 << 13
	surveyPollInterval = 250 * time.Millisecond
	// A background survey is followed by a rest of surveyRestFactor times its duration, so
	// that polling cannot occupy a manager. Its result is used for surveyLifetime longer.
	surveyRestFactor = 3
	surveyLifetime   = time.Minute
)

// surveyCache holds the last background survey.
type surveyCache struct {
	mutex                sync.Mutex
	survey               reconcile.Survey
	unusableDepots       map[catalog.DepotNumber]bool
	startedAt, expiresAt time.Time
	isRequested          bool
}

// surveyDamage counts limited damage at once. For more, it returns the last background survey and its age, or else lower bounds.
func (s *Service) surveyDamage(ctx context.Context, view *catalog.View) (survey reconcile.Survey, age time.Duration, err error) {
	isDirectoryKnown := s.config.Resolver.CheckDirectoryKnown(view) == nil // otherwise a depot that is down may not count yet
	survey, err = reconcile.SurveyDamage(ctx, view, s.config.Resolver, s.maxRequestExtents)
	if err != nil || !survey.IsPartial || !isDirectoryKnown {
		survey.IsPartial = !isDirectoryKnown
		return survey, 0, err
	}
	cache := &s.surveys
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.isRequested = true
	cached, unusableDepots := cache.survey, reconcile.ListUnusableDepots(view, s.config.Resolver)
	cached.IsPartial = !maps.Equal(cache.unusableDepots, unusableDepots)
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

// Run surveys extensive damage in the background until ctx ends. It starts when a
// request has asked for it, and when a depot fails or returns, so that the result is ready early.
func (s *Service) Run(ctx context.Context) {
	for delay := surveyPollInterval; wait.Sleep(ctx, delay) == nil; {
		delay = max(surveyPollInterval, surveyRestFactor*s.refreshSurvey(ctx))
	}
}

// refreshSurvey returns the duration of the survey, or zero if none was due.
func (s *Service) refreshSurvey(ctx context.Context) time.Duration {
	view, cache, startedAt := s.config.Catalog.OpenLocalView(), &s.surveys, time.Now()
	defer view.Close()
	unusableDepots := reconcile.ListUnusableDepots(view, s.config.Resolver)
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
	survey, err := reconcile.SurveyDamage(ctx, view, s.config.Resolver, math.MaxInt64)
	duration := time.Since(startedAt)
	if err == nil { // a request reports the errors of the catalog
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.survey, cache.unusableDepots = survey, unusableDepots
		cache.startedAt, cache.expiresAt = startedAt, time.Now().Add((surveyRestFactor+1)*duration+surveyLifetime)
	}
	return duration
}
