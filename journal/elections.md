# Election timer

## Problem

No request may wait 3 s when the leader fails. With Raft's randomized timer (0.8 to 1.6 s) the median was fine, but
the worst of 100 runs took 4.45 s. A pre-vote and a vote take 160 ms at an 80 ms round trip, a fifth of the random
range, so the likely cause was two voters starting together and splitting the vote. The first version also doubled
the timeout after a second term without a leader, which would lengthen such runs.

## Options

Simulated time from the fault until a command proposed at a follower is applied there; five voters, 80 ms round trip,
100 runs each, as median / 90th percentile / maximum in ms
(`go test ./internal/manager/consensus -run SurvivesLeaderFailure -v -count 100`).

| Fault of the leader | Randomized timer | Staggered campaigns |
|---|---|---|
| Power loss | 1,250 / 1,450 / 4,450 | 1,150 / 1,150 / 1,150 |
| Partition | 1,250 / 1,550 / 2,600 | 1,150 / 1,150 / 1,150 |
| Inbound traffic blocked | 2,400 / 2,760 / 3,650 | 2,350 / 2,350 / 2,400 |
| Graceful stop | 320 / 320 / 320 | 320 / 320 / 320 |

## Decision

Staggered campaigns. Managers already exchange their log positions, so each voter counts the working voters with a
better log and waits 300 ms for each. Only repeated campaigns are randomized, over a range that grows with each failed
term. Without that growth, no leader is elected when an fsync takes 1.6 s
(`TestElectionSucceedsWhenSyncsOutlastTheElectionTimeout`).

A leader that can send but not receive remains the slowest case, because its heartbeats continue until its own quorum
check fails.

## Check on real processes

Five managers and six depots under `bench/wan -rtt 80ms -mbit 500`, on a shared 32-core machine with a load average above
20. A throwaway client ran 96 loops of a 1,000-byte put and a stat, about 300 requests/s. No request failed. The slowest
request around each of three faults:

| Leader | put | stat |
|---|---|---|
| Healthy (one interval) | 0.59 s | 0.26 s |
| Killed | 1.51, 2.05, 2.10 s | 1.33, 1.38, 1.37 s |
| Paused for 6 s | 1.96, 1.58, 2.72 s | 1.33, 1.38, 1.88 s |
| Stopped gracefully | 1.06, 1.29, 1.22 s | 0.62, 0.71, 0.67 s |
