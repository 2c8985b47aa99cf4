package audit

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
)

// Heartbeats and renewals are small, and may reach other managers only. So they do not show that the leader can
// audit a depot, or that its blocks can leave its site. After an unanswered query, the leader loads a block
// until one arrives. If none does, while those of other sites do, it keeps the depot offline and replaces its replicas.
const (
	readCheckTimeout = 10 * time.Second
	// Loads must fail for this part of the repair window, and at least minUnreadableTime.
	unreadableTimeDivisor = 16
	minUnreadableTime     = 20 * time.Second
	// A depot that sends other sites this many bytes per second is busy, not unreadable. Stalled sockets absorb less.
	minBusyRate = 128 << 10
	// Loads must succeed at witnessSiteCount other sites, since one may be the leader's own. At most maxWitnessAttempts are tried.
	witnessSiteCount   = 2
	maxWitnessAttempts = 4
)

// checkReadable returns errNoAnswer, so that it is repeated, for as long as a running depot sends no block.
func (a *Auditor) checkReadable(ctx context.Context, depot catalog.Depot) error {
	tasks, depotDirectory, startedAt := a.getTasks(depot.Number), a.config.Resolver.Directory, time.Now()
	sentBytes := depotDirectory.Get(depot.ID).OutboundBytes
	isDown := depotDirectory.Get(depot.ID).IsOffline() && !depotDirectory.IsHeard(depot.ID)
	if isDown || !a.config.Catalog.IsLeader() || a.canLoadBlock(ctx, depot) {
		tasks.unreadableSince = time.Time{}
		depotDirectory.SetBlocker(depot.ID, directory.BlockerUnreadable, false)
		return nil
	}
	view := a.config.Catalog.OpenLocalView()
	depots, timeout := view.Depots().List(), max(minUnreadableTime, view.Settings().RepairWindow/unreadableTimeDivisor)
	view.Close()
	tasks.unreadableSince = cmp.Or(tasks.unreadableSince, startedAt)
	entry := depotDirectory.Get(depot.ID)
	// Load explains a slow failure, but not a refused connection.
	if duration := time.Since(startedAt); duration >= initialTimeout && float64(entry.OutboundBytes-sentBytes) >= minBusyRate*duration.Seconds() {
		tasks.unreadableSince = time.Now()
	}
	if time.Since(tasks.unreadableSince) >= timeout && entry.Online && a.canLoadFromOtherSites(ctx, depots, depot.Site) {
		depotDirectory.SetBlocker(depot.ID, directory.BlockerUnreadable, true)
	}
	return errNoAnswer
}

func (a *Auditor) canLoadFromOtherSites(ctx context.Context, depots []catalog.Depot, site exnode.Site) bool {
	isTried, successCount := map[exnode.Site]bool{}, 0
	for _, index := range rand.Perm(len(depots)) {
		depot := depots[index]
		if depot.Site == site || isTried[depot.Site] || !a.config.Resolver.Directory.Get(depot.ID).Online {
			continue
		}
		if isTried[depot.Site] = true; a.canLoadBlock(ctx, depot) {
			successCount++
		}
		if successCount == witnessSiteCount || len(isTried) == maxWitnessAttempts {
			break
		}
	}
	return successCount == witnessSiteCount
}

// canLoadBlock reports whether depot answers a load of its longest replica among the first. Any outcome of the item is an answer.
func (a *Auditor) canLoadBlock(ctx context.Context, depot catalog.Depot) bool {
	view := a.config.Catalog.OpenLocalView()
	batch, _ := readBatch(view, depot.Number, allReplicas, readBatchLimits, &catalog.IndexRow{}) // after an error, a test block is used
	view.Close()
	var sample catalog.Extent
	var err error
	if len(batch.extents) > 0 {
		sample = slices.MaxFunc(batch.extents, func(first, second catalog.Extent) int { return cmp.Compare(first.Length, second.Length) })
	} else if sample, err = a.storeTestBlock(ctx, depot.Depot); err != nil {
		return false
	}
	loadFirstBlock := a.newLoadQuery(func(int) (int, int) { return 0, 1 })
	return loadFirstBlock(ctx, depot.Depot, []*check{{extent: &sample, stored: sample.Replicas[0]}}, readCheckTimeout) == nil
}

// storeTestBlock gives a depot whose replicas have all been replaced something to send. The allocation soon expires.
func (a *Auditor) storeTestBlock(ctx context.Context, depot exnode.Depot) (catalog.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, readCheckTimeout)
	defer cancel()
	key, block := exnode.NewManageKey(), make([]byte, exnode.BlockSize)
	cryptorand.Read(block) // so that compression cannot shorten the response
	item := depotclient.StoreItem{Key: key.WriteKey(), Length: exnode.BlockSize, Body: bytes.NewReader(block)}
	results, err := a.config.Depots.Store(ctx, depotclient.StoreRequest{Target: depot, Items: []depotclient.StoreItem{item}, Lease: readCheckTimeout})
	if err != nil {
		return catalog.Extent{}, err
	}
	return catalog.Extent{Length: exnode.BlockSize, Digest: results[0].Digest, Replicas: []catalog.Replica{{Key: key}}}, nil
}
