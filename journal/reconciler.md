# Finding and committing the reconciler's work

**Problem.** Work must be found without scanning 50 million replicas, survive a change of leader, and vanish when a site returns.

There is no stored job queue. Scanners read the unsettled set and the index ranges of unavailable depots into a bounded queue, and
each extent is planned again just before it starts. A stored queue would need its own cancellation, and stale jobs are how other
systems have deleted good copies.

## One file of 450,000 extents

Single runs on 8 sites, on a shared machine at load averages of 20 to 100. The put took 9 to 16 s.

| Version | Augment | Trim | `status` with a site down | Site repaired |
|---|---|---|---|---|
| First | 111 s | failed: no progress for 60 s | 11.6 s | 112 s, for 3,459 extents |
| Content record read and written once per run of extents; one iterator per scan; idle rest cut from 30 to 4 scan times | 13.6 s | 99 s | 2.3 s | 35 s, for 450,000 |
| Scan again as soon as the queue is empty | 13.2 s | 10.2 s | 1.5 s | 19 s, for 450,000 |

- **Wrong guess: resting for a multiple of the scan time is a harmless CPU limit.** It multiplied every slow scan into a stall, during
  which nothing was repaired. The rest now ends when the dispatcher has taken the work or a depot's condition changes.
- Each replica change rewrote the file's content record, leaving 450,000 versions of one key, and each scanned extent read it again.
- Tests with a few extents showed neither fault.

## 200,000 small files

Files of 100 to 1,099 bytes, on a default local cluster with 16 cores; three alternating runs. The put took 6.4 to 9.8 s.

| Version | Augment | Trim | Leader's CPU time for both |
|---|---|---|---|
| Before | 20.0, 14.2, 15.7 s | 19.0, 15.3, 16.1 s | 94, 71, 77 s |
| After | 9.9, 9.8, 9.0 s | 9.9, 9.2, 8.3 s | 56, 54, 50 s |

The profile showed Pebble lookups, not copies. Each file was planned three times in sequence (dry run, space check, apply), each time
with a point lookup and a new iterator, and then read again to enter the unsettled set. Four changes were measured only together:
one iterator serves ascending lookups; extents are sampled only if the change names a site; small files skip the reassessment
queue; and tasks are ordered by size class, because exact sizes made the lookups random. The single apply thread now needs 4.5 s of
an augment, which is the limit of this design.

## Choosing a source

The first fix compared penalties only among sources whose links had room, and a cut-off source always has room. A source that the
leader could not reach had no penalty at all, only a 250 ms backoff after a 5 s stall. The least penalty is now chosen first, and the
copy waits for it. The cost is that a failing target can idle an innocent source for a minute, so an offline target charges nobody.

## Trims behind a slow disk

With one site cut off and another's disk at 10 operations a second, 4 of 231 trims had timed out after 20 s. The code had three ways
to wait that long: the survivors were the oldest replicas however slow their depots, and a depot blocked on its disk was given 20 s
and then more; a batch of up to 1,024 extents waited for its slowest depot; and a removal waited for any running copy of its extent.
A survivor that sent heartbeats but never answered blocked its trim for good. Now a depot that reads nothing for 5 s yields to another
replica, removals that still need it run in batches of their own, and copies and removals are independent.

The fault was emulated on 7 sites for 80 s, with 12 clients that augment and trim. nftables cut off one site, and `strace` delayed each
sync of the leader and its site's depot. At 1 s a sync, the slowest trim took 6.0 s. At 5 s, in three runs of 467 to 812 trims each:

| Version | Slowest trim | Augments that timed out after 20 s |
|---|---|---|
| Before | 19.1, 3.5, 4.2 s | 3, 5, 4 |
| After (the first run before the change to [batches](repair-pacing.md#filling-batches)) | 5.4, 7.2, 5.1 s | 5, 0, 0 |

No trim timed out in either version, so the original cause is likely but not proved. Augments still took up to 20 s, as a copy to
the slow depot waits for its syncs. A second copy elsewhere would hide that, but would also duplicate copies on every slow link; it was not built.

## Smaller decisions

- An absent replica is delisted at once. Kept as a state, it would be reported again by every sweep for as long as its extent was lost.
- A read error marks a replica unknown, not corrupt, and never the last verified one: it may be transient and strike all together.
- `verify` checks a failed extent again if it has changed, because a concurrent trim or `rm` frees replicas that the page still names.
- The audit's shard follows from catalog time, so it needs no stored cursor. A change of leader postpones one shard by a cycle.

## Streams from the link layer

The reconciler's own window took a stream below 12 MiB/s for a full link. With CUBIC at 80 ms and 0.1% loss one carries 6 Mbit/s, so the
window stayed at six. Each site link now has a `link.Limit`, fed with the sources' progress reports.

`go run ./bench/repair -sites 9 -mbit 100 -size 2500MB -repair-window 40s`, old and new at the same time on one 32-core machine with a load
average of 160 to 190. Every run is listed; there are fewer than three of each, and none on an idle machine.

| Loss | Own window | `link.Limit` |
|---|---|---|
| 0 | 49% | 62% |
| 0.1% | 41%; not finished after 2 W, so about 33% | 61%; 66% |

That trial panicked a leader. After an interval without goodput, `link.Limit` could raise by a factor of zero, and the batch size divided by the
result. With that fixed, `-size 2000MB` ran alternately, with depots on tmpfs and a load average of 40 to 145 from work on other cores:

| Cores | Loss | Own window | `link.Limit` |
|---|---|---|---|
| 10 | 0 | 57%, 55%, 56% | 67%, 68%, 71% |
| 10 | 0.1% | 44%, 43%, 43% | 71%, 70%, 60% |
| 6 | 0 | 58% | 54% |
| 6 | 0.1% | 41% | 35% |

So it is slower on six cores, which the emulator shares with all nodes; I did not find out why. The target of 85% is missed, and how much of the rest is the starved emulator was not measured. Headers and acknowledgements take about 8%.

| Option | Result |
|---|---|
| A `link.Flow` for each link, with queue probes | Not built. The leader's probes all cross its own site's link, which repair fills, and show no distance to that site |
| `link.Limit` on goodput alone, with the median round trip to nine depots | Chosen |
| `link.Health` in place of the penalty tables | Not built. It clears a depot that answers the leader, but a penalty records that two depots cannot reach each other |

## A repair that waited for the trash

Fault seed 2019 missed W in 2 of 9 runs. **Wrong guess:** that the free space of a site that could not pull was counted. The leader's log showed a purge of the trash every 4 s, and no
displacement in the whole window. Evictions waited whenever a purge covered the shortage; other work evidently took that space, and users supplied new trash. Now the short sites are
reserved during a purge, and a repair waits for purges only once. A repair's deadline also leaves at least 30 s, since timeouts do not shrink with W.

## Accounting for purged space

Fault seeds 3110 and 3125 missed W in every run. **Wrong guess:** that the repair spent its time in the timed wait for a purge. A trace of each pass showed three other causes,
all of which need many sites. Copies are grouped by the sites that could take them, and the loss of two of 38 sites gave 975 groups.

| Cause | Change |
|---|---|
| A group's need included only the groups whose sites were a subset of its own, and hardly any is. All groups counted the same purged bytes, so a purge met a small part of the 95 MiB that were missing, and was then waited for as if it sufficed | One more need sums all essential copies |
| Comparing all pairs of groups is quadratic in both groups and sites. One pass took 5.7 s to reach its purge, at a load average of over 100 | The comparison is deleted |
| A search that left a need unmet paused all purges for 100 times its duration, including its Raft command: 13 s without a purge in one log | 4 times the search alone |

The timers went too. They let `TestTrashGivesWayOldestFirst` purge a second item if collection took over W/8, and let unrelated garbage delay a purge for as long.
A ledger now follows each purge on each depot: until its own files are delisted, until that depot's free queue has passed that revision, and until a later heartbeat. Once delisted, it counts
only as far as the depot reports unlisted bytes. A scan's shortage is compared with the ledger as of that scan. The planner counts the same bytes, so evictions start in the same pass
as the purge, for the remainder. Finished displacements use the same ledger.

The changes were made together, so their separate gains are unknown. In the first run with them, 3110 had no essential work left 8 s after the loss.
