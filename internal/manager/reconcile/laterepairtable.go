package reconcile

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// LateRepairTable passes the leader's findings about a late repair to the manager's services.
// It is safe for concurrent use, and the zero value is ready to use.
type LateRepairTable struct {
	mutex          sync.Mutex
	expiresAt      time.Time
	transferCounts map[linkDirection]float64
	missed         plan.Delay
	// reportedAt has the depots at which users have lately transferred across each limited link.
	reportedAt map[linkDirection]map[exnode.DepotID]time.Time
}

func (t *LateRepairTable) publish(transferCounts map[linkDirection]float64, missed plan.Delay, validity time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.reportedAt
	t.expiresAt, t.transferCounts, t.missed = time.Now().Add(validity), transferCounts, missed
	t.reportedAt = map[linkDirection]map[exnode.DepotID]time.Time{}
	for link := range transferCounts {
		t.reportedAt[link] = map[exnode.DepotID]time.Time{}
		maps.Copy(t.reportedAt[link], previous[link])
		maps.DeleteFunc(t.reportedAt[link], func(_ exnode.DepotID, reportedAt time.Time) bool { return time.Since(reportedAt) > validity })
	}
}

// ExchangeLinkLimits takes the links that a depot's heartbeat reports as used, and returns its limits.
// Each link's transfers are divided among the depots that use it, so that their sum does not depend on the number of hosts.
func (t *LateRepairTable) ExchangeLinkLimits(depot exnode.DepotID, used []*pb.SiteLink, validity time.Duration) (limits []*pb.LinkLimit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().After(t.expiresAt) {
		return nil
	}
	for _, link := range used {
		if users := t.reportedAt[linkDirection{exnode.Site(link.GetSite()), link.GetInbound()}]; users != nil {
			users[depot] = time.Now()
		}
	}
	for link, transferCount := range t.transferCounts {
		limits = append(limits, &pb.LinkLimit{
			Link:          &pb.SiteLink{Site: string(link.site), Inbound: link.isInbound},
			TransferCount: transferCount / float64(max(1, len(t.reportedAt[link]))), ValidityNanos: int64(validity),
		})
	}
	return limits
}

// GetProjectedMiss implements [pbconnect.RepairServiceHandler].
func (t *LateRepairTable) GetProjectedMiss(context.Context, *pb.GetProjectedMissRequest) (*pb.GetProjectedMissResponse, error) {
	missed := t.getProjectedMiss()
	return &pb.GetProjectedMissResponse{Extents: missed.ExtentCount, Bytes: missed.ByteCount}, nil
}

func (t *LateRepairTable) getProjectedMiss() plan.Delay {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().After(t.expiresAt) {
		return plan.Delay{}
	}
	return t.missed
}
