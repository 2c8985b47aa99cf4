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

## Misses of the first version, and their causes

The first version of this layer (39eec73) missed on four networks. A trace of each interval and each stream showed the causes. Times are in
seconds. "Before" is the old version's runs; each "after" is one run with only the changes down to that row, unless it has several figures.

| Work, and the time that the link needs | Cause | Change | Before | After |
|---|---|---|---|---|
| Lossy `put` beside three followers, 62.6 | Bursts queue for 5 to 15 ms on a link that is 80 to 93% full. That counted as full, so the limit swung between 66 and 115 streams where 100 were needed | A queue counts from half the deepest recent one | 69 to 74 | 66.3 |
| Its last follower, after the `put` ends | A follower waited for a file's prefetches before it asked for the rest, and the writer held a long file's last extents for 2 s | Neither waits. Not measured apart | 5.0 to 6.0 | 3.9 |
| Unequal `put`, a site lost, 60.1 | The client named a briefly suspected depot as silent, the manager repeated that, and the client took it as the manager's word and avoided the depot for 30 s | Its own word does not count, and avoidance starts at 4 s | 147.4, 95.7, 148.1, 71.9 | 68.0, 126.5, 102.7 |
| The same | While the lost site's streams stalled, the limit rose, and 120 new chains crossed a slow site. The mean stream rate was then that site's own, so it no longer looked slow | A site is compared with the flow's peak rate per stream | 126.5, 102.7 | 67.8, 71.1, 69.9 |
| Unequal `put`, 60.1 | A last unit of 8 MiB on a slow site | The last eighth avoids lagging sites. Not measured apart | 65.6 to 73.6 | 65.0, 63.7 |
| Slow disks, 30.1 | A pause of the disks looked like a link with room. The limit rose to 547, units fell to 1 MiB, and their syncs used up the 200 IOPS | Disk waits hold the limit, and keep units at 4 MiB | 36.1 to 38.3; 49.4 with the first row's change | 33.9 |

The unequal runs changed from 60,000-byte to 9,000-byte packets between the first and second figure of the third row. A queue of 50 ms at
50 Mbit/s holds only five of the large ones. Mixing 1,500-byte packets to the slow sites with large ones elsewhere was no better a model: the small
ones got 1 Mbit/s a stream at the writer's queue.

One lossy run of 29a160d took 74.2 s. For 25 s its probes showed 60 to 110 ms of queueing, more than the link's buffer of 50 ms, while each stream's rate stayed
the same. So the delay probably came from the hosts of the tunnels. The limit fell, as it must for a queue that other clients cause.

Compression was first measured on an overloaded machine, where `put` had 112% (66%), 268% (128%) and 146% (54%) of the link for the three data sets.

## Beside the first release

Every run, in seconds. The first release (8690089) moved 512 MiB on the lossy network, 7 GiB on the uncapped one and 2 GiB on the others. The client
was bcf41be, except in the first lossy round, the lossy runs with faults and the first three with followers, where it was 29a160d. The rounds alternated
between iperf3, the two releases and the peers, except on slow disks, where the present release ran first.

| Work | Now | 8690089 | Its share of iperf3's rate |
|---|---|---|---|
| Lossy `put`; `get` | 66.9, 69.4, 65.1; 64.9, 64.4, 65.1 | 54.6, 60.8, 52.3; 38.4, 35.8, 32.1 | 20%; 31% |
| Delivery to three followers | 70.2, 70.9, 78.3, 69.7, 71.6 | | |
| Unequal `put`; `get` | 63.2, 64.6, 66.7, 64.5, 64.4; 62.2, 62.2, 61.8 | 35.5, 45.7, 31.6; 20.2, 20.6, 20.8 | 49%; 84% |
| Slow disks, `put`; `get` | 32.2, 32.9, 32.7; 32.8, 32.9, 33.1 | 14.4, 13.5, 13.4; 11.6, 12.0, 11.7, not at once | 64%; 74% |
| Uncapped `put`; `get` | 30.8, 29.7, 26.6; 29.1, 25.4, 24.8 | 32.8, 29.5, 30.0; 26.7, 26.2, 26.6 | 80%; 89% |
| Lossy with faults, `put`; `get` | 67.7, 67.7, 69.5; 64.5, 64.4, 66.0 | | |
| Unequal with faults, `put`; `get` | 67.8, 71.1, 69.9; 61.9, 62.9, 63.8 | | |
| 100 MiB with 1,500-byte packets, medians | 3.13; 2.51 | 4.98; 3.10 | |
| Delivery of 16 outputs | 32.5, 30.4, 27.5 | 49.9, 47.8, 45.8 | 27% |

A sixth run with followers is left out: the script purged the tree while they read, and all three failed with that reason.

With [placement by link rate](many-sites.md) (1b618dd), the unequal `put` took 63.0 and 63.1 s, and 68.0 s with the faults; its `get` took 62.0 s.

**The roofline of short commands.** Two iperf3 transfers of 48 MiB at once, on new connections, get 220 Mbit/s each of 500, and so need 1.8 s. A `put` adds
8 round trips with the managers and 3 in its chain, which is 2.7 s, and the last `get` takes 1.6 s more. That caps the 16 outputs at 56% while the two commands
stay in phase. The same sum for 100 MiB is 2.5 s to put and 2.0 s to get. The rest of each miss is the slowest stream.

**The uncapped path** is limited by the tunnels, which share the client's cores with its hashing and TLS. A run lasts under 30 s there, so the 2 s of
its start and end are about half of the `put`'s miss.

**On one machine** with 32 idle cores, 4 GiB were delivered with `--follow` in 3.15 (3.30) s, against 3.01 (3.09) s for the first release. A `get` cost
7.5 against 4.2 CPU s/GB, and the median range read 8.2 against 3.9 ms. The likely cause is the site cache, since the reader's site has depots.

## Wrong guesses

- **That 42 streams at once are harmless.** For one client they are. With 60 clients the first version was three times slower than the
  release (25.0 s): a client that starts on a full link takes the queue for distance, and then replaced every stream as late.
  With 100 writers of 4 MiB it is still slower than the release (22.0, 20.0 s), on a machine whose CPUs are full of handshakes.
  That did not recur [once the emulator had priority](many-sites.md#wrong-guesses).
  With 12 writers of 64 MiB it is faster: 31.4 against 41.8 s for `put`, and 12.4 against 17.6 s for `get`.
- **That all slow sites are alike.** With one fast site lost and another busy, placement fell back on any slow site. The slowest got
  400 streams, which stalled, while probes of the fast sites showed no queue and raised the limit to 630.
- **That one bad rule caused the slow runs on unequal sites.** Three did, and each alone left a run above 100 s. The first trace after the second fix showed
  68 s, and only two more runs showed the third.
- **That a constant queue could be told from a full link.** A model in which bursts add a fixed delay from half the capacity on defeated every
  threshold that also keeps many clients fair. To one client the two look the same. The measured queue grows with the load, and the model now does too.
- **That small units cost nothing.** With 256 KiB, a `put` of 100 MiB on a clean path took 4.2 s, since each unit waits five round
  trips for its reply.
