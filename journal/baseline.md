# The baseline

The first version that delivered a run is tagged `baseline`: commit `b40f8a01f2ec153d715832d10eb4ed10adf221c7`. It already had
forwarding chains, batching, hedging and `get --follow`, so the comparison shows only the later tuning.

`go run ./bench/deliver -scratch /dev/shm -runs 1 -warm-memory 20GiB` ran on it and on `070daed` alternately, three times each,
on a 32-vCPU AMD EPYC virtual machine that ran nothing else. The run is 4 GiB, with three readers. Cells list the runs in order.

| | `baseline` | `070daed` |
|---|---|---|
| Time to saved, s | 2.85, 2.91, 2.36 | 2.63, 1.95, 1.96 |
| Delivery, s | 4.35, 4.24, 3.64 | 3.91, 3.12, 3.11 |
| Delivery with `-follow`, s | 4.20, 3.91, 3.47 | 3.82, 3.38, 2.97 |
| CPU of put, s/GB | 14.4, 14.7, 13.3 | 14.2, 11.9, 12.1 |
| CPU of get, s/GB | 4.9, 4.6, 4.3 | 4.4, 4.1, 4.0 |
| Range read p99, 100 readers, ms | 53, 50, 31 | 50, 75, 67 |
| 5,120 files of 64 KiB on disk: put, s | 0.85, 0.78, 0.83 | 0.66, 0.65, 0.61 |
| The same, get, s | 0.45, 0.40, 0.33 | 0.32, 0.34, 0.28 |

The host was busy during the first runs: the vCPUs waited 70 and 62 s for it in the first pair, 43 and 15 s in the second, and
under 2 s in the third. The medians therefore overstate the gain in delivery time (26%). The third pair gives 15%.

Range reads on loopback seemed worse at p99 (see "Range reads again"). In the `-follow` runs, which end with the same reads, they
were 39, 58 and 57 ms against 58, 61 and 55 ms.

## The final version

The same commands on `ea90313`, with the small files after `-warm-memory 2GiB`. The vCPUs waited 1 to 22 s for the host per run.

| | `baseline` | `ea90313` |
|---|---|---|
| Time to saved, s | 2.65, 2.28, 2.41 | 1.94, 1.94, 1.86 |
| Delivery, s | 3.97, 3.47, 3.69 | 3.14, 3.11, 2.99 |
| Delivery with `-follow`, s | 3.39, 3.17, 3.39 | 3.03, 2.98, 2.86 |
| CPU of put, s/GB | 15.0, 13.3, 13.9 | 11.9, 12.3, 11.8 |
| CPU of get, s/GB | 4.9, 4.4, 4.4 | 4.4, 4.2, 4.2 |
| Range read p99, ms | 54, 50, 44 | 36, 39, 48 |
| The same after `-follow`, ms | 50, 43, 49 | 55, 55, 63 |
| 5,120 files of 64 KiB on disk: put, s | 0.67, 0.85, 0.83 | 0.70, 0.66, 0.82 |
| The same, get, s | 0.35, 0.37, 0.34 | 0.33, 0.28, 0.30 |

Delivery takes 16% less time at the median, although `get` now syncs. The range reads' p99 is better in one series and worse in the
other; it mostly samples a new client's 100 TLS handshakes.

After the last two fixes (`41f7b94`), delivery took 3.25, 3.16 and 3.05 s, alternating with 3.73, 3.57 and 3.69 s for `baseline`: 14% less.
On `03d6b08`, which checks the disk reserve at each write, it took 3.09, 3.12 and 3.16 s, alternating with 3.86, 3.58 and 3.38 s: 13% less.

## Two late guesses about the CPU cost

A fifth of the nodes' profile is kernel wake-ups, so we suspected idle Go threads, and BBR's pacing timers on loopback. With a 2 GiB
file on a busy machine (median of three), a put cost 11.2 s/GB unchanged, 11.3 with `GOMAXPROCS=4` on the nodes, and 11.0 with Reno.
Neither is the cause.

## Range reads again

The same load, on 16 files of 128 MiB, ran five times alternately against a cluster of each version, on 16 cores. p99 in ms:

| | New client | The same client again |
|---|---|---|
| `baseline` | 37, 37, 35, 37, 41 | 24, 24, 24, 25, 28 |
| Just after `623a073` | 36, 31, 34, 35, 41 | 23, 21, 20, 27, 27 |
| The benchmark reuses its buffers | 30, 34, 28, 31, 44 | 23, 19, 23, 23, 24 |
| That, and `GOGC=800` | 38, 31, 31, 34, 35 | 20, 19, 22, 21, 30 |

The difference did not reproduce. The benchmark uses a new client, and the first read of each reader is exactly 1% of the reads.
Those wait for 100 simultaneous TLS handshakes (median 29 to 41 ms), so its p99 mostly samples that burst. The rest is queueing:
100 readers without pauses kept the cores 70% busy. **Wrong guesses:** garbage collection (last row), and the segment cache's mutex,
which has a quarter of the contention: starting fetches outside it gave 19 to 28 ms against 18 to 24 ms.
