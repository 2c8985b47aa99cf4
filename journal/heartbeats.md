# Heartbeats

## Problem

Each of 1,000 depots reports to each of five managers, so that no manager depends on another or on a quorum. A dead depot
should be noticed in seconds, but a request to an idle process is not cheap: about 1.5 ms of CPU for both ends together, if all
of an idle cluster's time is charged to heartbeats.

## Choice

The manager holds each heartbeat request until the next is due. A process that exits closes that connection, so it is offline
at once whatever the interval, and only a silent failure has to wait for a timeout. The manager also sets the pace, from the
number of depots that it knows.

Busy cores of an empty cluster of 1,000 depots (`go run ./bench/scale startup`), three alternating runs on a busy machine:

| Version | Managers | Depots | Silent depot offline after |
|---|---|---|---|
| 5 s interval; directory compared with the catalog every 100 ms | 0.90, 0.90, 1.08 | 0.59, 0.55, 0.65 | 12 s |
| 10 s interval; compared when a depot arrives (8e959d8) | 0.62, 0.63, 0.75 | 0.31, 0.29, 0.33 | 15.5 s |

The comparison had been 7.7% of a manager's profile; the rest of the gain is the interval's. A longer interval would leave a
paused depot in the directory for longer. Sending to one manager, which tells the others, was not built: it would save less than
one core in the whole cluster, and would make each manager's view depend on the others.

## Fewer wake-ups

A system-wide `perf` profile showed that the handler was 2% of the managers' time. System calls were a third, and the scheduler and its monitor
thread, which overlap with those, another third: each of 500 heartbeats a second woke two idle processes. Managers now release the depots
in eight groups, at instants that follow from the wall clock, so a manager wakes once for 125 depots and a depot once for five managers.
A wrong clock only loses that saving. Busy cores of the empty cluster, three alternating runs on 16 cores of a busy machine:

| Version | Managers | Depots |
|---|---|---|
| Each request held for one interval | 0.63, 0.72, 0.62 | 0.33, 0.35, 0.33 |
| Released in groups (700315f) | 0.42, 0.40, 0.44 | 0.17, 0.16, 0.16 |

The rest of the profile is flat. Raft's messages and lease gossip, the other suspects, had about 0.04 and 0.01 cores in their own goroutines.
These were not built:

| Option | Reason |
|---|---|
| One stream of heartbeats, with no replies | The replies are how a depot notices a dead connection |
| Reading SHA-256's state directly, to skip its finalisation | It cut the three hashes of a key from 0.31 to 0.19 µs in a microbenchmark, but relies on the state's encoding |
| Renewing "the same keys as last time" by a digest | It gains only on depots whose contents did not change, which is true of the benchmark and not of a cluster in use |

## Wrong guesses

A held request does not notice every exit. A depot that was killed between a reply and its next request stayed online until the silence
timeout, 3 s later in a small cluster. That gap lasts a round trip, and the groups put it at the same instant on every manager. Managers now watch the connection too.

Heartbeats were at first the only way back online. On separate machines, for 7 to 9 s after a partition healed, `put` succeeded
while `stat` called one of its fresh replicas unreachable: the heartbeat was still waiting on its old TCP connection. A lease
granted to any manager after the depot went offline now brings it back.

That in turn kept a revoked depot online, since managers still renewed it, and uploads went on counting it toward k. The catalog now records
each depot's node name, and a revoked depot's leases prove nothing. An independent check found this, and also that a copy of a data
directory took over the original's address. A manager now keeps the address that it heard first; one that starts while both run may hear the copy first.
