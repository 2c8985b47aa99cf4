# What each part of the write path gains

[Late binding](late-binding.md) left two regressions against 19b02c2, and many rules that had been measured only together. One build had a switch for each variant below.
Two changes were kept: a window of constant duration, and connections in advance to the depots that an upload will use. **Neither regression is cured.**

## Rules removed one at a time

`go test ./internal/transfer/upload/replicate -run SimulatedNetworks -networks N -v`. Cells are mean percentages of the bound: short runs on a new cluster, short runs again, and long runs.
The simulation is not deterministic. The two unchanged rows show that the middle figure varies by nine points.

| Variant | N | Forty sites | Drawn networks | Decision |
|---|---|---|---|---|
| Unchanged | 3 | 66, 77, 93 | 69, 71, 90 | |
| Unchanged | 5 | 69, 86, 93 | 68, 77, 89 | |
| A window of 2 s, which ignores the pool's queues | 3 | 69, 84, 93 | 71, 84, 89 | Rule deleted |
| Batches at slow sites count in full toward the window | 3 | 70, 86, 93 | 67, 81, 89 | Rule deleted |
| **Both, with 2.5 s** | 5 | 67, 83, 93 | 66, 77, 90 | Kept |
| That, and a site without a rate ignores its outbound queue | 5 | 71, 82, 93 | 60, 76, 91 | Dropped |
| No preference for relays without a writer | 3 | 75, 81, 81 | 69, 75, 74 | Rule kept |
| Admission ignores the outbound queue | 3 | 76, 88, 94 | 68, 74, 84 | Rule kept |
| No refusal for a long queue | 3 | 73, 80, 93 | 45, 58, 74 | Rule kept |
| Writers do not tell their depot their rate | 3 | 60, 75, 81 | 69, 76, 89 | Rule kept |
| No site is passed over for being twice as slow | 3 | 65, 85, 93 | 68, 67, 82 | Rule kept |
| A first window without the upload's share | 3 | 66, 83, 93 | 62, 83, 88 | Rule kept |
| No resend in place of a slow source | 3 | 68, 75, 93 | 64, 65, 90 | Unclear; rule kept |
| Duplicates are always eager | 3 | 68, 84, 93 | 70, 75, 89 | Rule kept: eager duplicates raised the traffic on real machines |

The first guess was that the two deletions gained eight points for short runs. The second unchanged series showed that to be noise.
Three alternating runs of `bench/links`, with these three scenarios side by side on an otherwise idle 32-core machine, show no cost either. The sizes assumed a link of 60 MB/s.

| Seconds | Before the two kept changes | After |
|---|---|---|
| `unequal -scale 0.3`, `put` | 16.0, 16.8, 16.4 | 15.1, 17.4, 15.8 |
| `lossy -scale 0.2`, `put` | 20.6, 21.1, 18.9 | 19.5, 19.9, 18.4 |
| `outputs-depots`, delivery | 35.3, 33.4, 35.2 | 32.6, 33.0, 36.1 |

In 100 runs, `TestWritersUseMostOfAllLinks` had a median of 0.845, a standard deviation of 0.017 and a minimum of 0.768 before, and 0.841, 0.020 and 0.767 after. Its limit is 0.7.

## A put of 100 MiB

`bench/links new-process`, with seven variants side by side on such a machine, sharing one disk. Median (worst) seconds; differences below 0.2 mean little.

| Runs | Variant | Seconds |
|---|---|---|
| 8 | 19b02c2 | 2.95 (3.40) |
| | Unchanged | 3.45 (3.91) |
| | All extents open at once, and four batches queued at a site without a rate | 3.44 (3.76) |
| | That, and the site with fewer transfers is chosen | 3.50 (3.80) |
| | That, and eight streams for every pull | 3.28 (3.49) |
| | Instead, twice as many connections in advance | 3.25 (3.56) |
| | Both | 3.17 (3.53) |
| 12 | 19b02c2 | 2.97 (3.44) |
| | The constant window, and twice as many connections in advance | 3.29 (3.67) |
| | That, and both later hops pull from the first depot | 3.42 (4.76) |
| | Instead, writeback after each MiB | 3.60 (4.20) |
| | That writeback, and a free stream stays with its depot | 3.30 (4.21) |

The longer queue at sites without a rate cut short runs on new drawn networks from 62% to 44%, and eight streams [delay readers](forty-machines.md#readers-beside-replicas). The connections in advance were not doubled, but moved to each site's first depot.
Alternating by fours with 19b02c2, 12 runs then took 3.23 (4.13) s against 2.93 (3.45). That build still had the dropped rule for outbound queues.

Traces show the rest. An offer costs a round trip before the first write, each later hop commonly ends up to 0.4 s after its source, and the worst runs wait for one hop that ends a second or more after all others.

## Sixteen outputs

Single runs of `outputs-depots`, three or four side by side. The unchanged build took 31 to 40 s in different series, so each variant is given against its own series. None was kept.

| Variant | Seconds | Unchanged |
|---|---|---|
| Readers avoid the writer's site, which then sends 843 MB instead of 990 | 33.8 | 31.3 |
| That, and one site takes every first pull, in order, with requests of 128 KiB | 36.4 | 31.3 |
| Readers avoid that site, and all extents are open at once | 37.0 | 40.4 |
| Connections for loads close after 300 ms of idle time, to discard a low slow-start threshold | 40.0 | 40.4 |

## One machine

Single puts of 4 GiB with `bench/deliver`, on an idle 32-core machine:

| Variant | MB/s | CPU s/GB | 19b02c2 in that series |
|---|---|---|---|
| Unchanged | 1,855, 1,897 | 12.5, 12.4 | 2,319, 2,279; 10.8, 10.6 |
| A window of at least 512 MiB | 1,943 | 12.6 | |
| That, and a `baseSendStreams` of 16 | 2,147 | 12.3 | |
| That, and one stream for each replica | 2,131, 2,089 | 12.3, 12.7 | |
| That, and each pull waits until its source is sealed | 1,873 | 12.5 | |
| The constant window | 1,929, 1,808, 1,771 | 12.6, 13.0, 13.3 | 2,072, 2,182, 2,231; 11.8, 11.2, 11.2 |
| That, and a `baseSendStreams` of 16 | 1,865, 1,990, 1,940 | 13.3, 12.6, 13.0 | |

More streams use more cores, but no variant lowers the cost of a byte: the [three extra reads](depot-data-path.md#fills-and-pulls) remain. Sixteen streams have not been measured on wide-area links, and were not kept.
