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

## Mistakes

The first `loss` killed a tenth of the depots after the readers' runs were saved. Some extents then lost all three replicas, and nine downloads rightly failed.
The depots now die first. One start of the benchmark failed on 12 machines, and its messages were not kept. A later start failed because `manager list` found no leader while the managers were still joining.

With the nodes on disk and confined to 2 or 4 cores, `peak` took 32.4 and 30.0 s, against 39.4 and 40.9 for 19b02c2. Neither failed a command, so that does not reproduce scarce cores.
