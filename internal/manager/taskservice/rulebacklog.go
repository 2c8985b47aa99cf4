package taskservice

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ruleBacklog is what one rule has left to copy, apart from the files that its first task follows.
type ruleBacklog struct {
	remainingBytes, doneBytes int64
	lostCount                 int
	copyRequest               *placement.Request // of the first extent
	lastContent               exnode.ContentID
	// carriedBytes are the remainingBytes up to the previous survey's lastContent. New files must not hide the copies that have ended.
	carriedBytes int64
}

// ruleSurvey is one pass over the unsettled extents, for all rules. It is not modified once the runner has published it.
type ruleSurvey struct {
	backlogs   map[uint64]ruleBacklog // by rule ID
	last       catalog.ExtentID
	readTime   time.Duration
	isComplete bool
}

// surveyRules keeps r.ruleSurvey current, and starts the delivery task of each rule that has a backlog, until ctx ends.
func (r *Runner) surveyRules(ctx context.Context) {
	defer r.ruleSurvey.Store(nil)
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		survey := &ruleSurvey{backlogs: map[uint64]ruleBacklog{}}
		if err := r.runSurvey(ctx, survey); err != nil && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeUnavailable {
			r.Logger.Warn("cannot count the copies that rules have left", "error", err)
		}
		pause = max(updateInterval, stalledPauseFactor*survey.readTime)
	}
}

func (r *Runner) runSurvey(ctx context.Context, survey *ruleSurvey) error {
	previous := cmp.Or(r.ruleSurvey.Load(), &ruleSurvey{})
	for !survey.isComplete {
		if err := r.readPage(ctx, func(view *catalog.View) error { return survey.countPage(view, r.Resolver, previous) }); err != nil {
			return err
		}
	}
	view := r.Catalog.OpenLocalView()
	starts, err := survey.addDoneBytes(view, previous)
	if view.Close(); err != nil {
		return err
	}
	r.ruleSurvey.Store(survey) // first, or a new task would end on the previous survey
	for _, command := range starts {
		if _, err := r.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_UpdateTask{UpdateTask: command}}); err != nil {
			return err
		}
	}
	return nil
}

// addDoneBytes continues the count of each open delivery task, and returns the commands that start the missing ones.
func (s *ruleSurvey) addDoneBytes(view *catalog.View, previous *ruleSurvey) (starts []*pb.UpdateTaskCommand, _ error) {
	for ruleID, backlog := range s.backlogs {
		task, isOpen, err := view.GetDeliveryTask(ruleID)
		if err != nil {
			return nil, err
		} else if !isOpen {
			progress := &pb.TaskProgress{TotalBytes: backlog.remainingBytes, RemainingBytes: backlog.remainingBytes}
			starts = append(starts, &pb.UpdateTaskCommand{RuleId: ruleID, Progress: progress})
			continue
		}
		earlier := previous.backlogs[ruleID]
		backlog.doneBytes = max(getDoneBytes(task.GetProgress()), earlier.doneBytes+max(0, earlier.remainingBytes-backlog.carriedBytes))
		s.backlogs[ruleID] = backlog
	}
	return starts, nil
}

func (s *ruleSurvey) countPage(view *catalog.View, resolver *renewal.Resolver, previous *ruleSurvey) error {
	defer func(startedAt time.Time) { s.readTime += time.Since(startedAt) }(time.Now())
	if s.isComplete = !view.HasRules(); s.isComplete {
		return nil
	}
	ids, hasMore, err := catalog.Collect(view.ScanUnsettled(s.last), maxPageRows)
	if err := cmp.Or(err, resolver.CheckDirectoryKnown(view)); err != nil {
		return err
	}
	extents := view.NewExtentReader()
	defer extents.Close()
	var pins []*pb.RulePin
	var pinsContent exnode.ContentID
	for _, id := range ids {
		if s.last = id; id.Content == pinsContent && len(pins) == 0 {
			continue
		}
		content, extent, found, err := extents.GetLiveExtent(id)
		if found && id.Content != pinsContent {
			pinsContent = id.Content
			pins, err = view.ListDeliveryPins(content)
		}
		if err != nil {
			return err
		} else if found && len(pins) > 0 {
			s.countExtent(content, extent, pins, resolver.ResolveStates(view, extent), previous)
		}
	}
	s.isComplete = !hasMore
	return nil
}

// countExtent adds an extent to the backlog of each rule that still needs a copy of it.
func (s *ruleSurvey) countExtent(content catalog.Content, extent catalog.Extent, pins []*pb.RulePin, replicas []exnode.Replica,
	previous *ruleSurvey,
) {
	policy, sites := content.Policy, exnode.AssessHealth(replicas, 0).Sites
	missingPins, siteCount := exnode.SubtractSites(policy.PinnedSites, sites), len(exnode.SubtractSites(sites, policy.ExcludedSites))
	// If the upload has sent one of its k replicas to the rule's site, the rule's copy goes to another.
	lacksAddedReplica := len(missingPins) == 0 && siteCount >= policy.WithoutRules().TargetReplicas && siteCount < policy.TargetReplicas
	for _, pin := range pins {
		request := placement.Request{Count: 1, Length: extent.Length, ExcludedSites: slices.Concat(sites, policy.ExcludedSites)}
		if site := exnode.Site(pin.GetSite()); slices.Contains(missingPins, site) {
			request.PinnedSites = []exnode.Site{site}
		} else if !lacksAddedReplica || !pin.GetAddsReplica() {
			continue
		}
		backlog := s.backlogs[pin.GetRuleId()]
		if lacksSource(replicas) {
			backlog.lostCount++
		} else {
			backlog.remainingBytes += extent.Length
			backlog.lastContent, backlog.copyRequest = content.ID, cmp.Or(backlog.copyRequest, &request)
			if content.ID <= previous.backlogs[pin.GetRuleId()].lastContent {
				backlog.carriedBytes += extent.Length
			}
		}
		s.backlogs[pin.GetRuleId()] = backlog
	}
}

// countDelivery takes the remainder of a delivery task from survey.
func (c *remainderCount) countDelivery(view *catalog.View, survey *ruleSurvey) error {
	backlog := survey.backlogs[c.task.GetRuleId()]
	c.view, c.isComplete, c.lostCount, c.copyRequest = view, true, backlog.lostCount, backlog.copyRequest
	c.progress.RemainingBytes, c.progress.TotalBytes = backlog.remainingBytes, backlog.doneBytes+backlog.remainingBytes
	return nil
}
