# Every run beside the release, after the data path's redesign

An idle virtual machine with 32 EPYC cores without AVX-512, and 128 GiB. The release, baed4339, alternated with the new commit. [Performance](../docs/performance.md) has the commands and the medians;
the [earlier page](figures-before-the-redesign.md) is kept whole. Each cell lists the runs in order.

## One machine, 31fa778b

Each commit ran its own `bench/deliver -runs 1`. The host delayed the first run of each commit, and less so the others.

| Work | baed4339 | 31fa778b |
|---|---|---|
| One file: `put`; `get`, MB/s | 458, 474, 474; 2652, 2759, 2895 | 1865, 2008, 1941; 2299, 3063, 2941 |
| Its `put`, CPU s/GB: all; client; depots | 16.05, 14.80, 15.11 | 13.31, 12.20, 12.85; 2.21, 2.04, 2.13; 10.70, 9.82, 10.34 |
| Its `get`, CPU s/GB | 6.72, 7.23, 6.31 | 7.94, 6.67, 6.33 |
| 32 files: `put`; `get` | 1357, 1469, 1616; 3765, 4118, 4025 | 1544, 1813, 1936; 3697, 4979, 3339 |
| Their `put`, CPU s/GB: all; client; depots | 16.77, 15.87, 15.43 | 15.05, 13.17, 13.12; 2.67, 2.44, 2.05; 11.48, 10.08, 10.39 |
| SSD: `put`; `get` | 463, 885, 898; 464, 1374, 2093 | 808, 772, 590; 924, 1608, 900 |
| Its `get`, CPU s/GB | 6.47, 7.49, 6.78 | 9.15, 7.91, 9.22 |
| 64 KiB: `put`; `get`, files/s | 7176, 7985, 9388; 18214, 22443, 22388 | 7082, 8599, 8969; 15227, 25390, 20836 |

## One link, 31fa778b

The new `bench/links -runs 3 -binary OLD,NEW` ran five scenarios at once, with a timeout of 310 s. That cut off the last run of `lossy` (its interrupted `put` printed 166%, which is discarded),
half of `site-cache`, and the end of the last run of `outputs-depots`, after its times but perhaps before its comparison of bytes.
`watch-depots` failed in its first trial, which was the release's; the message was not kept.

| Figure | baed4339 | 31fa778b |
|---|---|---|
| `lossy`: `put`; `get`, % of iperf3 | 75.0, 75.4, 73.5; 83.8, 85.6, 85.8 | 76.2, 76.2; 77.0, 85.3 |
| 100 MiB: `put`; `get`, s | 3.91, 3.36, 3.64; 2.05, 2.23, 2.26 | 3.59, 3.43, 3.36; 2.38, 2.25, 2.38 |
| 1 kB: `put`; `get`, round trips | 8.57, 8.56, 8.57; 5.40, 5.40, 7.42 | 8.52, 8.64, 8.46; 7.46, 7.49, 7.45 |
| `site-cache`, link times: no depots; one reader; eight | 1.12, 1.19; 1.19, 1.19; 1.22, 1.22 | 1.27; 1.25; 1.32 |
| `outputs-depots`, delivery, % of iperf3 | 40.3, 42.7, 36.3 | 38.1, 39.2, 41.9 |

## Sites of many hosts, b5086211: too many scenarios at once

Six sequences of `bench/hosts` scenarios ran side by side on four to six cores each, with 285 s for each sequence. The plan assumed three cores for a delivery. Instead the machine used 7,200 to 7,500
CPU seconds in each round of 310 s, against 2,600 for the release and the peers. Memory was not recorded, and may have been short too. Every round after the first timeout was itself ended at 310 s, so processes
or mounts of an earlier round may have remained. **These runs do not separate the product from the machine.** Run one scenario at a time instead. T is a timeout; a dash is a run that never started.

| % of the bound | baed4339, 15 s | b5086211, 30 s |
|---|---|---|
| `deliver` (60 s for b5086211): `put`; delivery | 11.0, 15.3, 14.9; 10.6, 14.9, 13.7 | T, 25.9, 25.2; T, 25.5, 24.6 |
| Its fullest depot, times its share | 5.41, 3.84, 2.72 | T, 1.22, 1.15 |
| `disks`: `put`; `get` | 23.3, 14.4, 22.8; 49.0, 54.8, 61.6 | 26.4, 41.6, 39.0; T, 84.3, 87.1 |
| `spread` (100 s for b5086211): `put`; `get` | 14.8, 15.7, 15.5; 55.1, 64.9, 65.9 | T, T, T |
| `unequal`: `put`; `get`; at a slow site | 38.0, 41.0, 39.7; 74.4, 75.2, 68.3; 54.3, 69.2, 57.9 | 62.2, 61.1, 57.4; 86.2, 82.6, 81.9; 74.3, 71.1, 51.5 |
| `disk`; its slowest small read, s | | 73.8, 69.3, 71.1; 0.72, 0.83, 0.55 |
| `put-slow-site`: healthy; faulty over healthy | | 35.9, 34.2, 31.5; 56.5, 75.7, 100.3 |
| `get-slow-site`: healthy; faulty over healthy | | 74.9, 83.0, 83.0; T, 85.5, 90.8 |
| `put-slow-depot`, after 70 and 80 s; `get-slow-depot`, after 94 s | | -, T, T; -, -, T |
| `small-reads`: p99 when idle, s; times that in a delivery | | T, 0.55, 0.50; T, 18.5, 10.3 |

`deliver -seed 77` and `watch-depots` never started. Beside the release, SeaweedFS delivered at 61.1, 63.7 and 59.0%, and MinIO at 46.8, 47.8 and 48.6%.

One `deliver -duration 30s` of 10f591fd then ran alone, on all cores of another machine at a load average of 15. Its `put` reached 76.2% and its delivery 66.3%, and the fullest depot had 1.12 times its share.
It took 533 CPU seconds in 56 s, 311 of them in the kernel, with the emulators and the setup. So a delivery needs about ten cores, and six were too few.

Three more single runs of 10f591fd, side by side: `deliver -duration 40s` on ten cores, 71.3% (`put` 78.6%); `disks` on seven, 80.7% and 87.1%; `spread` on five, 89.3% and 87.3%.
The emulator alone took 2.8 cores during the delivery.
