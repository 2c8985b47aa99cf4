package replicate

import (
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Limits of one request to a depot. A longer extent travels alone.
const (
	MaxBatchBytes   = 4 << 20
	MaxBatchExtents = 1024
)

type method int

const (
	methodStore         method = iota // the client sends the bytes
	methodCopy                        // the source depot sends them
	methodWaitForSource               // no source is reachable
)

// route is what extents must have in common to share a request.
type route struct {
	method  method
	source  exnode.Depot // for methodCopy
	sites   string       // those that already hold a replica, sorted and joined
	isRetry bool         // keeps the extent ahead of those that have never been sent
}

// chooseRoute spares the writer's uplink. A single missing replica is copied from another site;
// several are sent again down one chain, which takes one step instead of one for each.
func (s *Scheduler) chooseRoute(extent *Extent) route {
	var usable, preferred []exnode.Depot
	for _, source := range extent.Sources {
		condition := s.health.GetCondition(source.Depot)
		if condition > link.Avoided {
			continue
		}
		usable = append(usable, source.Depot)
		if source.Depot.Site != s.config.WriterSite && condition == link.Healthy {
			preferred = append(preferred, source.Depot)
		}
	}
	siteNames := pbconv.ConvertStrings[string](extent.Sites)
	slices.Sort(siteNames)
	chosen := route{method: methodCopy, sites: strings.Join(siteNames, "\x00"), isRetry: extent.failureCount > 0}
	switch missingCount := s.config.Policy.MinReplicas - len(extent.Sites); {
	case extent.Data != nil && (missingCount > 1 || len(preferred) == 0 || extent.failureCount > 1):
		chosen.method = methodStore
	case len(preferred) > 0:
		chosen.source = s.flow.DrawByGoodput(preferred)
	case len(usable) > 0:
		chosen.source = s.flow.DrawByGoodput(usable)
	default:
		chosen.method = methodWaitForSource
	}
	return chosen
}

func (s *Scheduler) isSourceUsable(r route) bool {
	return r.method == methodStore || r.method == methodCopy && s.health.GetCondition(r.source) <= link.Avoided
}

// group is the queued extents of one route, oldest first.
type group struct {
	route      route
	extents    []*Extent
	blockedErr error // set if no transfer could be started; the next tick tries again
}

// measureBatch returns the size of the longest prefix of at most maxCount extents and maxBytes, but of at least one extent.
func (g *group) measureBatch(maxCount int, maxBytes int64) (extentCount int, byteCount int64) {
	for _, extent := range g.extents[:min(maxCount, len(g.extents))] {
		if extentCount > 0 && (byteCount+extent.Length > maxBytes || extent.job.err != nil) {
			break
		}
		extentCount, byteCount = extentCount+1, byteCount+extent.Length
	}
	return extentCount, byteCount
}

// removeFirst removes and returns the first count extents.
func (g *group) removeFirst(count int) []*Extent {
	batch := slices.Clone(g.extents[:count])
	clear(g.extents[:count])
	g.extents = g.extents[count:]
	return batch
}

// resetBlockedTime is called when the group moves again. Its extents that have not failed were only
// waiting behind the first.
func (g *group) resetBlockedTime() {
	for _, extent := range g.extents {
		if extent.blockedTime == 0 || extent.failureCount > 0 {
			return
		}
		extent.blockedTime = 0
	}
}

// queue holds the extents that wait for a transfer. The zero value is empty.
type queue struct {
	groups  []*group // in order of dispatch: new extents come last
	byRoute map[route]*group
}

func (q *queue) push(r route, extent *Extent) {
	target := q.byRoute[r]
	if target == nil {
		if q.byRoute == nil {
			q.byRoute = map[route]*group{}
		}
		index := len(q.groups)
		if q.byRoute[route{}] != nil {
			index--
		}
		target = &group{route: r}
		q.byRoute[r], q.groups = target, slices.Insert(q.groups, index, target)
	}
	target.extents = append(target.extents, extent)
}

// findReadyGroup returns the first group that is not blocked and starts with an extent of a live job.
func (q *queue) findReadyGroup() *group {
	q.removeGroups(func(g *group) bool {
		for len(g.extents) > 0 && g.extents[0].job.err != nil {
			g.extents = g.extents[1:]
		}
		return len(g.extents) == 0
	})
	if index := slices.IndexFunc(q.groups, func(g *group) bool { return g.blockedErr == nil }); index >= 0 {
		return q.groups[index]
	}
	return nil
}

func (q *queue) removeBlockedGroups() []*group {
	return q.removeGroups(func(g *group) bool { return g.blockedErr != nil })
}

func (q *queue) removeGroups(shouldRemove func(*group) bool) (removed []*group) {
	q.groups = slices.DeleteFunc(q.groups, func(g *group) bool {
		if !shouldRemove(g) {
			return false
		}
		delete(q.byRoute, g.route)
		removed = append(removed, g)
		return true
	})
	return removed
}
