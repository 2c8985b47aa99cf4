package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// lowLeaseDivisor defines a low lease as under L/3, by when every manager has had its turn to renew it.
const lowLeaseDivisor = 3

const maxTaskCount = 100

// depotState is both a label and a CSS class.
type depotState string

const (
	depotOnline   depotState = "online"
	depotDraining depotState = "draining"
	depotLowLease depotState = "low-lease"
	depotDamaged  depotState = "damaged"
	depotUnusable depotState = "unusable"
	depotOffline  depotState = "offline"
)

type depotSummary struct {
	client.DepotStatus
	State depotState
}

func classifyDepot(depot client.DepotStatus) depotState {
	switch {
	case depot.GetState() == client.DepotUnusable:
		return depotUnusable
	case !depot.Online:
		return depotOffline
	case depot.MinLeaseRemaining > 0 && depot.MinLeaseRemaining < depot.MaxLease/lowLeaseDivisor:
		return depotLowLease
	case depot.DamagedAllocations > 0:
		return depotDamaged
	case depot.Draining:
		return depotDraining
	default:
		return depotOnline
	}
}

// siteSummary lists a site's depots. Only the online ones count toward its free space and lease.
type siteSummary struct {
	Name                                exnode.Site
	Depots                              []depotSummary
	OnlineCount                         int
	CapacityBytes, UsedBytes, FreeBytes int64
	InboundRate, OutboundRate           int64
	MinLeaseRemaining                   time.Duration // zero if no lease is known
	HasLowLease                         bool
}

func (s *siteSummary) addDepot(depot client.DepotStatus) {
	state := classifyDepot(depot)
	s.Depots = append(s.Depots, depotSummary{depot, state})
	s.CapacityBytes += depot.CapacityBytes
	s.UsedBytes += depot.UsedBytes
	if !depot.Online {
		return
	}
	s.OnlineCount++
	s.InboundRate += depot.InboundRate
	s.OutboundRate += depot.OutboundRate
	if state != depotUnusable {
		s.FreeBytes += depot.FreeBytes
	}
	s.HasLowLease = s.HasLowLease || state == depotLowLease
	s.MinLeaseRemaining = selectShorterLease(s.MinLeaseRemaining, depot.MinLeaseRemaining)
}

// selectShorterLease ignores a lease of zero, which means unknown.
func selectShorterLease(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func groupBySite(depots []client.DepotStatus) map[exnode.Site]*siteSummary {
	sites := map[exnode.Site]*siteSummary{}
	for _, depot := range depots {
		if sites[depot.Site] == nil {
			sites[depot.Site] = &siteSummary{Name: depot.Site}
		}
		sites[depot.Site].addDepot(depot)
	}
	return sites
}

// compareSites sorts by name, with sites that are down first, so that they are visible without scrolling.
func compareSites(a, b *siteSummary) int {
	return cmp.Or(cmp.Compare(min(a.OnlineCount, 1), min(b.OnlineCount, 1)), cmp.Compare(a.Name, b.Name))
}

// repairTracker supplies the total for the progress bar, because managers report only the remaining backlog.
type repairTracker struct {
	mutex     sync.Mutex
	peakBytes int64
}

// recordBacklog returns the largest backlog recorded since it was last zero.
func (r *repairTracker) recordBacklog(backlogBytes int64) (peakBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if backlogBytes == 0 || backlogBytes > r.peakBytes {
		r.peakBytes = backlogBytes
	}
	return r.peakBytes
}

type overviewModel struct {
	client.ClusterStatus
	PeakBacklogBytes, RepairedBytes int64
	HasLowLease                     bool
	Sites                           []*siteSummary
	SitesError                      error
	Group                           client.ManagerGroup
	Uploads                         uploadList
	Rates                           ratesModel
	Tasks                           []client.Task // the oldest open ones
	TasksError                      error
}

// loadOverview succeeds if any manager answers. Without a leader it shows only the managers, at once, because nothing else is known to be current.
func (h *pageHandler) loadOverview(request *http.Request) (page, error) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	var model overviewModel
	var requests errgroup.Group
	requests.Go(func() error {
		depots, err := h.cluster.ListDepots(ctx)
		model.Sites, model.SitesError = slices.SortedFunc(maps.Values(groupBySite(depots)), compareSites), err
		return nil
	})
	requests.Go(func() (err error) {
		model.ClusterStatus, err = h.cluster.GetStatus(ctx)
		return err
	})
	requests.Go(func() error {
		uploads, err := h.cluster.ListUploads(ctx, "/") // the managers omit what the viewer may not list
		model.Uploads = h.uploads.recordUploads(uploads)
		model.Uploads.Error = err
		return nil
	})
	requests.Go(func() error {
		model.Rates = h.loadRates(request, "")
		return nil
	})
	requests.Go(func() error {
		tasks, err := h.cluster.ListTasks(ctx, client.ListTasksOptions{}) // the managers omit the paths that the viewer may not read
		model.Tasks, model.TasksError = tasks[:min(len(tasks), maxTaskCount)], err
		return nil
	})
	group, groupErr := h.cluster.GetManagerGroup(ctx)
	if groupErr != nil || !group.HasLeader {
		return page{templateName: "managers.html", model: group}, groupErr
	}
	if err := requests.Wait(); err != nil && !model.Stale {
		return page{}, err
	}
	model.Group = group
	if !model.DamageIsPartial {
		model.PeakBacklogBytes = h.repair.recordBacklog(model.RepairBacklogBytes)
		model.RepairedBytes = model.PeakBacklogBytes - model.RepairBacklogBytes
	}
	model.HasLowLease = slices.ContainsFunc(model.Sites, func(site *siteSummary) bool { return site.HasLowLease })
	return page{templateName: "overview.html", model: model}, nil
}

type siteModel struct {
	*siteSummary
	Rates ratesModel
}

func (h *pageHandler) loadSite(request *http.Request) (page, error) {
	depots, err := h.cluster.ListDepots(request.Context())
	if err != nil {
		return page{}, err
	}
	name := exnode.Site(request.FormValue("name"))
	site, found := groupBySite(depots)[name]
	if !found {
		return page{}, fmt.Errorf("site %q: %w", name, client.ErrNotFound)
	}
	return page{templateName: "site.html", model: siteModel{site, h.loadRates(request, name)}}, nil
}
