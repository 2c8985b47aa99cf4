# Forty sites on one machine

## Problem

`bench/hosts peak` reached 26% of its bound and `writers` 57%, against 69% and 61% on forty machines before the redesign. With `-seed 7`, some pulls of `deliver` took 20 to 29 s while the sites' links were idle.
The method was a build that logs every request and hop, `perf`, and TCP's counters. "Half" is the same network with 20 sites, at `-scale 0.5`, on twelve cores beside other work, with `GOMAXPROCS=2`.
Each figure is one run, in percent of the bound. Runs of one build differ by up to ten points, so only large steps are certain.

## What the 26% was

| Cause | Evidence |
|---|---|
| Too few cores | The scenarios need 16 to 19 cores at `-scale 0.5`. On twelve, the release reached 21% at a load average of 400. A third of the nodes' time was the Go scheduler waking idle processes |
| The benchmark | `peak` saved its earlier runs on links a hundred times as fast. Depots keep a peak rate for minutes, so the writers took every slow site for a fast one |
| A real regression | Alone on 32 cores, `writers` reached 49% against the release's 56%, and its depots took 11.5 cores against 8.5 |

## The regression

A pull ran four streams, and eight after a second. On a full link that is a positive feedback: slow pulls add streams, which makes all of them slower. A request of 256 KiB took 4.1 s at the median, with a silence of 1.6 s,
and a tenth of all bytes were duplicates. A pull now gets more than two streams only while each keeps 8 KiB in flight. The same requests then took 2.6 s, and duplicates fell to 7%.

**The first limit, 20 KiB, was too strict.** It gave 1.7 s and 4%, but TCP divides a full link by streams, so pulls lost it to followers. `deliver -scale 0.6 -duration 40s` reached 62% with it, 70% without a limit and 73% with 8 KiB.

Since the redesign all depots of a site are busy, not one, so what each does in the background counts three to fifteen times.

| Change | Why |
|---|---|
| Listeners use `TCP_DEFER_ACCEPT` | A probe is a handshake without bytes. It woke its target for an accept, a goroutine and a failed TLS read |
| A flow of few streams sends 3 probes in an interval, not 8. The queue locator stops once the result is certain | New connections fell from about 1,000 to 770 a second |
| The ticks of a process's requests are aligned | Each fill and each pull had its own timer |
| A progress report no longer reads the host's name and clocks | |

These were measured only together with the limit on streams.

| Scenario | baed4339 | 3c72be76 | With 20 KiB | With 8 KiB |
|---|---|---|---|---|
| `writers -scale 0.5 -duration 20s`, alone on 32 cores | 56 | 49 | 57 | |
| `broadcast -duration 30s`, the same | 63 | | 69 | |
| Half, `writers -duration 20s` | 57 | 48 | 66, 55 | 59 |
| Half, `peak -duration 10s` | 57, 63 | 55 | 58, 57 | 58 |
| `deliver -seed 7 -scale 0.5 -duration 25s`, twelve cores | | 42 | 48 | 49 |
| `deliver` at `-scale` 0.4, 0.4, 0.6 and 1, the same | | 70, 66, 67, 64 | 66, 68, 65, 59 | |

**A site that its readers make seem slow.** A site's rate counts only fills. At peak, sites of 9.6 MB/s showed 0.6 and 1.2 beside their readers, so they counted as slow sites with readers and got nothing.
While the fast sites have no uplink to spare, that rule now begins at an eighth of the best rate. It is in the second figure of `peak`, and gained nothing measurable there.
Counting the readers' bytes in the rate was not built: in a delivery, the followers' sites would then outweigh the others.

## The slow pulls

They came from one depot whose own link was full, behind an idle site link. Followers at its site read from it with a round trip of 1 ms, and left the pulls 20 KB/s each. Writers kept choosing it,
because a depot reported only announced pulls as its outbound queue, and the followers' bytes even cancelled those. A depot now reports the unsent bytes of all its loads. Alone, that took `-seed 7` from 42 to 44%.
What remains is such hosts: the bound ignores that a depot at a followers' site sends each byte about 2.5 times, and the seeded networks give some of them half the link.

## The tail of a put

In each trace that was read, it was one site whose disks ended with 7 to 13 s of backlog while others were idle. A site's time is the larger of its link's queue and half of its disks', and pulls that wait for their sources keep the former at 5 to 8 s.
Adding the backlog to the link's time changed nothing: 69 and 66% against 66 and 68%, and no simulated pool moved beyond its noise. It was not kept, and the tail remains.
