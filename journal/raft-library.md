# Raft library

## Problem

The catalog needs one Raft group across wide-area links, with requirements that ordinary deployments lack:

1. A manager may return with an empty or old disk, so its votes must be filtered and the leader must forget its match index.
2. An upload is acknowledged at k manager *sites*, which needs each member's match index.
3. Every manager, standbys included, serves linearizable reads.
4. The slowest request waits under 3 s when the leader fails.

## Options

Both libraries ran five voters on the same simulated network (`internal/manager/consensus/network_test.go`, `testing/synctest`,
80 ms round trip, no disk latency) with a base election timeout of 800 ms. Failover is the simulated time from cutting off
the leader until the next command is committed, over 100 runs. For hashicorp/raft, a throwaway harness used its
`NetworkTransport` and in-memory stores, and submitted the command directly to the new leader. For etcd/raft the command
went through a fixed follower, which usually adds a round trip.

| | Minimum | Median | 90th percentile | Maximum |
|---|---|---|---|---|
| hashicorp/raft v1.7.3 | 1,326 ms | 1,941 ms | 2,405 ms | 3,540 ms |
| go.etcd.io/raft/v3 v3.7.0, its own election timer | 1,110 ms | 1,250 ms | 1,550 ms | 2,600 ms |
| The same with [staggered campaigns](elections.md) | 1,050 ms | 1,150 ms | 1,150 ms | 1,150 ms |

hashicorp/raft brings a transport and snapshot files, and the harness for it took about 30 lines. It has no call for
requirements 1 to 3; they were not built on it.

## Decision

etcd/raft. It is a state machine with no I/O, so every message can be inspected before it is stepped, progress is
readable, and followers can request a read index. The price is writing the log store, the transport and the event loop.

- **Asynchronous storage writes** keep heartbeats flowing during a slow fsync. The cost is that a leader with a stalled
  disk is never voted out, so it has to notice and resign (`resignIfStalled`).
- **The log is a Pebble database of its own.** A hand-written segment format was not tried. Pebble was already a
  dependency, and its crashable in-memory filesystem gives the power-loss tests.

## Wrong guess

The leader ignores a repeated proposal within its term, so that resends add no load. That looked harmless, but a follower
that received its own entry inside a snapshot never computed the result, and its resends were ignored forever. One of the
first 200 random fault seeds found it. Installing a snapshot now restarts waiting proposals under new IDs.
