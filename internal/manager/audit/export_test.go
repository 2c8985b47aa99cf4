package audit

import (
	"context"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

// CheckSuspects serves readers' reports without the audit cycle, which would find the same damage.
func (a *Auditor) CheckSuspects(ctx context.Context) { a.checkSuspects(ctx) }

// HasAudited reports whether the current shard of every depot that the scheduler has seen is audited.
func (a *Auditor) HasAudited() bool {
	depotCount := 0
	for _, value := range a.tasks.Range {
		if tasks := value.(*depotTasks); tasks.firstPeriod.Load() == 0 || tasks.cycle.isRequested.Load() || tasks.cycle.isRunning.Load() {
			return false
		}
		depotCount++
	}
	return depotCount > 0
}

// CountAuditedDepots returns the number of depots that are past period zero.
func (a *Auditor) CountAuditedDepots() (depotCount int) {
	for _, value := range a.tasks.Range {
		if value.(*depotTasks).firstPeriod.Load() > 0 {
			depotCount++
		}
	}
	return depotCount
}

// RunRequestedReadCheck runs the read check of depot, if one is requested, as if loads had been failing for failureDuration.
func (a *Auditor) RunRequestedReadCheck(ctx context.Context, depot catalog.Depot, failureDuration time.Duration) {
	if tasks := a.getTasks(depot.Number); tasks.readCheck.isRequested.Load() {
		tasks.unreadableSince = time.Now().Add(-failureDuration)
		_ = a.checkReadable(ctx, depot)
	}
}
