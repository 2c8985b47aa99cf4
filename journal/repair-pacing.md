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
