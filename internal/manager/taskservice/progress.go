package taskservice

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// maxPageRows bounds the files and extents that a count reads in one turn.
	maxPageRows = 8192
	// A count is followed by a pause of pauseFactor times its duration, or stalledPauseFactor while nothing moves.
	pauseFactor, stalledPauseFactor = 4, 12
	minPause                        = 20 * time.Millisecond
	// updateInterval is the least time between two commands with a task's progress.
	updateInterval = time.Second
	// A rate is an average over one to two times rateInterval.
	rateInterval = 5 * time.Second
	// maxLostExtents and maxLostPathBytes bound the size of a task's row.
	maxLostExtents, maxLostPathBytes = 64, 4096
)

type progressSample struct {
	time      time.Time
	doneBytes int64
}

// progressTracker is what one count of a running task leaves to the next.
type progressTracker struct {
	// No extent before firstUnfinished is read again.
	firstUnfinished      catalog.ExtentID
	version              exnode.Version
	samples              [2]progressSample // the older first
	startedAt, updatedAt time.Time
	isExpedited          bool
	countedSurvey        *ruleSurvey
	// copyRequest is that of the first extent that needs a copy, or nil. Other tasks read it.
	copyRequest atomic.Pointer[placement.Request]
}

// trackProgress counts what a running task has left, stores that if it has changed, and waits until the next count is due.
func (r *taskRun) trackProgress(ctx context.Context, task *pb.TaskRecord) error {
	count := &remainderCount{resolver: r.Resolver, task: task, tracker: &r.progressTracker, next: r.firstUnfinished}
	countPage := count.countFilePage
	if task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN {
		countPage = count.countDrain
	}
	count.isComplete = task.GetKind() == pb.TaskKind_TASK_KIND_POLICY && task.GetChange().GetMinReplicas() == 0 // no replica changes
	if task.GetKind() == pb.TaskKind_TASK_KIND_RULE_DELIVERY {
		survey := r.ruleSurvey.Load()
		if survey == r.countedSurvey {
			return wait.Sleep(ctx, updateInterval/2)
		}
		r.countedSurvey, countPage = survey, func(view *catalog.View) error { return count.countDelivery(view, survey) }
	}
	for !count.isComplete {
		if err := r.readPage(ctx, countPage); err != nil {
			return err
		}
		if len(count.unfinished) > 0 && !r.isExpedited {
			r.Reconciler.ExpediteExtents(count.unfinished)
			r.isExpedited = true
		}
	}
	progress := &count.progress
	progress.TotalBytes = max(task.GetProgress().GetTotalBytes(), progress.GetTotalBytes(), progress.GetRemainingBytes())
	r.copyRequest.Store(count.copyRequest)
	switch {
	case progress.GetRemainingBytes() > 0:
		progress.LostExtents, progress.BytesPerSecond = nil, r.measureRate(task.GetProgress(), getDoneBytes(progress))
		progress.WaitReason = r.explainWait(task, count.copyRequest, progress.GetBytesPerSecond())
	case count.lostCount > 0: // their depots may return
		progress.WaitReason = fmt.Sprintf("%d extents have no reachable replica, and the others are done", count.lostCount)
	default:
		progress.Version = uint64(r.version)
		return r.updateTask(ctx, task, &pb.UpdateTaskCommand{State: pb.TaskState_TASK_STATE_DONE, Progress: progress})
	}
	if time.Since(r.updatedAt) >= updateInterval && !proto.Equal(progress, task.GetProgress()) && time.Since(r.startedAt) > updateInterval/4 {
		if err := r.updateTask(ctx, task, &pb.UpdateTaskCommand{Progress: progress}); err != nil {
			return err
		}
		r.updatedAt = time.Now()
	}
	factor := time.Duration(pauseFactor)
	if progress.GetBytesPerSecond() == 0 && time.Since(r.startedAt) > rateInterval {
		factor = stalledPauseFactor
	}
	// Older tasks are counted less often, since there may be thousands, and few end at any time.
	r.pauseUnlessCancelled(ctx, task.GetId(), max(minPause, factor*count.readTime, min(updateInterval, time.Since(r.startedAt)/100)))
	waitForChange(ctx, count.view, updateInterval)
	return nil
}

func (r *Runner) pauseUnlessCancelled(ctx context.Context, id uint64, duration time.Duration) {
	for end := time.Now().Add(duration); wait.Sleep(ctx, min(time.Until(end), updateInterval)) == nil && time.Now().Before(end); {
		view := r.Catalog.OpenLocalView()
		task, _ := view.RequireTask(id) // the next step reports an error
		if view.Close(); task.GetState() != pb.TaskState_TASK_STATE_RUNNING {
			return
		}
	}
}

func getDoneBytes(progress *pb.TaskProgress) int64 {
	return progress.GetTotalBytes() - progress.GetRemainingBytes()
}

// measureRate returns the bytes per second by which doneBytes has risen. stored is the progress in the catalog.
func (t *progressTracker) measureRate(stored *pb.TaskProgress, doneBytes int64) int64 {
	if t.samples[1].time.IsZero() {
		first := progressSample{t.startedAt, getDoneBytes(stored)}
		t.samples = [2]progressSample{first, first}
	}
	if time.Since(t.samples[1].time) >= rateInterval {
		t.samples = [2]progressSample{t.samples[1], {time.Now(), doneBytes}}
	}
	return int64(statistics.ComputeRate(max(0, doneBytes-t.samples[0].doneBytes), time.Since(t.samples[0].time)))
}

// explainWait returns what delays a task whose next copy is needed, which may be nil, or "" if nothing does.
func (r *taskRun) explainWait(task *pb.TaskRecord, needed *placement.Request, bytesPerSecond int64) string {
	if needed != nil {
		view := r.Catalog.OpenLocalView()
		defer view.Close()
		if shortage := explainShortage(placement.ListCandidates(r.Resolver.ListDepots(view), view.Settings().MinLease), *needed); shortage != "" {
			return shortage
		}
	}
	switch rivals := r.listCompetingOwners(task.GetOwner(), needed); {
	case r.Reconciler.IsRepairing():
		return "the repair of extents below k comes first"
	case len(rivals) > 0:
		return "sharing links with the tasks of " + strings.Join(rivals, ", ")
	case bytesPerSecond > 0 || time.Since(r.startedAt) < rateInterval:
		return ""
	case task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN:
		return `no replica has moved lately; that needs other sites with free space, ` +
			`and a lost file cannot move until "depotfs rm" has removed it`
	case needed == nil:
		return "the replicas that stay are being re-read, or one of their depots is offline"
	default:
		return "no copy has ended lately; a link is slow or busy, or a depot does not answer"
	}
}

// listCompetingOwners returns the first few other users whose tasks have copies that may go to the same site as needed.
func (r *Runner) listCompetingOwners(owner string, needed *placement.Request) (owners []string) {
	const maxOwnerCount = 4
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, run := range r.runs {
		other, name := run.copyRequest.Load(), run.initial.GetOwner()
		if needed == nil || other == nil || name == owner || slices.Contains(owners, name) || len(owners) == maxOwnerCount {
			continue
		}
		if len(needed.PinnedSites) == 0 || len(other.PinnedSites) == 0 || slices.Contains(other.PinnedSites, needed.PinnedSites[0]) {
			owners = append(owners, name)
		}
	}
	return owners
}

// explainShortage returns why candidates cannot take the needed copies, or "" if they can.
func explainShortage(candidates []placement.Candidate, needed placement.Request) string {
	chosen, err := placement.NewPool(candidates, rand.New(new(rand.PCG))).Choose(needed)
	for _, site := range needed.PinnedSites {
		if isAtSite := func(candidate placement.Candidate) bool { return candidate.Site == site }; !slices.ContainsFunc(candidates, isAtSite) {
			return fmt.Sprintf("site %q is down: it has no reachable depot that takes replicas", site)
		} else if !slices.ContainsFunc(chosen, isAtSite) {
			return fmt.Sprintf("site %q is full: no depot there has %d bytes free, and the trash is not purged for a replica above k",
				site, needed.Length)
		}
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

// remainderCount is one pass over what a running task has left.
type remainderCount struct {
	resolver *renewal.Resolver
	task     *pb.TaskRecord
	tracker  *progressTracker
	view     *catalog.View // of the last page
	next     catalog.ExtentID
	readTime time.Duration

	isComplete               bool
	progress                 pb.TaskProgress
	lostCount, lostPathBytes int
	copyRequest              *placement.Request
	unfinished               []catalog.ExtentID // until the task is expedited
}

func (c *remainderCount) countDrain(view *catalog.View) error {
	c.view, c.isComplete = view, true
	depots, err := view.Depots().Select(c.task.GetDepots())
	c.progress.RemainingReplicas, c.progress.RemainingBytes = view.SumDepotUsage(depots)
	return cmp.Or(err, view.CheckDrainVerifiable(c.progress.GetRemainingReplicas()))
}

func (c *remainderCount) countFilePage(view *catalog.View) error {
	defer func(startedAt time.Time) { c.readTime += time.Since(startedAt) }(time.Now())
	c.view = view
	if _, err := view.RequireTaskRoot(c.task); connect.CodeOf(err) == connect.CodeNotFound && catalog.HasTaskRoot(c.task) {
		return err
	}
	extents := view.NewExtentReader()
	defer extents.Close()
	rowCount := 0
	advance := func(next catalog.ExtentID) (isPageFull bool) {
		if c.next, rowCount = next, rowCount+1; c.progress.GetRemainingBytes() == 0 && c.lostCount == 0 {
			c.tracker.firstUnfinished = next
		}
		return rowCount > maxPageRows
	}
	for content, err := range view.ScanTaskContents(c.task, c.next.Content) {
		if err != nil || content.ID != c.next.Content && advance(catalog.ExtentID{Content: content.ID}) {
			return err
		}
		c.tracker.version = max(c.tracker.version, content.Version)
		for extent, err := range extents.ScanSavedExtents(content, c.next.Offset) {
			if err != nil || advance(extent.ExtentID) {
				return err
			} else if err := c.countExtent(content, extent); err != nil {
				return err
			}
		}
	}
	c.isComplete = true
	return nil
}

// lacksSource reports whether none of an extent's replicas can be copied or re-read.
func lacksSource(replicas []exnode.Replica) bool {
	return exnode.AssessHealth(replicas, 0).IsLost() &&
		!slices.ContainsFunc(replicas, func(replica exnode.Replica) bool { return replica.State == exnode.StateUnknown })
}

func (c *remainderCount) countExtent(content catalog.Content, extent catalog.Extent) error {
	replicas, policy := c.resolver.ResolveStates(c.view, extent), content.Policy
	health := exnode.AssessHealth(replicas, 0)
	if lacksSource(replicas) {
		if c.lostCount++; c.lostCount > maxLostExtents || c.lostPathBytes > maxLostPathBytes {
			return nil
		}
		path, err := c.view.DescribeContent(c.view.NewAccess(catalog.GetTaskOwner(c.task)), content)
		c.progress.LostExtents = append(c.progress.LostExtents, &pb.LostExtent{Path: []byte(path), Offset: extent.Offset, Length: extent.Length})
		c.lostPathBytes += len(path)
		return err
	}
	namedSites := pbconv.ConvertStrings[exnode.Site](c.task.GetChange().GetSites())
	var missingPins []exnode.Site
	copyCount := max(0, policy.TargetReplicas-len(exnode.SubtractSites(health.Sites, policy.ExcludedSites)))
	var remainingCount int
	switch {
	case c.task.GetKind() == pb.TaskKind_TASK_KIND_POLICY:
		remainingCount = max(copyCount, len(replicas)-policy.TargetReplicas)
	case c.task.GetChange().GetTrim():
		remainingCount = max(0, len(replicas)-policy.TargetReplicas)
		if slices.ContainsFunc(replicas, func(replica exnode.Replica) bool {
			return slices.Contains(namedSites, replica.Depot.Site) && slices.Contains(policy.ExcludedSites, replica.Depot.Site)
		}) {
			remainingCount = max(remainingCount, 1)
		}
	default:
		missingPins = slices.DeleteFunc(exnode.SubtractSites(namedSites, health.Sites), func(site exnode.Site) bool {
			return !slices.Contains(policy.PinnedSites, site)
		})
		copyCount = max(copyCount, len(missingPins))
		remainingCount = copyCount
	}
	c.progress.RemainingBytes += extent.Length * int64(remainingCount)
	if remainingCount > 0 && !c.tracker.isExpedited {
		c.unfinished = append(c.unfinished, extent.ExtentID)
	}
	if remainingCount > 0 && copyCount > 0 && c.copyRequest == nil {
		excludedSites := slices.Concat(health.Sites, policy.ExcludedSites)
		c.copyRequest = &placement.Request{Count: copyCount, Length: extent.Length, PinnedSites: missingPins, ExcludedSites: excludedSites}
	}
	return nil
}
