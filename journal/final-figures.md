# The last figures beside the release

An idle virtual machine with 32 EPYC vCPUs and 128 GiB. Each commit alternated with the release, baed4339. Cells list the runs in order, in percent of the bound unless they say otherwise; T is a timeout.
[Performance](../docs/performance.md) has the commands. The time did not suffice for all targets: those marked † keep an earlier figure, which did not alternate and was often a single run on a busy machine.

## Each target

| # | Goal | Median (worst) | Verdict, and what limits a miss |
|---|---|---|---|
| S1 | 80%; 90% for two minutes | `put` 91 (89); `get` 93 (86) | Met with runs of 30 s. No run of two minutes was made |
| S2 | 80%; a small read under 1 s | 69 (63); 1.1 (1.3) s. None fails | Missed. The disk is 84 to 93% busy, with 160 seeks per GB. The run had four cores, 72 to 79% busy; [earlier](figures-after-the-redesign.md) it had 71 and 0.83 s |
| S3 | 80%; twice the best peer | 82 (82); 1.3 times SeaweedFS. With `-seed 7`, 55 (42) | Met only on the tuned network; on the other, [followers fill some depots' links](forty-sites-on-one-machine.md#the-slow-pulls). Twice SeaweedFS is 126% of the bound |
| S4 † | 85% in every run | `put` 84 to 100; `get` 84 to 111, but 22 and 35 in two of eight | Missed. [An extent with all replicas on slow disks](following-a-delivery.md#rooflines) |
| S5 | 2 | 1.11 (1.13); with `-seed 7`, 1.48 (1.54) | Met |
| S6 † | 85% | 67 (65) | Missed. [Overhead, ramp and tail](repair-balance.md) allow about 76% in so short a run |
| S7 † | 1.5 | 5.0 | Missed. CUBIC keeps the queues full, and bare handshakes have 4.2 |
| S8 | 80; 80; 88% | 46 and 52; no valid run; 64 (53) | Missed, and **`writers` is below the release's 55 and 59**. [A cold start, duplicates and a tail](forty-sites-on-one-machine.md). Runs six times as long were not made |
| S9 | 85; 80; 75% | 84 (84); 72 (69); 69 (69) | Missed. The reads last only 12 to 18 s, so their start and tail weigh much; not traced |
| H1 | 0.9 | 1.05: 1,573 over 1,499 MB/s. The worst pair has 0.91 | Met |
| H2 † | 2; 1.2 | 1.5; 0.8 | Missed. [TLS and three replicas fill the cores](one-host-roofline.md#why-delivery-misses-h2) |
| H3 | 2.5; 9.5 s/GB | 2.2 (2.4); 11.2 (12.1) | Met for the client. The depots' cost is per byte: tmpfs, AES-GCM and sockets |
| H4 † | 85% at 10 Gbit/s | `put` 78 and 62 at 2.5 Gbit/s; `get` 50 | Not shown. The emulator cannot carry 10 Gbit/s |
| H5 † | 3.6; 7 | Tree: `put` 3.5, 6.0; `get` 3.8, 7.3. One file: 3.6, 6.1; 4.0, 7.8 | Met for `get`. Writers seem to [pass over idle local depots](shards.md#figures) |
| H6 | 70; 55% | 66 (64) †; 48 and 42 † | Missed. Each command pays [its round trips](round-trips.md) |
| H7 † | 2.7; 2 | 3.0; 3.1 | Met at 89b251f7. Today's rates are 11% and 4% below that series, on another machine and without the peer |
| M1 † | 1.3; none fails | 1.9 (2.1); none fails | The ratio is missed, [with no single cause](ranks.md#a-busy-group) |
| M2 † | 5 entries/s; 3 Mbit/s | 4.3 and 4.7; 0.8. With 2,000 uploads 4.1; 2.2 | Met |
| M3 † | 24 million | 23,700 | Met |
| M4 † | 15,000, flat within 20% | 23,470 (21,278) at 1 million; 20,483 (20,420) at 30 million | Met |
| M5 † | 10,000/s; 1.5 GiB; 10 s | 20,500; 1.2 GiB; 7.6 s | Met |
| M6 † | 2 s | 0.23 s; a catch-up moves 96% of the tables' size | Met |
| M7 † | 4 GiB; no lapse | 1.1 GiB; 0.61 L left | Met, on stub depots |

## Delivery, the peers and the first version

depotfs at aa78ff12 ran beside `disk`, MinIO beside b40f8a01, and SeaweedFS beside Garage, the release and its `disk`. b40f8a01 is the first version that delivered a run.

| `bench/hosts deliver` | `-duration` | `put` | Delivery | Fullest depot, times its share |
|---|---|---|---|---|
| aa78ff12 | 60 s | 82.3, 85.4, 85.6 | 81.1, 82.7, 83.5 | 1.14, 1.07, 1.14 |
| baed4339 | 15 s | 18.1, 19.4, 19.7 | 17.8, 16.6, 18.3 | 4.72, 4.54, 3.79 |
| b40f8a01 | 10 s | 25.2, 23.6, 25.2 | 22.7, 23.5, 24.3 | 1.59, 1.64, 1.71 |
| SeaweedFS | 40 s | 64.7, 63.6, 64.3 | 62.8, 62.4, 63.6 | |
| MinIO | 40 s | 48.7, 49.4, 49.7 | 47.8, 48.3, 48.2 | |
| Garage | 30 s | T, T, T at 150 s, with its start | | |

So the main job is 3.5 times as fast as in the first version here, but only 2.0 times [on 200 depots](delivery-timeline-final.md). In both, **the release was slower than the first version**, which spread its replicas over a site's depots. The sizes differ, which favors the longer runs:
the first version would gain a few points at 60 s. MinIO's runs had compared every byte and printed their figures when a timeout of 140 s interrupted their cleanup.

| `disk`, four cores | % of the bound | Slowest small read, s | Slowest renewal, s |
|---|---|---|---|
| aa78ff12 | 63.0, 69.0, 69.0 | 1.32, 0.57, 1.08 | 1.60, 0.88, 1.60 |
| baed4339 | T, T, T at 120 s | | |

## The last build, 90b180f3

Its `deliver` ran alone. Everything else ran beside the three scenarios of `bench/links`, and the release's three `bench/hosts` scenarios ran side by side, with a `-duration` of 15, 9 and 11 s.

| Work | baed4339 | 90b180f3 |
|---|---|---|
| `deliver`: `put`; delivery | T at 110 s, 23.9, 27.4; T, 22.4, 22.8 | 85.5, 86.4, 85.1; 81.6, 83.3, 81.8 |
| Its fullest depot | T, 2.38, 2.49 | 1.10, 1.13, 1.11 |
| `deliver -seed 7`: `put`; delivery | | 57.1, 62.9, 44.2; 54.7, 62.5, 42.4 |
| `spread`: `put`; `get` | 14.8, 14.8, 14.8; 55.6, 43.6, 38.4 | 91.0, 90.8, 88.8; 85.8, 93.6, 93.2 |
| `unequal`: `put`; `get`; at a slow site | 38.9, 38.1, 38.1; 74.0, 70.6, 67.5; 60.3, 68.2, 57.4 | 84.2, 85.2, 83.6; 71.8, 69.0, 74.6; 68.8, 82.4, 69.2 |
| `bench/catalog -count 300000 ingest`, files/s | 17656, 20574, 20177 | 19637, 20110, 17168 (its cleanup timed out) |
| `lossy`: `put`; `get`, % of iperf3 | 43, 45, 47; 77, 80, 79 | 43, 34, 39; 75, 82, 76 |
| `outputs-depots`, delivery, % of iperf3 | 23, 30, 31 | 26, 23, 24 |
| `site-cache`, link times: one reader; eight | 1.28, 1.21, 1.23; 1.26, 1.23, 1.20 | 1.25, 1.36, 1.41; 1.24, 1.27, 1.24 |

The last three rows shared six cores, and both versions are far below their earlier `put` (75%) and `outputs-depots` (40%), so they were probably starved. The new build also had busier neighbors.
**It is behind the release in them, and whether that holds with enough cores is open.** On idle cores the release saves into an empty catalog as fast as the new build; its 8,500 files/s were from five shared cores.

## One machine, forty sites and one link, 76f7067d

In the first round of 76f7067d (*), the vCPUs waited 3,518 s for the host, of 11,900. In the others they waited 6 to 252 s.

| Work | baed4339 | 76f7067d |
|---|---|---|
| One file: `put`; `get`, MB/s | 477, 402, 490; 2696, 2602, 3038 | 1573*, 1844, 1363; 2661*, 2896, 2462 |
| Its `put`, CPU s/GB: all; client; depots | 15.6, 18.8, 14.8 | 13.9, 13.3, 15.1; 2.24, 2.18, 2.39; 11.2, 10.7, 12.1 |
| Its `get`, CPU s/GB | 6.3, 7.0, 5.8 | 7.3, 7.0, 7.4 |
| 32 files: `put`; `get` | 1585, 1317, 1718; 4285, 3776, 4385 | 1367*, 1868, 1499; 3393*, 3560, 3152 |
| 64 KiB: `put`; `get`, files/s | 8883, 7992, 9802; 21901, 19367, 24140 | 8130*, 10258, 8177; 16527*, 19318, 16092 |
| Range reads after 32 files, p99 ms | 44, 32, 30 | 54*, 48, 59 |
| `new-process`, 100 MiB: `put`; `get`, s | 3.80, 3.40, 3.59; 2.32, 2.41, 2.41 | 8.31*, 3.67, 3.43; 2.49*, 2.34, 2.35 |
| The same for 1 kB, round trips | 8.6, 8.5, 8.5; 5.3, 5.4, 7.4 | 10.4*, 8.6, 8.6; 8.4*, 5.4, 5.4 |
| `lossy`, `site-cache`, `outputs-depots` | T at 100 s in every run | The same |
| `broadcast`: `put`; delivery | 73, 70, 78; 63.7, 63.0, 63.8 | 54*, 75, 77; 53.2*, 64.3, 72.1 |
| `writers` | 55.0, 59.4 | 45.6, 52.3 |
| `peak` | 57.8 | T* at 140 s, of which the setup needs about 70 |

**Downloads in memory are slower than the release's:** by 21% for 32 files, and by 25% for small files, in the medians. The cause was not traced in this series.

## Too few cores, again

| 3c72be76, `-scale 0.5`, side by side | Cores | baed4339 | 3c72be76 |
|---|---|---|---|
| `writers -duration 30s` | 10 | 47, 56, 57 | T, T, 32 |
| `peak -duration 12s`, with [its mistake](forty-sites-on-one-machine.md) | 14 | 24, 27, 31 | 18, 21, 19 |
| `broadcast -duration 50s` | 8 | 48, 60, 61 | T, T, T |

Alone on 32 cores, one run each: `writers -duration 20s` 56 for the release, 49 for 3c72be76 and 57 for c45e02a0; `broadcast -duration 30s` at `-scale 1`, 63 for the release and 69 for c45e02a0; at `-scale 0.5`, 45 for 3c72be76.
Three `deliver -duration 40s` of c45e02a0 side by side, on ten or eleven cores each, reached 47, 41 (`-seed 7`) and T (`-seed 3`). Their cores were only 71 to 75% busy, so that is no sign of enough cores.

**A hang.** SIGTERM to the process group of `bench/hosts` ended the emulator, while its child kept an inherited `/dev/fuse` open. Every loop device then blocked until that connection was aborted.
The emulator now outlives SIGTERM, and its child inherits no such descriptor.
