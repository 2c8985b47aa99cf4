# One stream limit for `put` and `get`

## Problem

`put` started with 8 streams and `get` with 16, and neither went lower. With [100 clients on full links](many-clients.md) they reached
42% and 39% of the links, against 83% and 85% with one stream each. One client at 80 ms needs 15 to 35. Each direction also had a
controller of its own: [Little's law](upload-streams.md) and [hill climbing](download-scheduling.md).

All figures are from virtual machines joined by tunnels with BBR and 60,000-byte packets, each capped at 500 Mbit/s. "100 clients" is
the set-up of [the first release's figures](first-release-figures.md#many-clients), as a percentage of 618 MB/s. "Wide area" is a 2.12 GB run at 80 ms
and 0.1% loss with three followers, for which the link needs 34 s.

## Which signal

| Signal | Outcome |
|---|---|
| Whether more streams add goodput | Not enough, by reasoning: on a shared link every added stream gains its owner something |
| A low rate per stream | Not built: throttled depots look the same, and they need more streams |
| Retransmissions | Not built: only the sender counts them, and a depot's handler ends while its reply is still in the socket buffer |
| Time to a request's first byte | Not built: it includes handshakes and the depot's disk, and a chain's first hop is local |
| **Duration of a TCP handshake, against its recent minimum** | Chosen. A kernel answers it, it is the same for both directions, and it needs no change of protocol |

A delay does not say which direction is full, or whose traffic fills it. So a queue lowers the limit only to a share that is
proportional to the client's goodput and round-trip time. Little's law remains for bottlenecks that have no network queue: CPUs and disks.

## 100 clients

| Variant | `put`, % | `get`, % |
|---|---|---|
| Fixed 1 stream | 89, 91 | 84, 90 |
| Fixed 2 | 88 | 86 |
| Fixed 3 | 82 | 74 |
| Start at 2, x1.5 per clear probe from 40 ms; reads from the client's own site count as clear | 81, 80 | 79, 79 |
| Probes from 100 ms, and the own site is probed too | 78, 88 | 84, 85 |
| x1.25, a 4 ms threshold for the first samples, stragglers replaced from 1 s at the end | 91, 86, 89 | 82, 87, 89 |
| The same, but a straggler waits for twice the raised stall timeout again | 83, 84, 83 | 82, 86, 83 |
| **A straggler at the end waits 2 s** | 89, 88, 91, 86, 91, 88 | 81, 81, 85, 84, 85, 87 |

The first variant grew too early: chains spend their first 100 ms in handshakes, so the links still looked idle. A client that starts
later takes a queue for distance, which is why any variation among a path's first samples counts as a queue. In the 78% run, false stalls
had raised the stall timeout, and the last transfer of the slowest client then waited 6.7 s on idle links.

False stalls remain in the first seconds, before any transfer has shown how long a silence is normal: 334 of 2,509 transfers in the second
variant. A longer first timeout would remove them at the cost of every dead depot, and [gained nothing](many-clients.md) earlier.

## Wide area: where the seconds went

- **The reference was wrong.** iperf3's 512 Mbit/s is more than the 500 Mbit/s cap. Its sender counts the socket buffers: with 32 streams
  for 12 s it reported 558, and its receiver 485.
- **Start, about 1 s:** two manager requests, then handshakes hop by hop.
- **Idle link, 2 to 3 s.** The writer's interface sent 50 to 63 MB in each second, of a possible 63. BBR overruns this link's queue, a
  third of the packets are sent again, and streams wait for retransmission timeouts.
- **Bytes sent twice, 0.5 to 1.3 s.** A follower's downlink is full, so it drops packets that have already crossed the writer's uplink.
- **Stragglers, 1 to 2.5 s.** They were cancelled after 2 s, and repeated on new connections in another 1.3 s.
- **Commit, 0.5 to 0.8 s:** the last registration, the commit and the close, in turn.

| Variant | `put`, s | Outcome |
|---|---|---|
| Before (about 18 streams) | 40.7 | |
| At most 6, 9, 12 streams | 49.6, 45.5, 43.6 | The guess that fewer streams, with less loss, are faster was wrong |
| Starts spread evenly over a transfer's duration | 41.4, 41.4, 42.5, 43.8 | Dropped |
| The client paces its bytes at a known 60 to 63 MB/s | 40.1, 39.5, 40.9, 39.8 | Dropped: up to 60% fewer retransmissions, but no faster even with the rate given |
| Cancel stragglers from 1 s, with the peak of recent goodput for the share | 42.6, 40.3, 38.9, 48.6, 41.7, 44.8 | Dropped: it cancelled its own retries, and the limit jumped to 80 |
| Hedge stragglers on idle chains; share of 16 round trips | 40.4 | |
| Share of 20, hops in any order | 39.5, 40.1, 39.1, 40.7 | 2,192 to 2,204 MB on the uplink |
| Share of 20, the slower site last | 40.1, 37.9, 41.4, 38.8, 38.4 | 2,159 to 2,193 MB |
| **Share of 28** | 39.9, 38.0, 37.5, 37.0 | The link is full in nearly every second |
| Goodput estimated as streams in flight x rate | 53.9, 62.9, 48.6 | Dropped: the limit swung between 4 and 206. The simulated test failed too |

Hedges were not timed alone. With them, the time from the link's last full second to the last transfer was 1 to 3 s, at 0.2 to 2.2% more bytes.

One follower lost 4 s because its hedge was cancelled: it started 576 KiB behind a slow request, which counted as redundant although
it was catching up. A hedge that is faster than the leader is now kept.

## The share of `get`

I guessed that `get` needs a smaller share, having no chain and no fsync to wait for, and first gave it 14 round trips. No comparison
separates the values, so both directions use 28.

| Work | Smaller share | 28 |
|---|---|---|
| 1 GiB alone, s | 10: 19.8, 20.3; 16: 20.3, 20.0 | 20.2, 19.6, 20.7, 20.2, 19.8, 19.3 |
| 100 clients, % | 14: 84, 81, 87, 84, 84, 86 | 85, 81, 82, 86, 85, 84 |
| Delivery of 4.3 GB, % of 494 Mbit/s | 14: 82, 89, 91, 88 | 88, 86, 90, 89 |

In the 82% run the follower lost 10 s in its first 20 s, with no trace. One possible cause was fixed afterwards: with one local and one
remote path probed, the local round trip was taken as typical, which makes the share one stream.

## Result

The first two columns alternated on one cluster, with `get`'s share at 14. The last is the final code.

| Work | Before | After | Final |
|---|---|---|---|
| 100 clients, `put`, % | 38, 45, 46 | 89, 88, 84 | 86, 87, 83 |
| 100 clients, `get`, % | 39, 59, 26 | 83, 80, 82 | 86, 84, 84 |
| 4.3 GB with followers, `put`, % of 494 Mbit/s | 82, 88, 86 | 95, 94, 93 | 88, 92, 93 |
| Its delivery, % | 82, 87, 85 | 82, 89, 91 | 86, 90, 89 |
| Delivery with dead depots and a lost site, % | | 87, 88, 77 | 77, 85, 80 |

The final `put` is slower than the one before it, so the follower's larger share may cost the writer 2%. Three runs do not settle that.

| Cost elsewhere | Before | After |
|---|---|---|
| **One `get` of 1 GiB at 80 ms, s** | 19.1, 19.0 | 20.6, 20.0 |
| `cat` of 16 MiB from a new process, median of six, s | 2.0 | 2.3 |
| Loopback `put` of 2 GiB on 16 cores, four runs, MB/s | 1,316 to 1,391 | 1,254 to 1,424 |
| Loopback `get` | 2,055 to 2,209 | 2,070 to 2,220 |
| `bench/wan`, 2 GiB on 4 cores, medians of six, `put` and delivery, s | 46.9, 47.8 | 44.1, 47.0 |
| `bench/wan` at 10 Gbit/s, 4 GiB, one run, `put` and `get`, MB/s | 152, 765 | 241, 686 |

**Missed:** a lone wide-area `get` is 1 s slower. Two probes delay all but two streams by 0.18 s, and the limit dips to 9 during the first
requests, because the ceiling decays before goodput is known. That explains about half. Counting the bytes of unfinished requests
towards goodput is untried.

Also open: a 1 GiB `put` pinned to three remote sites took 27 to 32 s (28 and 30 before), where the link needs 17.
