# Pacing repair

**Problem.** A lost site must be repaired within W, leaving users 80% of their goodput, and using 70% of idle links. Depots make
copies yield to their own users, but a site's depots share one link whose capacity nobody knows.

Figures are from `go run ./bench/repair` with 50 Mbit/s links at 80 ms. The 32-core machine was shared, at load averages of 25 to
150, so single runs are weak evidence.

## Sharing with users

12 sites, 600 MB lost, W = 120 s. That is 7% of the surviving links over W, as 50 TB is of 39 links of 10 Gbit/s over 4 hours.

| Design | Users' goodput during repair | All at k after |
|---|---|---|
| No pacing; only depots yield | 70%, 69%, 68% | 38 to 44 s |
| Busy sites paced to end at W/2 | 76%, 81%, 96% | 68 to 71 s |
| **Paced to end at 3W/4** | 91%, 91%, 88% | 93 to 95 s |

The rate is the backlog per site divided by the time left, so it needs no link capacity, and rises if repair falls behind.

## Filling idle links

| Design (one run each) | Sites | Share of the surviving links |
|---|---|---|
| 32 streams of 4 MiB a link | 40 | 40%; some sites moved 10 MB, others 80 |
| The same, with audit samples no longer counted as user transfers | 40 | 42%; every site moved 41 to 78 MB |
| **4 to 64 streams of 2 MiB, adapted to batch duration** | 40 | 29%, then 52% |
| The same | 12 | 70% |
| At least 8 streams | 12 | 62%; 1.02x copied |
| At least 12 streams | 12 | 68%; 1.09x copied |

- The auditor's own one-block reads made idle sites look busy, so repair was paced there.
- The 40-site runs do not rank the designs. They last under 30 s, of which about 5 s are start-up and tail, and the emulator was
  short of CPU. Four of them at once on an otherwise idle machine kept 22 cores busy, and all failed.
- More streams gained nothing and did harm: live depots went offline for moments, probably because their heartbeats were lost in
  the full queues, and their extents were copied as last replicas. So the window starts small and grows only while streams are fast.

## Last replicas

With two of 12 sites lost, starting both missing copies at top priority took 12.0 s to give 88 MB a second replica. Starting only
one, and queueing the other as ordinary repair, took 5.9, 5.4 and 4.8 s for 126, 117 and 84 MB.

## On 40 machines with 1,000 depots

| Run | Result |
|---|---|
| Idle links | 58%, 57% and 55% of capacity; 1.006x, 1.003x and 1.015x copied |
| Under load | Users kept 93%, 103% and 90%; all at k after 106, 110 and 110 s; 1.06x, 1.08x and 1.18x copied |

The idle target of 70% is missed. Of about 45 s, some 4 pass before the first copies are listed and some 4 are tail; in between,
repair ran at 64% to 72%. The likely limit there is that each batch pairs two depots on a cold connection and holds its place in both
windows during the handshakes. That was not profiled. Sending consecutive batches over one pair of depots is the next thing to try.

Under load the backlog sometimes rose with no further failure, and the log showed live depots offline for moments on saturated
links. That is the probable source of the extra copies. Repair also ended 16 to 20 s after its 3W/4 deadline, so with a window as
short as 120 s the remaining quarter is needed.

## Where idle capacity goes

Temporary logging recorded each emulated link's bytes every 250 ms, and each batch's depots, size and duration, in
`go run ./bench/repair -sites 12 -size 1500MB -repair-window 40s`. Runs went two at a time, at load averages of 65 to 185.
Three earlier runs, without logging, had a median of 69% and a worst of 58%.

| Pair | Variant | Overall | Link use: first 2 s | Steady state | Tail | Batches on a new depot pair |
|---|---|---|---|---|---|---|
| 1 | Unchanged | 55% | 43% | 62% | 3.3 s | 53% |
| 1 | Unchanged | 58% | 45% | 67% | 3.8 s | 53% |
| 2 | Unchanged | 51% | 37% | 56% | 2.5 s | 54% |
| 2 | Prefer a target with an idle connection | 51% | 44% | 56% | 1.9 s | 32% |
| 3 | Unchanged | 69% | 64% | 76% | 2.2 s | 54% |
| 3 | `-rtt 10ms` | 78% | 83% | 85% | 1.6 s | 55% |
| 4 | Unchanged | 72% | 62% | 81% | 2.6 s | 54% |
| 4 | Prefer a target with an idle connection | 65% | 64% | 79% | 4.9 s | 36% |

- **Most of the loss is in the steady state.** Links were partly idle with 9 to 11 MiB in flight, just above the minimum window of
  8 MiB. Batches average 1.3 MB. Their median duration was 2.4 to 2.9 s on a new pair and 1.5 to 1.7 s on a used one, on either side
  of the 2.1 s at which the window shrinks. The window cannot distinguish delay from congestion, so delay lowers throughput.
- **The spread between runs follows the machine's load.** Concurrent runs rose and fell in the same seconds, between about 30% and
  85%. Over 2 s intervals of the unchanged runs of pairs 3 and 4, link use was 82% below 90 runnable threads (9 intervals), 78% up
  to 120 (12) and 70% above (4). No run had a quiet machine.
- **Wrong guess: cold connections alone.** Preferring used pairs removed over a third of the new ones and gained nothing in two
  paired runs. It was not kept.
- Detection is not the cause (the first copy starts within 0.2 s of W/8), nor are uneven sites (123 to 153 MB sent each).
- A larger window has little room on these 50 ms queues: at 80% to 86% use, the emulator already dropped packets worth 16% to 22% of
  capacity. Nothing was changed. Longer batches, and a window driven by delivered rate instead of duration, are untried.

## Filling batches

The window counted bytes. The room that one batch freed went to the next tasks in the queue, which are on different depots, so
a batch held about one extent. Now the window counts streams, and later tasks join an open batch. Two to five runs went at a time on
16 reserved cores. The divisor shrinks the last batches: a batch is at most a site's backlog over divisor times streams.

| Streams | Batch | Divisor | Share of the links |
|---|---|---|---|
| Unchanged | | | 71%, 69%, 71%, 70%, 69%, 70% |
| 3 | 8 MiB | 2 | 72% |
| 4 | 4 MiB | 2 | 71% |
| 6 | 4 MiB | 2 | 78% |
| 8 | 4 MiB | 2 | 68% |
| 12 | 4 MiB | 2 | 74% |
| 6, 8 | 8 MiB | 1 | 62%, 74% |
| 6 to 64, adapted | 4 MiB | 4 | 74%, 73% |
| **6 to 64, adapted** | **4 MiB** | **2** | 77%, 76%; in the final build 74%, 77%, 73% |

Beside three loaded runs on 32 cores, the old build gave 68% and 70%, and the new one 71% and 72%.

- **Wrong guess: 58% was the code's figure.** On reserved cores the unchanged code reaches 70%. The change adds 2 to 7 points.
- The tail now decides a run. In the 62% and 68% runs, the last 5 MB took 6.3 s and 3.3 s. Hedging the last streams is untried.
- With two sites lost, the benchmark printed 1.03x to 1.11x copied. Its divisor is the highest backlog seen, which is too low if
  last replicas are copied before every killed depot has been noticed; in other runs some were noticed 3 s late.

## Where the deadline starts

It counted from when the leader marked a depot offline. A leader that had just started, or a depot that fails only its renewals, made
that late, and one run with W = 12 s missed W. It now counts from the last heartbeat or sweep, and is already due if neither is known.

## Users beside pulled repair

`-sites 12 -users -size 600MB`, alternately, at load averages of 25 to 190. The users' MB/s before the loss, and during repair:

| Build | Runs |
|---|---|
| 19b02c2 | 36.3, 36.9 (102%); 35.2, 35.4 (100%); 36.1, 34.4 (95%); 31.0, 32.8 (106%) |
| 867f8bf | 36.7, 31.8 (87%); 34.0, 30.4 (89%); 36.1, 31.0 (86%) |

On idle 8-core machines, 867f8bf kept 104, 93, 92 and 78%. Repair takes 11 to 13% of the links in both builds, which its deadline needs.

The first guess was that pulls are more aggressive than pushes. But one stream for each batch left users 89%, against 90%. Letting the users go on after the repair showed that the baseline misleads: it is taken
while the sites' caches are still cold. With 19b02c2 they then reached 38 MB/s, of which they had kept 85% during repair. With pulls they reached 32 to 36, and had kept 87 to 95%. So repair costs users about its share of the links in both builds.
What remains is that these users, who move files of 4 MiB in extents of 1 MiB, are about a tenth slower once the caches are warm: a `get` took 2.3 s instead of 1.8, and a `put` 9.5 instead of 8.5. That was not traced.

## The sources bound the benchmark

`bench/repair` divides by all surviving links, but only a site that holds a replica can send it. Temporary logging counted the sources in one run of
`-sites 9 -mbit 60 -size 1200MB -repair-window 40s` on 39836d7. The eight surviving sites held 4, 108, 249, 324, 356, 396, 418 and 425 of the replicas of about 1,140 extents.
So six uplinks must carry at least 1,028 extents, which allows 83% of eight links. The links carried 1.13 bytes for each byte repaired, which leaves **74% as the bound
for that placement**, with any pacer. The site with 4 replicas had a capacity of 1,080 MB; why the uploads avoided it was not traced.

That run reached 53%, at load averages of up to 160, so it says nothing about the pacer, and no other design was timed. The placements of the idle-machine runs that gave 70% were not recorded.
The pacer stays: [its one replacement](background-moves.md#the-pacer-that-came-with-it) was no faster and cost users more, and an early build without pacing left users [only 69%](#sharing-with-users).
