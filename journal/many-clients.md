# One hundred clients on full links

The defaults described here were later replaced by an [automatic limit](stream-limit.md).

## Problem

With 100 clients of 40 MiB each on 1,000 depots, and every machine capped at 500 Mbit/s, the links allow a put in 20.3 s and a get in
6.8 s. The median client came close, but the slowest took two to four times as long. The set-up is in
[the first release's figures](first-release-figures.md#many-clients). Its tunnels use BBR and 60,000-byte packets, and dropped heavily: one client
machine counted 642 repeated SYNs for 4,988 connections, and 3,366 retransmission timeouts.

## Tried: a limit on TCP's retransmission backoff

The slowest times looked like sums of doubling timeouts, so every connection got `TCP_RTO_MAX_MS` = 1 s. Cells are the median and the
slowest time in seconds, with the number of clients that took part: a machine whose put overran missed the next start time.

| Version | put | get |
|---|---|---|
| Unchanged | 26.3, 44.3 (100); 17.7, 30.5 (70); 19.7, 33.1 (80) | 9.2, 29.4 (40); 9.1, 27.3 (70); 8.5, 29.1 (80) |
| Backoff limited | 25.2, 61.8 (100); 23.7, 51.7 (90); 24.5, 51.5 (90) | 8.2, 26.7 (30); 9.1, 22.7 (80); 8.6, 23.7 (60) |

The guess was wrong: gets kept their tail, and puts got worse. The change was dropped. The manual's uncapped row was measured with
the change still in the binary; it has no such tail.

## The cause: too many streams

The benchmark now runs one phase per invocation, so every run below has all 100 clients. Ten clients share each link, and each starts
with 8 streams (`put`, three hops each) or 10 (`get`, one per extent).

- **The links are fine.** iperf3 between all 100 pairs of machines for 8 s, one stream each, totals 618 MB/s.
- **Plain TCP has the same tail.** With 10 streams and 40 MiB per pair, iperf3's median pair took 7.1 s and its slowest 19.2 s (one run).
- **`get`:** the links were nearly idle after 8 s. A log of every request showed that the last ones had never been hedged: they averaged
  0.18 to 0.4 MB/s, and were compared with a sixth of the 1 MB/s that their peers had reached on the full link. In an earlier sample,
  `ss` showed BBR pacing such a connection at 3.6 Mbit/s on an idle link.
- **`put`:** 1,000 extents took 2,515 transfers. Packet loss looked like stalls, so partial transfers were discarded. The false stalls
  raised the stall timeout to 32 s, and a straggler is replaced only after twice that. Uneven site load is minor: in a later run most
  depot machines received at their cap for 27 s, where 20 s of data was needed.

## Options

One run each unless more are listed; seconds for the median and the slowest client. Differences of a few seconds in the slowest are noise.

| `get` | Median, slowest | Outcome |
|---|---|---|
| Unchanged | 8.6, 23.7; 8.6, 29.6; 8.1, 27.8 | |
| With 8 or fewer requests in flight, hedge any that is slower than its peers | 7.6, 13.4 | Kept; see [download scheduling](download-scheduling.md). This build also had separate local and remote baselines |
| Scale the expected rate by the fall in concurrency, and hedge after 1.2 s | 7.6, 13.7 | Dropped: no better, and more state |
| Scaled rate, at most 4 streams | 7.1, 9.2 | |
| Scaled rate, at most 2 streams | 6.8, 9.6 | |
| Kept hedge, `max_streams` 2 | 7.0, 9.2 | |
| Kept hedge, `max_streams` 1 | 6.9, 8.5 | Kept as a setting |

| `put` | Median, slowest | Outcome |
|---|---|---|
| Unchanged | 27.3, 41.7 | |
| A: replace stragglers regardless of the raised stall timeout, sooner as streams go idle | 28.9, 37.9 | Dropped: 3,198 transfers, and a worse median |
| The same age limit, comparing with the best recent rate instead of the median | 29.2, 37.8 | Dropped |
| A, with an initial stall timeout of 4 s | 29.1, 39.1 | Dropped. The guess that the first second's false stalls are the main loss was wrong |
| A, and 2 streams while the stall timeout is raised | 24.0, 33.0 | Not kept; see below |
| Start at 2 streams instead of 8 | 22.8, 26.6 | Not kept; see below |
| A, at most 2 streams | 23.6, 26.1 | |
| `max_streams` 1 | 20.4, 23.5 | Kept as a setting |

## Decision

Fewer streams gain far more than any tuning of timeouts, so `max_streams` lets a site with many clients on one link ask for that. The
defaults stay. Starting at 2 streams would add two rounds of growth to every wide-area upload, and falling to 2 after a false stall would
throttle a single client on a lossy link. Neither cost was measured, and the gain may be smaller on a real network, where TCP's minimum
window is 40 times smaller than with these 60,000-byte packets. Measuring both at a 1,500-byte MTU is the next step towards an automatic limit.

## Final runs

One build, alternating settings; median and slowest seconds.

| `max_streams` | `put` | `get` |
|---|---|---|
| unset | 27.9, 48.1; 26.7, 41.6; 27.4, 57.6 | 7.6, 13.4 (from above); 7.7, 22.9; 7.7, 14.1 |
| 1 | 21.5, 27.5; 20.9, 24.7; 19.8, 23.7 | 6.8, 8.0; 6.8, 8.0; 6.8, 7.7 |

The third default `put` overran into the following `get`, which lost ten clients and is left out. The one client at 22.9 s is unexplained.
In all these runs only the client's block hashes checked the downloads: the benchmark's own comparison stopped at the modification time of
the regenerated source.

Two more gets, with that comparison corrected, matched byte for byte: 7.9, 22.6 by default and 6.7, 8.0 with one stream. Default gets of
160 MiB took 34.6, 68.6; 33.7, 88.3; 34.0, 70.2 (the last also compared). They started 42 s apart, so each of the first two tails competed with
the next run; the third had idle links until 64 s. The guess that a longer get would hide the tail was wrong, and hedging still misses
some slow connections. A default put of 160 MiB took 86.7, 98.0.
