# One engine for reads, and caches that feed each other

## Problem

On 40 machines, a run followed at 19 sites took 47 s where the writer's link needs 28.6. Extents of 16 MiB make that worse: two replicas must send each to 17 sites.
The client also chose the source of every cached request, so its engine had a second set of rules for late, shared and failed attempts, and a second failure table.
The cache indexed every block in memory, which limited it to 64 GiB. Repair had a stream controller of its own, on a leader that sees no queue.

## Decisions

Rejected options were not built unless a figure is given below.

| Question | Chosen | Rejected |
|---|---|---|
| Who chooses a cache's source | The cache, with the same engine. To the client it is one more source | The client, as before |
| Who sets the number of streams | The client, from probes of the path to a replica | The depot alone: it starts cold for each 128 MiB, and 16 local streams cover too little of a fast link |
| A waiting cache against a stopped one | A keepalive byte between blocks | Comparing rates, which needed the hit, miss and shared results and attempt numbers |
| Finding other caches | One replica's depot names the six that announced the extent last | Redirects, which give the receiver no choice. A list at each replica, which can form cycles |
| A peer lacks a range | It says so at once | Loading it for the asker, which lets one site spend another's link |
| Storage | A sparse file and a bitmap for each extent | Allocations, which are synced and journaled |
| Slow sites | A stream's time there, times the cube root of its streams | The list of slow sites beside a linear cost |
| The diagnosis | Only `--bwlimit` and the CPU | Paths, disks and managers: on 40 sites it named 37 paths |

## Broadcast in simulation

`go test ./internal/fetch -run SimulatedBroadcasts -broadcasts 3 -v` runs the real engine and tracker in 19 followers and their caches, on a fluid model of TCP. Cells are
the seconds from the listing of the last extent until the last follower ends. The first five rows are one seed, and the others three.

| Variant | Replicas at all sites | At the followers' sites |
|---|---|---|
| Peers rank with replicas | 10.2 | 2.4 |
| Only: requests of 1 MiB | 5.3 | 2.6 |
| Only: peers first, and a late depot is not avoided | 3.8 | 3.3 |
| Both | 3.0 | 3.2 |
| Both, but the client asks its cache for 4 MiB at a time | 9.3 | 3.7 |
| **Peers first, a late peer is not avoided, at least 1 MiB** | 2.9, 3.4, 2.9 | 2.9, 2.8, 3.0 |
| The same without peers | 26.1, 20.0, 22.8 | 5.8, 5.2, 6.8 |
| Twenty peers instead of six | 3.2, 3.5, 3.7 | 2.9, 2.9, 2.6 |
| A peer may be twice as late | 3.5, 3.0, 3.1 | 3.0, 2.6, 3.5 |
| One cache depot for each site | 2.7, 2.7, 2.2 | 2.3, 2.2, 2.2 |

The last row was not kept, because a site's cache would have one depot's space and speed. In all rows, the rest of a range that a cache split lost its peers; that was
fixed afterwards. Followers learn of an extent only once it is listed, so a broadcast ends about 3 s after its `put`.

The first row's code took about 47 s on the 40 machines, and about 31 s for the peak workload, both read from a trace of one run. Half of the replicas were at sites of 100 and
30 Mbit/s, requests had shrunk to 256 KiB, and about 40% of those to peers failed, mostly at once. With 4 MiB requests to the cache it took about 60 s.

## Single links

`bench/links`, one run each. The first two rows ran on a busy 32-core machine, and the others on idle ones with 6 or 8 cores.

| Work | Now | 19b02c2 |
|---|---|---|
| `site-cache -scale 0.2`: one reader; eight, in link times of one copy | 1.13; 1.19 | 1.15; 1.30 |
| `slow-cache -scale 0.2`: without depots; beside slow ones, s. Only new requests go direct | 15.2; 26.6 | 15.6; 66.3 |
| The same, and slow requests to the cache are replaced too | 17.1; 17.1 | |
| `lossy`, `get`, % of iperf3 | 95.0 | |
| `lossy -scale 0.5`; with all requests of 1 MiB | 93.6; 91.0 | 92.4 |
| `unequal -scale 0.4` | 86.8 | 91.9 |
| `lossy-depots -scale 0.5` | 90.0 | 113.7 |
| `new-process`, `get` of 100 MiB, s | 2.16 | 2.82 |

On the busy machine, `unequal -scale 0.4` gave 83.9%, and 88.2% with the fifth root in the cost. In the second run the link was full except for about 3 s at the start
and the end, but one site sent 80% of the bytes, so that root was not kept.
Over 100% means replicas at the reader's site, whose share was not recorded.

On loopback, `bench/deliver -workload large -readers 4 -size 2GiB` cost 6.9 and 7.0 CPU s/GB for the gets, under `perf`, against 5.8 and 7.4. The largest
items were AES-GCM, which runs four times for each byte, and copies in memory. Nothing was changed for it.

## Repair

The target pulls from all good replicas, and the leader keeps a window of bytes for each site. `bench/repair -sites 9 -mbit 100 -size 2000MB -repair-window 40s`, for which the
manual of 19b02c2 gives 68%, and 70% with loss:

| Variant | Share of the surviving links, % |
|---|---|
| **A window of 3 s** | 68, 70, 70 |
| With 0.1% loss | 64 |
| Extents of 4 MiB | 67 |
| A window of 1.5 s | 69 |
| Four to eight streams of at least 1 MiB for each batch | 67 |

So the simpler design is no faster. Headers take 9% of the links, and one site received half of what the others did, probably because its depots were full. Those two leave
at most 86%. The uplinks were 60 to 95% full in most intervals, with every link loaded in both directions. Pacing at sites with users stayed. With
`-sites 12 -users -size 600MB` they kept 91% of their rate in one run, against 98% in the manual of 19b02c2, and all extents were at k after 94 s.

## Wrong guesses

- **That larger requests to the cache would help**, since a peer would then rarely lack a range. That answer is what steers a cache away from a peer that is behind.
- **That the first simulation showed the swarm.** Its followers never listed their caches, so sixteen variants measured the same direct reads. Its lag happened to match the real run's.
- **That one direct request measures the link for 15 s.** When congestion began afterwards, the cache looked slow, and readers left it. The rate now counts for 2 s.
