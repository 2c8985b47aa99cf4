# One link layer

## Problem

With Linux's defaults, CUBIC and 1,500-byte packets, 400 Mbit/s at 80 ms and 0.1% loss gave `put` 19% and `get` 28% of the link. One
connection carries 6 to 7 Mbit/s there, and the [old limit](stream-limit.md) stayed at 9 to 16. It sized the limit from the best rate that
a stream had shown, and a new connection in slow start is three times faster than an old one on a lossy path. The benchmark hid
this: `bench/wan` used the host's BBR and 9,000-byte packets.

Unless stated, figures are single runs on separate virtual machines at 80 ms with CUBIC, joined by software tunnels whose speed varies.
"Lossy" is the path above, where iperf3 carries 386 Mbit/s. "Unequal" is 1 Gbit/s with two of six sites at 100 and 50 Mbit/s a machine.

## The emulator

The old one read one packet at a time, and charged the uplink and the downlink together. The new one has a queue at each, and takes whole
bursts from a TUN device with segmentation offload. On 8 idle cores, iperf3 through a chain of three hops gets 379 of 386 Mbit/s on the
lossy path, and 4,002 of 4,000 with large packets. With a cluster on the same 8 cores it lags by over 5 ms, which looks like a queue:
a `put` stayed at 1.5 of 4 Gbit/s. So tuning was done on separate machines.

## Transport

One sender and one receiver on the lossy path, TLS over TCP against quic-go 0.66, in Mbit/s and the receiver's CPU seconds per GB:

| Connections | TCP | QUIC |
|---|---|---|
| 1 | 7; 16 | 5; 121 |
| 12 | 87; 17 | 105; 46 |
| 96 | 385; 13 | 374; 28 |

quic-go's congestion control reacts to loss as CUBIC does, so it needs as many connections, at twice the CPU. TCP stays.
Not built: striping one request over many connections, which needs a new depot protocol; pipelined requests, whose idle time more streams
cover; and a first hop that fans out, or hops decoupled by the disk, of which the [earlier comparison](replication-topology.md) stands.

## The limit

| Signal | Outcome |
|---|---|
| A floor on each stream's window alone | Not built: it drives a clean 10 Gbit/s path to thousands of streams and 0.3% loss |
| Queueing delay alone | A disk, a CPU or a shallow buffer has no queue, so the limit would reach its ceiling |
| Goodput alone | On a shared link every added stream gains its owner something |
| **Fall on a queue, rise without one, take back a raise that gains nothing** | Chosen |

`limit_test.go` runs it on 2,500 drawn links. That model rejected three versions:

- Purely multiplicative raises left a late client at a quarter of its share. An additive part fixed that.
- Noise in goodput made raises look useful, and the limit drifted to its ceiling. Half of a useless raise is now undone at once.
- On the real lossy path the limit drifts to 130 where 80 would do. Holding it for four intervals after a queue left the slowest of
  11 modelled clients at a fifth of its share, and was dropped.

## Each change's gain

| Change | Work | Before | After |
|---|---|---|---|
| The limit, with units that shrink | Lossy `get`, % of iperf3 | 28 | 94 |
| Units cut for the limit that will be, not the first one of 2 | Lossy `put` of 1,500 MiB, s | 59.1, 69.0 | 36.6 |
| The same | Unequal `put` of 3 GiB, s | 52.2, 39.4 | 30.5 |
| Depots forward after 2 ms, not after 256 KiB | Typical longest silence of a lossy chain, s | 2.3 (emulator) | 0.45 |
| The first streams wait for two probes that agree; timeouts grow with the queue | 60 writers of 8 MiB on 100 Mbit/s sites, emulator, s | 74.4 | 27.8, 21.8 |
| The same | 100 writers of 4 MiB, 1 ms, s | 50.7, 43.8 | 29.2, 27.9 |
| The least slow site first; a chain is queued if any hop is; one late request excludes no busy depot | Unequal `put` of 7 GiB with a site lost, GB sent again | 5.6 | 0.48 |

The first of these alone made the lossy `put` hold 380 Mbit/s, and then wait 26 s for seven extents of 32 MiB that had been cut while
the limit was 2. The least slow site alone changed little (4.7 GB).

## Open misses

Every run, in seconds. The runs with followers, and those on the unequal network with a site lost, are of 39eec73, and the others of 700ff44.

| Work | Runs | What the client's trace shows |
|---|---|---|
| Lossy `put` of 2,880 MiB; its `get` | 67.5, 67.8, 68.8; 65.2, 64.9, 65.1 | The link needs 62.6 |
| Its delivery to three followers | 78.7, 74.9, 74.4 | The `put` takes 69 to 74, and the last reader 5 more. On 700ff44: 75.2, 110.5, 99.2, not explained |
| Unequal `put` of 7 GiB | 66.2, 65.6, 65.6, 66.0, 73.6 | The slow run was not examined |
| Slow disks, `put` of 7 GiB | 38.3, 36.1, 36.1 | The link needs 30.1. Not examined |
| Lossy `put`, with a site lost at 30 s, 700ff44 | 79.2, 79.6, 104.9 | In the slow run, requests to the lost site failed again at 93 s, a minute after it was first avoided |
| Unequal `put`, with a site lost at 30 s, 39eec73 | 147.4, 95.7, 148.1 | See below |
| The same, with the site lost before the start, or at about 5 s | 70.9; 75.0 | |

With one of four fast sites lost, every chain needs all three others, and one of those has a single depot left. In the first slow run that depot
was avoided for 30 s, although it was healthy, so the chains went through the sites of 100 and 50 Mbit/s. One way to blame a fast depot, a late copy from it
to a slow one, was removed in 094e14a. Before that the runs took 147, 161, 132 and 181 s. Another way remains.

Compression was first measured on an overloaded machine, where `put` had 112% (66%), 268% (128%) and 146% (54%) of the link for the three data sets.

## Wrong guesses

- **That 42 streams at once are harmless.** For one client they are. With 60 clients the first version was three times slower than the
  release (25.0 s): a client that starts on a full link takes the queue for distance, and then replaced every stream as late.
  With 100 writers of 4 MiB it is still slower than the release (22.0, 20.0 s), on a machine whose CPUs are full of handshakes.
  With 12 writers of 64 MiB it is faster: 31.4 against 41.8 s for `put`, and 12.4 against 17.6 s for `get`.
- **That all slow sites are alike.** With one fast site lost and another busy, placement fell back on any slow site. The slowest got
  400 streams, which stalled, while probes of the fast sites showed no queue and raised the limit to 630.
- **That small units cost nothing.** With 256 KiB, a `put` of 100 MiB on a clean path took 4.2 s, since each unit waits five round
  trips for its reply.
