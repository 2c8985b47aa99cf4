package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestSourceIsChosenByPenaltyThenAvailabilityThenLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		options := make([]sourceOption, 1+random.IntN(4))
		for index := range options {
			options[index] = sourceOption{index, time.Duration(random.IntN(3)), random.IntN(2) == 0, random.IntN(3)}
		}
		eligible := slices.DeleteFunc(slices.Clone(options), func(option sourceOption) bool {
			return !option.isAvailable || slices.ContainsFunc(options, func(other sourceOption) bool { return other.penalty < option.penalty })
		})

		index, found := chooseSource(options)

		require.Equal(t, len(eligible) > 0, found, "%+v", options)
		for _, other := range eligible {
			require.Contains(t, eligible, options[index])
			require.LessOrEqual(t, options[index].load, other.load, "%+v", options)
		}
	}
}

func TestEachCutOffSourceIsTriedAtMostOnceUnderAnyLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	failures := []copyOutcome{{sourceErr: depotclient.ErrUnreachable}, {targetErr: depotclient.ErrUnreachable}}
	for range 1000 {
		options, penalties := make([]sourceOption, 2+random.IntN(3)), penaltyTable{}
		workingIndex := random.IntN(len(options))
		var tried []int
		for now := time.Now(); !slices.Contains(tried, workingIndex); now = now.Add(pollInterval) {
			for index := range options {
				options[index] = sourceOption{index, penalties.getPenalty(exnode.DepotID{byte(index)}, now), random.IntN(4) == 0, random.IntN(3)}
			}
			if index, found := chooseSource(options); found {
				require.NotContains(t, tried, index)
				tried = append(tried, index)
				penalties.recordTransfer(exnode.DepotID{byte(index)}, failures[random.IntN(2)], true, now)
			}
		}
	}
}

func TestPenaltyEndsOnlyWithADeliveredCopyOrWithTime(t *testing.T) {
	source, penalties, now := exnode.DepotID{1}, penaltyTable{}, time.Now()
	penalties.recordTransfer(source, copyOutcome{targetErr: depotclient.ErrUnreachable}, false, now)
	penalties.recordTransfer(source, copyOutcome{targetErr: depotclient.ErrNoSpace}, true, now)
	require.Zero(t, penalties.getPenalty(source, now), "an offline or full target is not the source's fault")

	penalties.recordTransfer(source, copyOutcome{targetErr: depotclient.ErrUnreachable}, true, now)
	penalties.recordTransfer(source, copyOutcome{sourceErr: depotclient.ErrAbsent}, true, now)
	require.Equal(t, penaltyDuration, penalties.getPenalty(source, now))
	require.Zero(t, penalties.getPenalty(source, now.Add(penaltyDuration)))

	penalties.recordTransfer(source, copyOutcome{copied: make([]copyItem, 1)}, true, now)
	require.Zero(t, penalties.getPenalty(source, now))
}

func TestRepairWaitsForAFullLinkInsteadOfRetryingACutOffSource(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[2].BlockOutbound()
	d := newDispatcher(f.reconciler)
	workingLink := d.pacer.getLinkState(getOutboundLink(f.Depots[3].Site))
	workingLink.streamCount += 2 * maxStreams

	for range 3 {
		f.runRoundToCompletion(d)
		require.Equal(t, 4, f.readMetric("failed_copies_total"))
	}
	workingLink.streamCount -= 2 * maxStreams

	f.runRoundsUntilRepaired(d)
	f.requireGoodCopies("/file", 3)
}

func TestRepairWaitsForAFullLinkInsteadOfRetryingAnUnreachableTarget(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[4].Stop() // the directory still lists it as online
	d := newDispatcher(f.reconciler)
	workingLink := d.pacer.getLinkState(getInboundLink(f.Depots[5].Site))
	workingLink.streamCount += 2 * maxStreams

	for range 3 {
		f.runRoundToCompletion(d)
		require.Equal(t, 4, f.readMetric("failed_copies_total"))
	}
	workingLink.streamCount -= 2 * maxStreams

	f.runRoundsUntilRepaired(d)
	f.requireGoodCopies("/file", 3)
}

func TestUnreachableTargetGetsOneCopyAtATime(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)
	f.Depots[4].Stop() // the directory still lists it as online
	d := newDispatcher(f.reconciler)

	for _, expectedCount := range []int{4, 5, 6} {
		f.runRoundToCompletion(d)
		require.Equal(t, expectedCount, f.readMetric("failed_copies_total"))
	}
	f.Depots[4].Restart()

	f.runRoundsUntilRepaired(d)
}
