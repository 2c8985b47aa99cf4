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

## Wrong guess

Heartbeats were at first the only way back online. On separate machines, for 7 to 9 s after a partition healed, `put` succeeded
while `stat` called one of its fresh replicas unreachable: the heartbeat was still waiting on its old TCP connection. A lease
granted to any manager after the depot went offline now brings it back.
