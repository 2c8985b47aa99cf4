# Spreading an upload over a site's hosts

## Problem

A site's first depot stood for three resources: the site's link, a host's link and a disk. [On 200 depots](delivery-timeline.md) a delivery reached 10% of its limit.
In `bench/hosts`, the release's `put` reached 15% of the bound with `spread` and 24% with `disks`.

The simulation of `upload/replicate` got hosts' links and disks: `go test ./internal/transfer/upload/replicate -run Simulated -networks 1 -v`. Its figures below are percentages of the
bound, for runs of 15 and of 60 s, and each is one run. Runs of one build differ by about five points, and short ones by more. It has no loss and no queueing delay.
The real figures are from five cores of a machine that other programs kept at a load average of 100 to 2,700.

## Two designs

Both send each replica to the depot that would finish it first, by the depots' own reports of their unsealed bytes and their rates.

- **Own reports** (0e44a946): a client knows only the depots that it uses, and adds up their queues and rates.
- **Exchange** (38d12bd4, which removes the former's sums): each busy depot reports to the site's coordinator five times a second, and gets the whole table back.
  The coordinator is the reachable depot with the least ID. Clients name it, so depots need no list of peers and no election.

| Simulated | Before | Own reports | Exchange |
|---|---|---|---|
| Eight hosts at each site, each with a sixth of the writer's link, and none at the writer's | 25, 26 | 95, 98 | 92, 97 |
| 200 hard disks, four writing hosts | | 43, 62 | 64, 80 |
| The same with depots up to three times as slow | | 43, 69 | 54, 81 |
| Four fast sites among eight with a tenth of their link | 19, 52 | 53, 52 | 80, 94 |
| Bytes that the writers sent there, over the run's | 1.25 | 1.83 | 1.00 |
| Forty drawn sites of 15 depots: short on a new cluster, short again, long | | 7, 43, 46 | 66, 80, 93 |
| A lone writer among forty sites, likewise | | 79, 59, 63 | 92, 94, 100 |

With own reports, no depot can refuse for its site's queue, so a slow site takes one batch at each depot. And the sum of the depots' peaks overstates the link: 3.8 GB/s for one of 0.6.
The second commit also has the first limit on the disks' backlog, so the rows with hard disks show both changes. A coordinator that assigns the fills itself was not built: it costs a
wide-area round trip for each replica, or it must relay every progress report, and then a paused coordinator stops its site.

## What each later change gained

Real figures are single runs of 20 s, which vary by about three points. Builds were measured in sequence, so a row can include smaller changes beside the one that it names.

| Change | Measured on | Before | After |
|---|---|---|---|
| The writer's site counts as full by all its writers' bytes, not by this client's streams | Simulated, four hosts that exceed their site's depots | 44, 47 | 67, 81 |
| Stragglers, judged against concurrent hops | Simulated, a site at 2% and one lost | Did not end | 68, 91 |
| Pulls that share the writer's uplink are a kind of their own | The same with six sites, worst of 250 and of 400 runs | 80 | 92 |
| A slow disk is judged by its depot's backlog, and a write by its rate while streams are idle | Simulated, two slow disks and two slow hosts, two runs of 60 s | 66 and 76 | 87 and 91 |
| The exchange, and local and direct sends that each count by their own rate | `spread` | 70 | 82 |
| The writer's site is never the middle of a chain, and the client sends to fewer depots at once | `disks` | 56 | 63 to 65 |
| A backlog of five extents for each disk instead of three, and half the queue at slow sites | `disks` | 62 to 65 | 69 |
| Scarce space requires only the sites with room for half of the rest, and the reserve yields to load | `full-pool`, rate when full over that of the first put | 67 | 85 |
| A slow site with readers gets no replicas | `unequal`, `get` at a slow site; the read path and the declared capacities changed too | 57 | 83 |
| The same two rules for slow disks and writes | `put-slow-depot`, share of the healthy rate | 72 | 86 |

After a site was lost, a file took up to three rounds of replacements, and each waited twice as long for the dead depots as the one before: 20 s in all. The wait now grows only without progress,
and a site whose hops all stop is probed at once. That was not measured by itself.

## What failed

- **Lateness by goodput confirmed itself.** Hops at a collapsed site filled the window, the goodput fell, and with it the rate that a replacement was expected to reach.
- **Stopping while the disks are behind** oscillated with a period of 10 s, because the backlog shows only after a whole pipeline. The window now shrinks by a tenth a second.
- **A site's queue without the bytes that wait for their source.** It was meant to let fast sites show their rate sooner. Four writers on ten sites fell from a median of 82% to 76%. Added in 4af047ea, removed in 1d471df1.
- **A tighter limit for relays,** 1.5 times the best site's time, lowered the worst of 50 such runs from 80% to 74%.
- **Requiring the writer's depots to be near their peak rate** before sending directly. It cost a writer whose site is really too slow twelve points in the simulation, and was not committed. The trial below replaced it.
- **No cap on a depot's share** gained nothing with unequal depots (81% against 82%), so the cap is not what limits them.
- **Stragglers by rate alone** put five of nine sites on probation in a pool that a second fault had overloaded. A hop must also need four times as long as the known queues explain.
- **Wrong guess:** that `unequal` avoided the writer's site because of a bug. Its depots declared more space than their shared file system had, so the site looked fuller than the pool.

## Four later faults

| Fault | Fix | Before | After |
|---|---|---|---|
| Clients that are slower than their site's depots also build a backlog there, and sent directly for no gain | Only a trial that raises the client's rate allows that | `shard-file` on 8 hosts: 58 | 75. Before this redesign, 79 |
| With that fix, extents of 4 MiB went as single stores, which no depot can pull before they end. Depots with a backlog on their uplink looked idle | Stores of at most 0.25 s, and the outbound queue counts in the choice of a depot | `spread`: 68, and 37 with `-seed 5` | 87 and 80 |
| A store in a slow disk's queue looked like one that waits for a link, which is never late | The depot says which queue it is | Puts at a site whose disks had 2% of their rate: 45 to over 100 s | 4 to 19 s |
| A depot judged by the caller's certificate whether a store was local. The site's rate then became that of its LAN, and the window 234 MB on a link of 7 MB/s | The store says so itself | `broadcast`: 39 | 59. With half the least window, 62, which was not kept |

## Results

`bench/hosts`, only the `put` of each scenario. Percentages are of the maximum-flow bound. The runs are from several builds, since the last fixes left time for one each, and did not alternate with the release.

| Scenario | Bound, s | Runs | With `-seed` | Fullest depot over its share |
|---|---|---|---|---|
| `spread` | 30 | 87, 87, 87; last build 87 | 77; last build 80 | 1.2 to 1.4 |
| `disks` | 40 | 77, 78; last builds 82, 82 | 70 | 1.1 to 1.4 |
| `unequal` | 30 | 86, 85, 85 | 81 | 1.1 to 1.2 |

With a site lost and a site at 2%, a delivery kept 88, 99 and 93% of the healthy rate, and with two disks at 2%, 86 and 97%. `deliver` reached 68% for the `put` and 58% for the followers, in one run of 20 s.
In `full-pool`, runs of 10 s into the full pool had 85 and 76% of the first one's rate. Trash keeps that pool about 90% full, and its extents shrink to 512 KiB because its depots are tiny.

A lone `put` on a lossy link took 18.4 and 20.4 s, against 19.3 and 19.6 s before. One of 100 MiB took 3.6 and 3.7 s against 3.4 and 3.7, and one of 1 kB 8.6 and 9.7 round trips against 8.6.
50,000 files of 1 KiB took 5.3 and 4.9 s against 5.0 and 5.3, and the writer's two depots held 25,000 each instead of 50,000 and none.

## What remains

- **A fixed cost of 4 s in `spread` and about 9 s in `disks`.** A depot writes an extent only once it is complete, so disks start after one pipeline and end after one backlog. In `disks`, the link and the
  disks with their seeks have the same limit, and both are about 90% busy in between. An extent there takes 0.8 s on a disk, against 0.3 s on real hardware.
- **A new cluster cannot tell slow sites from fast ones** for about 6 s, because a fast site's pulls wait for slow sources. Round-trip times under load would show which links are full.
- **Followers** get their first bytes once an extent has three sealed replicas, after 8 to 10 s. A slow site whose uplink serves followers is still used as a relay, because only announced pulls count in its outbound queue.
- **Disks that differ threefold** reach 78 to 83% in the simulation. The slow ones end with queues of 20 to 30 s.
- Forty sites have been only simulated: 94% for long runs, and 66% for short ones on a new cluster.
