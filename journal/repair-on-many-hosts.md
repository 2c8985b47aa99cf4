# Repair on sites of many hosts

**Problem.** [Slots and hedges](hedged-repair.md) left two misses of W: 12 slow hosts of 16 (1 of 96 simulations), and a shared link that needs 93% of W (1 of 38).
A limit on a copy's streams cost 3 points of idle links. And the leader knew nothing about sources: on simulated sites of 4 to 12 hosts with links that differ tenfold,
repair reached 45% to 63% of the maximum flow, and 20% to 28% with one site at a fiftieth of its rate.

**Design.** One `meter` type measures each direction of each site and depot (`meter.go`), and each has a window (`window.go`).

- **No probing for slots.** An idle depot takes a repair beyond its site's window. If the link is the limit, that only lengthens a queue, and the order of the same
  bytes does not change when they end. It hurts only if other sites would have finished sooner, so a site may hold its share of the backlog.
- **The leader chooses one source** (`sources.go`). That removed the limit on streams, and an extent is read from one disk.
- **A slow batch takes little of a window** whose best batch is much faster, since a full link slows all alike. This one rule covers slow hosts, slow sources and slow targets.
  If only slow batches are left, nothing shows that, so a full window admits a probe every 27 s.
- **A straggler is hedged** at a depot that is known to be faster, as soon as it would end after the rest of the repair.
- **Tasks are shuffled,** and lost replicas are delisted afterwards, since each removal re-reads all survivors.

## Steps

Simulated time on `simnet`, one run each. *Shared link* is `TestManyDepotsBehindOneLinkGetEachExtentOnce` (it needs 55.7 s of W = 60 s; extents of 1 and 11.5 MiB).
*Drawn* and *slow site* are the tests of `manyhosts_test.go` with 512 MiB, as a part of the maximum flow. Each row includes those above it.

| Change | 12 slow hosts | Shared link | Drawn | Slow site |
|---|---|---|---|---|
| Before | 53 to 145 s | 56 to 63 s | | |
| Idle depots beyond the window; the target chooses among all sources | 37 s | 68 s, 91 s | | |
| One source for each copy | 38 s | 57 s, 57 s | | |
| Hedges before first copies; batches of one source site; a measured window may fall to 1 MiB | | | 61% | 70% |
| Sources chosen by their best batch, and limited to twice the mean queue time | | | 62% | 68% |
| Instead of that limit, slow batches take little of a window | | | 79% | 67% |
| A first window of 4 MiB instead of 8 | 44 s | 56 s, 57 s | 87% | 69% |

## Result

The hard layouts ran with 40 further seeds. Twelve slow hosts took 39 to 47 s of W = 120 s, and the shared link 56 or 57 s of 60 s, with every extent copied once.

These networks were drawn with seeds 11 to 13, on which nothing was tuned. They lose 768 MiB, and ran once each, before the last change to hedges. "Before" is 2cd9c29b.

| `manyhosts_test.go`, % of the maximum flow | Before | Now |
|---|---|---|
| Healthy | 45, 63, 62 | 81, 77, 81 |
| A site and two disks at a fiftieth | 28, 23, 20 | 85, 78, 68 |
| A site and two disks paused for 18 s of 20 | 58, 30, 21 | 73, 79, 72 |

With the kernel's TCP, on three reserved cores of a machine at load averages above 300. The first three rows are single runs of
`go run ./bench/hosts -duration 40s -scale 0.5 -file-size 16MiB`, with emulated hard disks. The release also places the run differently.

| Scenario | baed4339 | Now |
|---|---|---|
| `repair`: % of the bound; bytes that the disks moved, over those lost | 21; 7.8 | 74; 3.3 |
| `-seed 3 repair`: round trips of 20 to 250 ms, unequal depots | | 61; 3.4 |
| `repair-users`: part of W used | | 92% |
| `go run ./bench/repair -sites 9 -mbit 50 -size 900MB -repair-window 40s`, alternately: % of all links | 67, 66 | 65, 64; and 67, 68 in two other runs |

**S6 (85%) is missed.** In the run of 74%, most uplinks were busy for 90% to 99% of the time in the middle. About 8 s of the 58 went to the start and the tail,
where one copy needs 5 s and more, and one site ran out of replicas to send. The run with seed 3 was not traced. A run of several minutes on an idle machine is the next measurement.
In `bench/repair`, seven uplinks carried 5.5 MB/s of 6.0, and the eighth site held few replicas, so [the placement bounds it](repair-pacing.md#the-sources-bound-the-benchmark).

Windows of a third of the remaining time instead of an eighth, twice as long at a depot, and batches of a second's worth were made together for the hard disks.
Their own gains are not known, because the scenario changed between the runs.

## What failed

- **All sources for each copy, with many copies at a time.** At 100 kB/s a copy, every stream looked late, and the target asked the other source for the same blocks.
  This, and not the scheduler, was what the limit on streams had been for.
- **Choosing the source with the shortest queue in time.** A fast source that serves slow targets has a long queue too. The rate of its fastest batch has no such bias.
- **Hedging wherever a site's rate was below half of its peak.** Useless hedges lowered the rate, which admitted more of them: a tail of 40 s in 165 s.
- **Discounting every slow batch.** A disk or link that serves batches in order makes the waiting ones look slow, and the queue grew to 9.7 GB in a unit test.
  A batch is now discounted only once a faster one has overtaken it, and never below a sixteenth.
- **Judging a straggler after 3 s.** With 20 copies on one link, one had no block yet, and was hedged for nothing in 3 of about 270 runs. It must now have run for as long as the hedge would.
  With longer windows at the depots it happened again in 3 of 19, since a copy with one stream is four times slower than one with four. A hedge on the same full link must now be eight times faster.
- **Limiting users only on the links of the chosen sources.** The choice changes with each batch, so the limit's trial began again and again: 221 to 301 s of limits instead of 130.
- **Postponing the removals of a drain too.** `drain` reported that nothing had moved for a minute.
- **Measuring with disks of 2.5 MB/s.** An extent of 4 MiB then needs 5 s from disk to disk, in a run whose bound is 21 s. With so short a W, the audit also re-reads every disk all the time.

## Cost

A source that is silent but still listed as online costs its copies one timeout of 5 s. Before, the target turned to the other source within a second.
