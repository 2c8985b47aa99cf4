package replicate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

func TestTinyExtentsAreBatchedAndSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 2)
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(3*MaxBatchExtents, 64))
		require.EqualValues(t, 3, depots.storeCount.Load())
		require.EqualValues(t, 3*MaxBatchExtents*64, depots.sentBytes.Load())
		require.Zero(t, depots.repeatedBytes.Load())
	})
}

func TestPausedSiteCostsOneStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(4, 40)
		for index := range 40 {
			depots.setFault(paused, index)
		}
		scheduler := depots.startScheduler(t)
		require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, 64)), 2*link.BaseStallTimeout)
		time.Sleep(time.Hour)
		require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, 64)), link.BaseStallTimeout)
	})
}

func TestSlowDepotIsReplaced(t *testing.T) {
	for slowIndex := range 4 {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(4, 1)
			depots.setFault(fault{slowness: time.Hour}, slowIndex)
			scheduler := depots.startScheduler(t)
			var elapsed time.Duration
			for range 10 {
				elapsed += depots.mustRunJob(t, scheduler, newRandomJob(1, 1000))
			}
			require.Less(t, elapsed, 5*time.Second)
		})
	}
}

func TestSlownessAloneNeverFailsAJob(t *testing.T) {
	for _, slow := range []fault{{silence: 5 * time.Second}, {slowness: 3 * testTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(3, 1)
			depots.setFault(slow, 0, 1, 2)
			depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(5, 1000))
			if slow.slowness > 0 {
				require.LessOrEqual(t, depots.repeatedBytes.Load(), int64(5*1000), "a slow transfer is replaced at most once")
			}
		})
	}
}

func TestTimeInTheQueueDoesNotCountTowardsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, slow := newFakeDepots(3, 1), fault{slowness: testTimeout}
		setFaultAt := func(delay time.Duration, value fault) { time.AfterFunc(delay, func() { depots.setFault(value, 0) }) }
		depots.setFault(fault{isDown: true}, 0)
		setFaultAt(time.Second, slow)
		// The first transfers end during this outage, when the other extents have waited for longer than the timeout.
		setFaultAt(testTimeout, fault{isDown: true})
		setFaultAt(testTimeout+20*time.Second, fault{})
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob((testStreamCount+2)*MaxBatchExtents, 64))
	})
}

func TestTooFewSitesIsRefusedAfterTheTimeout(t *testing.T) {
	for _, broken := range []fault{{isDown: true}, paused, {itemErr: depotclient.ErrNoSpace}, {itemErr: depotclient.ErrIO}} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(3, 1)
			depots.setFault(broken, 2)
			elapsed, err := runJob(t, depots.startScheduler(t), newRandomJob(5, 64))
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
			require.Regexp(t, "[12] of 3 sites", err) // the broken depot is the second or the third hop
			require.InDelta(t, testTimeout.Seconds()+2, elapsed.Seconds(), 2)
			time.Sleep(2 * tickInterval)
			require.Zero(t, depots.countAllocations(), "the partial replicas are freed")
		})
	}
}

func TestJobContinuesWhenASiteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		depots.setFault(fault{isDown: true}, 1)
		// The outage outlasts the lease of the two replicas that are stored first.
		time.AfterFunc(2*testLease, func() { depots.setFault(fault{}, 1) })
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(5, 64))
		require.Equal(t, 15, depots.countAllocations())
	})
}

func TestLeasesAreRefreshedUntilRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, job := newFakeDepots(3, 1), newRandomJob(1, 64)
		scheduler := depots.startScheduler(t)
		depots.mustRunJob(t, scheduler, job)
		time.Sleep(5 * testLease)
		depots.requireReplicated(t, job)

		scheduler.Release(job)
		time.Sleep(testLease + time.Second)
		scheduler.Close()
		replica := job.Extents[0].Replicas[0]
		require.False(t, depots.hasAllocation(replica.Depot.Depot, replica.Key.ReadKey(), job.Extents[0].Digest))
		require.Equal(t, 3, depots.countAllocations(), "a released replica may be listed, so it is never freed")
	})
}

func TestUnreadableDataFailsOnlyItsOwnJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, errRead := newFakeDepots(3, 1), errors.New("read failed")
		scheduler := depots.startScheduler(t)
		jobs := make([]*Job, 100)
		for index := range jobs {
			jobs[index] = newRandomJob(1, 64)
			if index%2 == 0 {
				jobs[index].Extents[0].Data = readerAtFunc(func([]byte, int64) (int, error) { return 0, errRead })
			}
			scheduler.Submit(jobs[index])
		}
		for index, job := range jobs {
			if err := scheduler.Wait(t.Context(), job); index%2 == 0 {
				require.ErrorIs(t, err, errRead)
			} else {
				require.NoError(t, err)
				depots.requireReplicated(t, job)
			}
		}
		scheduler.Close()
		require.Equal(t, 3*len(jobs)/2, depots.countAllocations())
	})
}

func TestDataThatChangesBetweenAttemptsIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, job := newFakeDepots(3, 1), newRandomJob(1, 64)
		depots.setFault(fault{isDown: true}, 1, 2)
		time.AfterFunc(time.Second, func() { depots.setFault(fault{}, 1, 2) })
		var readCount atomic.Int64
		job.Extents[0].Data = readerAtFunc(func(buffer []byte, _ int64) (int, error) {
			buffer[0] = byte(readCount.Add(1))
			return len(buffer), nil
		})
		_, err := runJob(t, depots.startScheduler(t), job)
		require.ErrorIs(t, err, ErrDataChanged)
	})
}

func TestCancelledJobLeavesNoAllocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, job := newFakeDepots(3, 1), newRandomJob(3, 64)
		scheduler := depots.startScheduler(t)
		ctx, cancel := context.WithTimeout(t.Context(), transferTime/2)
		defer cancel()
		scheduler.Submit(job)
		require.ErrorIs(t, scheduler.Wait(ctx, job), context.DeadlineExceeded)
		time.Sleep(time.Second)
		require.Zero(t, depots.countAllocations())
	})
}

func TestCopyTriesEverySource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, digest := newFakeDepots(6, 1), exnode.ComputeDigest([]byte("data"))
		scheduler := depots.startScheduler(t)
		key := exnode.NewManageKey()
		depots.writeAllocation(depots.candidates[0].Depot, key.WriteKey(), digest)
		depots.setFault(paused, 1)
		newCopyJob := func(sourceIndexes ...int) *Job {
			extent := &Extent{Offset: 8, Length: 4, Digest: digest}
			for _, index := range sourceIndexes {
				extent.Sources = append(extent.Sources, exnode.Replica{Depot: depots.candidates[index].Depot, ReadKey: key.ReadKey()})
			}
			return &Job{Path: "/copy", Extents: []*Extent{extent}}
		}
		depots.mustRunJob(t, scheduler, newCopyJob(0, 1, 2))
		require.Zero(t, depots.sentBytes.Load())

		job := &Job{Path: "/copy", Extents: slices.Concat(newCopyJob(2, 3).Extents, newCopyJob(0).Extents, newCopyJob(1, 2).Extents)}
		for index, extent := range job.Extents {
			extent.Offset = int64(index) * extent.Length
		}
		_, err := runJob(t, scheduler, job)
		require.Equal(t, &NoSourceError{Extents: []exnode.MissingExtent{{Path: "/copy", Length: 4}, {Path: "/copy", Offset: 8, Length: 4}}}, err)
	})
}

func TestCopyReportsOnlyUnreachableExtentsAtAnyTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 10 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			depots, digest := newFakeDepots(6, 1), exnode.ComputeDigest([]byte("data"))
			scheduler, job := depots.startScheduler(t), &Job{Path: "/copy"}
			scheduler.update(func() { scheduler.config.Timeout = timeout })
			for index, source := range depots.candidates[:2] {
				key := exnode.NewManageKey()
				depots.writeAllocation(source.Depot, key.WriteKey(), digest)
				job.Extents = append(job.Extents, &Extent{Offset: 4 * int64(index), Length: 4, Digest: digest, Sources: []exnode.Replica{{Depot: source.Depot, ReadKey: key.ReadKey()}}})
			}
			depots.setFault(fault{isDown: true}, 1)
			ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
			defer cancel()
			scheduler.Submit(job)
			require.Equal(t, &NoSourceError{Extents: []exnode.MissingExtent{{Path: "/copy", Offset: 4, Length: 4}}}, scheduler.Wait(ctx, job), "timeout %v", timeout)
		})
	}
}

func TestCopyAvoidsASourceThatCannotConnectOutward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, digest := newFakeDepots(5, 1), exnode.ComputeDigest([]byte("data"))
		scheduler := depots.startScheduler(t)
		depots.setFault(fault{blocksOutbound: true}, 1)
		var elapsed time.Duration
		for range 100 {
			extent := &Extent{Length: 4, Digest: digest}
			for _, source := range depots.candidates[1:3] {
				key := exnode.NewManageKey()
				depots.writeAllocation(source.Depot, key.WriteKey(), digest)
				extent.Sources = append(extent.Sources, exnode.Replica{Depot: source.Depot, ReadKey: key.ReadKey()})
			}
			elapsed += depots.mustRunJob(t, scheduler, &Job{Path: "/copy", Extents: []*Extent{extent}})
			require.Empty(t, scheduler.ListSilentDepots(), "a healthy target is not blamed")
		}
		require.Less(t, elapsed, 100*3*transferTime+10*link.BaseStallTimeout)
	})
}

func TestJobsSucceedUnderRandomFaults(t *testing.T) {
	faults := []fault{{}, {}, {}, {isDown: true}, paused, {slowness: 5 * time.Second}, {itemErr: depotclient.ErrNoSpace}}
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, depots := rand.New(rand.NewPCG(seed, 0)), newFakeDepots(5, 2)
				scheduler := depots.startScheduler(t)
				jobs := make([]*Job, 50)
				for index := range jobs {
					depots.setFault(faults[random.IntN(len(faults))], random.IntN(len(depots.candidates)))
					jobs[index] = newRandomJob(random.IntN(8), 64)
					scheduler.Submit(jobs[index])
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				}
				depots.setFault(fault{}, random.Perm(len(depots.candidates))...)
				for _, job := range jobs {
					require.NoError(t, scheduler.Wait(t.Context(), job))
					depots.requireReplicated(t, job)
				}
			})
		})
	}
}

func TestStreamLimitBoundsConcurrentTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		scheduler, job := depots.startScheduler(t), newRandomJob((testStreamCount+2)*MaxBatchExtents, 64)
		scheduler.Submit(job)
		synctest.Wait()
		require.EqualValues(t, testStreamCount, depots.storeCount.Load())
		require.NoError(t, scheduler.Wait(t.Context(), job))
		depots.requireReplicated(t, job)
	})
}

func TestDepotIsNotAvoidedOnTheClientsOwnWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		scheduler, silent, unconfirmed := depots.startScheduler(t), depots.candidates[0], depots.candidates[1]
		scheduler.health.RecordFailure(silent.Depot, link.FailureStalled)
		silentNumbers := scheduler.ListSilentDepots()
		scheduler.RecordUnconfirmed(silent.Depot, silentNumbers)
		scheduler.RecordUnconfirmed(unconfirmed.Depot, silentNumbers)
		time.Sleep(time.Second)
		scheduler.ListSilentDepots() // starts the probes, which both answer
		synctest.Wait()
		require.Equal(t, link.Healthy, scheduler.health.GetCondition(silent.Depot))
		require.Equal(t, link.Avoided, scheduler.health.GetCondition(unconfirmed.Depot))
	})
}

func TestClientSendsToAnIrreplaceableDepotThatReachesNoSource(t *testing.T) {
	for _, extentSize := range []int64{2 * maxDirectBytes, 2 * MaxBatchBytes} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(3, 1)
			depots.setFault(fault{blocksOutbound: true}, 1, 2)
			require.Less(t, depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, extentSize)), testTimeout/3)
		})
	}
}

func TestWriteOnADeadConnectionIsRepeatedAtAnIrreplaceableDepot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		depots.setFault(fault{dropsWrites: true}, 0)
		time.AfterFunc(time.Second, func() { depots.setFault(fault{}, 0) })
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, 2*MaxBatchBytes))
	})
}

func TestEveryExtentGetsALongLease(t *testing.T) {
	for range 40 { // the order of a site's depots depends on their random IDs
		synctest.Test(t, func(t *testing.T) {
			depots, job := newFakeDepots(4, 2), newRandomJob(1, 2*maxDirectBytes)
			for index := 0; index < len(depots.candidates); index += 2 {
				depots.candidates[index].MaxLease = 2 * testLease
			}
			depots.mustRunJob(t, depots.startScheduler(t), job)
			require.True(t, slices.ContainsFunc(job.Extents[0].Replicas, func(replica Replica) bool { return replica.Depot.MaxLease > testLease }))
		})
	}
}

func TestCancellationDuringDispatchStartsNoFurtherHop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		scheduler, callCount := depots.startScheduler(t), 0
		scheduler.mutex.Lock()
		scheduler.config.GetRemainingBytes = func() int64 {
			scheduler.cancel()
			callCount++
			require.Less(t, callCount, 100, "dispatch does not end")
			return 0
		}
		scheduler.mutex.Unlock()
		// A copy uses no stream, so the stream limit does not bound its hops.
		extent := &Extent{Length: 4, Digest: exnode.Digest{1}, Sources: []exnode.Replica{{Depot: depots.candidates[0].Depot}}}
		_, err := runJob(t, scheduler, &Job{Path: "/copy", Extents: []*Extent{extent}})
		require.ErrorIs(t, err, context.Canceled)
	})
}
