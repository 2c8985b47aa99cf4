# Forty sites on separate machines

The emulator saturates its cores at forty sites, so `bench/sites` runs one site on each machine. Every machine runs the same program, and they meet at barriers.
It drives only the command line, so it can time any release. [Performance](../docs/performance.md#forty-sites) has the network.

## The small change

Before [the redesign](late-binding.md), 19b02c2 was changed to take the site with the least (own transfers + a random fraction) / rate. Three runs of `writers` on one cluster each, in seconds:

| Build | Runs |
|---|---|
| 19b02c2 | 31.6, 31.9, 31.9 |
| With the rates that depots measured | 27.3, 25.3, 25.2 |
| With the true rates | 24.6, 27.0, 23.6 |
| Plain TCP, before each of those | 24.0, 20.8, 21.7 |

So a dozen lines gave about two thirds of the redesign's gain in time, and a better meter adds little. They leave 1,100 extents per GiB.

## 3b71f8d against 19b02c2

The builds alternated, each on a new cluster, with the workloads in this order.

| Workload | 3b71f8d | Its slowest `ls` | 19b02c2 | Its slowest `ls` |
|---|---|---|---|---|
| `writers` | 22.5, 23.1, 21.9 | 1.5, 1.8, 1.3 | 31.0, 30.6, 32.9 | 1.2, 0.9, 0.9 |
| `peak` | 31.7, 33.3, 32.9 | 2.6, 3.5, 3.1 | 38.7, 40.2, 39.2 | 1.4, 1.3, 1.1 |
| `broadcast` | 40.1, 38.4, 39.6 | 0.8, 0.9, 0.8 | 55.0, 48.8, 46.6 | 1.0, 1.2, 0.9 |
| `loss` | 35.5, 30.8, 30.9 | 6.2, 8.1, 5.5 | 41.6, 39.5, 45.9 | 2.8, 2.2, 3.0 |

The last client ends sooner, but at peak the median client takes 21 s instead of 13, and `ls` is slower. The likely cause is that replicas now fill the fast links, where most
readers and the managers are; that was not isolated. Connections did not become fewer either: 26,000 against 20,000 for `writers`, and 81,000 against 70,000 at peak, local ones included.

libtorrent 2.0.8 took 40.3 s with pieces of 256 KiB, and 40.0 s with 1 MiB. It had its high-performance preset, TCP only, every peer connected and unchoked,
rarest-first from the start, a request queue of 1 s and a low watermark of 64 KiB.

## f414854 against 19b02c2

Three alternating runs on a slower network: plain TCP took 22.8, 34.1 and 29.3 s beside the new build, and 23.4, 28.0 and 29.5 s beside the old. No command failed.

| Workload | f414854 | Median client | Slowest `ls` | 19b02c2 | Median client | Slowest `ls` |
|---|---|---|---|---|---|---|
| `writers` | 25.1, 27.0, 27.0 | 21.8, 21.7, 20.7 | 1.6, 1.3, 1.6 | 29.1, 33.1, 31.4 | 24.1, 22.5, 23.6 | 0.9, 1.2, 0.8 |
| `peak` | 34.2, 32.2, 33.8 | 23.3, 23.5, 22.6 | 2.7, 2.4, 1.8 | 42.5, 38.7, 39.7 | 16.6, 14.7, 15.0 | 1.3, 1.1, 1.2 |
| `loss` | 35.6, 36.0, 35.9 | 23.4, 24.4, 23.0 | 6.6, 4.8, 7.0 | 44.6, 43.4, 44.5 | 15.6, 14.8, 13.2 | 2.3, 3.8, 2.7 |
| `broadcast` | 40.9, 40.4, 39.9 | 39.7, 38.8, 39.2 | 1.7, 1.2, 1.3 | 49.0, 50.7, 47.7 | 47.6, 48.2, 45.9 | 0.9 |
| Lone `put` | 12.3, 13.1, 12.5 | | | 13.9, 13.4, 13.6 | | |
| Lone `get` | 11.0, 10.0, 9.8 | | | 10.9, 11.0, 11.3 | | |

## Readers beside replicas

At peak nearly every link is full in both directions, and TCP divides it by streams. A fast site had seconds of replicas queued, each pulled with eight streams, so readers got the smaller share and ended with the writers.
Fewer streams let readers end first, and cost the writers nothing. One run of `peak` each, all but the last on one cluster, with the cores that [performance](../docs/performance.md#forty-sites) lists:

| Streams of a pull while paths have queues | Time | Median client | Slowest `ls` | Traffic over the least | Connections |
|---|---|---|---|---|---|
| 8, until the depot is 64 above its limit | 30.6 | 22.6 | 3.3 | 1.11 | 92,000 |
| 4, within its limit | 30.7 | 18.0 | 2.3 | 1.07 | 76,000 |
| 2 | 31.1 | 14.8 | 1.8 | 1.06 | 68,000 |
| **2, and up to 8 while the depot has fewer than 16** | 32.5 | 16.1 | 1.9 | 1.08 | 76,000 |

With always two, a lone `put` took 13.0 s instead of 12.3, and the `broadcast` 42.5 s instead of about 40. On an idle 32-core machine, `bench/links -scale 0.4 lossy` put in 27.4, 26.5 and 27.0 s with the chosen rule,
and in 26.3, 28.4 and 27.8 s before it.

## df16bda with that rule, against 19b02c2

Three alternating runs. Plain TCP took 20.0, 21.7 and 20.5 s beside the new build, and 23.0, 20.9 and 20.0 s beside the old. No command failed.

| Workload | New | Median client | Slowest `ls` | 19b02c2 | Median client | Slowest `ls` |
|---|---|---|---|---|---|---|
| `writers` | 23.8, 24.1, 23.8 | 21.3, 21.3, 21.8 | 1.3, 0.8, 1.7 | 31.6, 29.9, 29.5 | 23.8, 23.0, 23.6 | 0.9, 1.2, 1.0 |
| `peak` | 30.4, 29.8, 33.3 | 15.8, 15.9, 15.2 | 2.5, 1.3, 2.8 | 41.9, 43.4, 41.2 | 17.0, 16.7, 14.1 | 2.1, 2.8, 1.9 |
| `loss` | 32.3, 33.0, 33.5 | 16.5, 16.6, 15.6 | 4.5, 5.3, 3.9 | 42.0, 40.0, 58.8 | 13.2, 14.7, 13.2 | 3.6, 3.2, 21.4 |
| `broadcast` | 39.7, 39.3, 40.1 | 38.2, 38.3, 38.8 | 1.2, 1.1, 0.9 | 41.4, 43.3, 51.4 | 40.0, 41.6, 50.5 | 0.9, 0.8, 0.9 |

## Where a broadcast's time goes

Two guesses were wrong. The writer's link carries little more than one copy, and is done after 31 s. Followers fetch each extent once it is listed, without waiting for its file.

A trace showed the cause. Thirteen followers have the writer's rate, so they never recover a late start. The open extents share the writer's link, so the first is listed after about 4 s, and the followers' links are full only from 7 s on.
They then need 31 s. Their backlog also slows the replicas that are placed at them, which take up to 9 s instead of 2 s at the fastest sites. So the `put` ends only after 36 s. One run each, after `writers`:

| Variant | Time | `put` | CPU seconds |
|---|---|---|---|
| Unchanged | 40.0 | 36.7 | 1,761 |
| A first window of 1 s instead of 2.5 | 40.2 | 36.2 | 1,722 |
| One cache depot at each site, which readers never leave | 38.5 | 35.9 | 1,496 |
| That, and about three open extents | 40.1 | 36.3 | 1,351 |
| One cache depot, and windows of 1 s; of 1.4 s | 38.1; 38.5 | 35.2; 35.9 | 1,426; 1,447 |
| One cache depot, 1 s, and replicas only at the six fastest sites | 37.1 | 31.9 | 1,418 |

None was kept. A smaller window lists extents sooner, but leaves the writer's link idle for as long. One cache depot made `peak` take 40.6 s instead of 30.6, probably because 600 MB do not hold what seven readers fetch.
The last row names the sites, since a depot's load does not include what its site's caches read. Reaching 32 s needs followers that read extents before they are listed.

## Scarce cores

The fastest sites had 4 cores and the others 2, with the nodes on disk. This was before the rule for streams. One run of `peak` each, on a new cluster:

| Build | Time | Median client | Slowest `ls` | Failed commands | In the managers' logs |
|---|---|---|---|---|---|
| New | 68.3 | 26.9 | 19.1 | None | One election, with no leader for 0.7 s; no offline depot or demotion |
| 19b02c2 | 88.8 | 27.8 | 58.5 | Three puts | 97 lines of a changed leader, 8 of changed membership, and 1,489 of an offline depot |

The tunnels and other system processes took a quarter to a third of those cores. A `broadcast` on a new cluster took 96 s, with a median of 48 s. The cores of seven followers were 73 to 90% busy, and over a quarter of the
requests to a site's own cache were replaced, which adds load. With ample cores that happened a few times in three runs. `loss` was not measured there.

## A nearly full pool

`fill` saves single replicas until every site is equally full. At 80%, admission refused 7 of the 20 writers, since the rest must be able to repair the two largest sites. At 70%, `writers` took 25.6 s, against 24.5 s in an empty pool on such
machines. That is the best case. Uploads prefer fast sites, so after much turnover the free space is behind slow links, and [no replica moves](background-moves.md).

## Mistakes

As the first workload, `loss` killed depots while other sites still waited for all of them to be online, and hung. The sites now meet at a barrier first.

The first `loss` killed a tenth of the depots after the readers' runs were saved. Some extents then lost all three replicas, and nine downloads rightly failed.
The depots now die first. One start of the benchmark failed on 12 machines, and its messages were not kept. A later start failed because `manager list` found no leader while the managers were still joining.

With the nodes on disk and confined to 2 or 4 cores, `peak` took 32.4 and 30.0 s, against 39.4 and 40.9 for 19b02c2. Neither failed a command, so that does not reproduce scarce cores.
