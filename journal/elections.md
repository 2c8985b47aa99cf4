# Election timer

## Problem

No request may wait 3 s when the leader fails. With Raft's randomized timer (0.8 to 1.6 s) the median was fine, but
the worst of 100 runs took 4.45 s. A pre-vote and a vote take 160 ms at an 80 ms round trip, a fifth of the random
range, so the likely cause was two voters starting together and splitting the vote. The first version also doubled
the timeout after a second term without a leader, which would lengthen such runs.

## Options

Simulated time from the fault until a command proposed at a follower is applied there; five voters, 80 ms round trip,
100 runs each, as median / 90th percentile / maximum in ms
(`go test ./internal/consensus -run SurvivesLeaderFailure -v -count 100`).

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
