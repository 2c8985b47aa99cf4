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

## Load is not failure

With 100 users on scarce cores, managers had no leader for up to a minute. `load_test.go` reproduces that in a second for each case: five voters at 80 ms, for
a simulated minute, with delays that vary at random and build up over 5 s. Sums over 12 seeds (`-run Load -load-seeds 12 -v`), as 19b02c2 → now:

| Load | New terms | Runs with a demotion | Failed requests | Commands done | KiB sent for each |
|---|---|---|---|---|---|
| Queues of up to 2 s each way | 162 → 0 | 0 → 0 | 3,832 → 0 | 192 → 856 | 355 → 141 |
| Pauses of up to 1.5 s | 8 → 0 | 0 → 0 | 0 → 0 | 2,602 → 2,688 | 101 → 87 |
| Syncs of up to 6 s | 75 → 0 | 9 → 0 | 1,776 → 0 | 592 → 859 | 236 → 141 |
| Applies of up to 0.5 s | 101 → 0 | 12 → 0 | 0 → 0 | 3,440 → 5,091 | 183 → 95 |
| All four, the last three milder | 73 → 0 | 0 → 0 | 3,503 → 0 | 517 → 1,139 | 272 → 115 |

Each row isolates one kind of load, but the changes below were not measured one by one. The causes come from reading the code.

| What started or sustained the collapse | Now |
|---|---|
| Followers gave up after 0.6 s, and the leader itself after 0.8 to 1.6 s without a quorum's answers | One timeout for each peer, from the age of echoed ticks |
| A campaign was repeated before its votes could be synced or returned, and each repeat voided the last | A campaign needs a quorum that reports no leader and no pending sync; its retry follows the round trip |
| A stream was closed after 3 s without a keepalive, which dropped its queue and needed a new handshake on the same full link | The stream's timeout follows the delay |
| A follower forwarded each waiting command again after 0.5, 1, 2 and 4 s | Only after a new term, a broken stream, or 12 s and more |
| After an election, each heartbeat's answer made the leader send up to 1 MiB again, 20 times a second | Once in a round trip plus a quarter of the timeout |
| A backlog was applied as one batch, so a working leader looked stalled and handed over | Chunks of 16 entries or 32 KiB; a stall needs 6 s, or more after slow syncs |
| Voters were judged by their applied index | By their synced log, and only while the observer hears a quorum |
| A leader that lost one probe had every voter probe, then all depots twice, and handed over | The same depots must stay silent for 100 times the delay, and probes slow down |

**The timeout** is 1 s plus eight times the peak excess delay, up to 2.5 s; beyond that it is twice the delay. A single factor cannot do both jobs: a large one
misses the 5 s for a lost site, and a small one gives no warning before a burst. The gap between envelopes was rejected as the measure, because a standing queue has none.

**The cost.** Simulated time until a request succeeds after the leader fails:

| Fault | 19b02c2 | Now |
|---|---|---|
| Cut off, idle | 1.15 s | 1.4 s |
| Inbound traffic blocked, idle | 2.35 s | 2.4 s |
| Cut off, with pauses of up to 0.3 s and queues and syncs of up to 0.1 s (12 seeds) | 1.3 to 2.4 s | 3.5 to 4.6 s |

A refused connection shows that the process is gone, whatever the load, so it cuts the timeout to 0.3 s: a killed leader has a successor after 0.6 s.

**On real processes.** `bench/catalog -sites 12 -depots 8 peak` ran 60 users and the whole cluster on four cores of a machine with a load average of about 100.
With echoes alone, one of 12 runs logged 14 changes of leader, probably one election (its logs were not kept): the load began within a second, and echoes hide delays
below 250 ms. Ticks that either process misses now count as delay too. The runs below came after that and alternated. They include the changes to
confirmations and the directory, and six are too few to show that the last change helped.

| | Elections | Runs with a change of voters | Last command, s | Slowest `ls`, s |
|---|---|---|---|---|
| 19b02c2, three runs | 2, 5, 3 | 1 | 30.5 to 33.9 | 8.1 to 12.6 |
| Now, six runs | 0 | 0 | 14.1 to 22.8 | 6.0 to 11.4 |

**Not covered.** A leader that freezes for over a second with no delay beforehand is replaced, since nothing tells that from a failure. The event loop reads
entries from the log itself, so a read that misses the page cache delays heartbeats; that counts as delay like any other.
