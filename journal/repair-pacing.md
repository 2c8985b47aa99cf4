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
