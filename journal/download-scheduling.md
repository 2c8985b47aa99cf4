# Download scheduling: streams, hedging and timeouts

A reader must fill its link, and lose little time to a paused or throttled depot, with no flags. Unless noted, figures are
`get` of one file through `bench/wan` (80 ms, 0.1% loss, 500 Mbit/s, BBR, 12 sites). "Shared" is a 32-core machine at a load
average of 50 to 120; "quiet" is a 4-core virtual machine. About a sixth of the bytes come from the reader's own site.

## Stream count

**Wrong guess:** more streams never hurt, so derive the count from latency alone (64 at 80 ms). Fixed counts, 512 MiB, shared, seconds:

| Streams | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| BBR | 12.5, 12.8 | 9.7, 9.5 | 8.7, 9.2 | 10.8, 10.7 | 11.0, 10.9 |
| CUBIC, MTU 9000 | 20.9, 19.1 | 12.1, 12.3 | 9.3, 10.1 | 9.6, 9.8 | 10.1, 10.3 |

The best count depends on capacity, loss and congestion control, none of which the client knows. **Chosen:** hill climbing,
which tries twice or half the count and keeps what pays.

| Link | 16 | 64 | Hill climbing |
|---|---|---|---|
| BBR | 9.2, 9.7, 10.4 | 11.5, 13.6, 11.2 | 9.9, 9.8, 9.7 |
| CUBIC, MTU 1500 | 25.9, 21.7, 21.3 | 19.3, 18.0, 17.3 | 21.4, 16.4, 18.8 |
| 10 Gbit/s, no loss, `cat` of 4 GiB | 41.4, 47.9, 41.7 | 19.8, 19.9, 18.3 | 24.2, 20.8 |

**Missed:** 10 Gbit/s at 80 ms. In one run with 64 streams, `get` reached 4.0 Gbit/s and `cat` 2.0, against 5.7 for a 3 s
iperf3. `ss` showed BBR estimating 170 to 230 Mbit/s on warm connections and 43 on a new one. Each stream also idles one
round trip per request, and `cat` waits for its slowest segment. Pipelining requests on fewer connections is untried.

Hill climbing was later replaced by [the limit that `put` uses too](stream-limit.md).

## Request size and batching

Loopback, quiet 32 cores, to tmpfs, three runs each, seconds.

| Work | Variant | Times |
|---|---|---|
| 4 GiB | 1 MiB requests | 1.94, 2.24, 2.10 |
| | **4 MiB** | 1.70, 1.86, 1.81 |
| | 16 MiB | 2.08, 1.90, 2.08 |
| | 4 MiB, 8 streams instead of 16 | 1.89, 2.00, 2.01 |
| 20,000 files of 64 KiB | One request per file | 2.24, 2.19, 2.15 |
| | **Batched** | 1.00, 1.00, 1.03 |

Prefetching the next listing page was added because listing those files with their extents took 0.76 s by itself (shared). On
the quiet 4-core machine, which is CPU-bound, it gained nothing: 1.61, 1.80, 1.53 s against 1.59, 1.69, 1.61 s for 16,000 files.
Its gain with idle cores or a distant manager is unmeasured.

## Hedging

| Variant, 512 MiB | Machine | Seconds | MB on the links |
|---|---|---|---|
| No hedging | shared | 10.4, 11.2, 12.5 | 490 |
| Fixed 100 ms stall timeout | shared | 14.9, 15.1, 14.7 | 716 to 755 |
| Adaptive, one baseline | shared | 16.0, 11.4, 10.0 | 517 to 522 |
| No hedging | quiet | 13.6, 11.0, 11.4 | 423 |
| Adaptive, one baseline | quiet | 8.4, 8.9, 8.6 | 458 to 465 |
| The same, with 15 round trips before a bulk request is stalled | quiet | 8.9, 8.9, 8.6 | 457 to 460 |

Hedging cut the tail, but cost 6 to 9% more bytes. **Wrong guess:** retransmission timeouts were taken for stalls; the last
row shows that a longer timeout gained nothing by itself. The cause was that reads from the local site raised the "typical"
rate, so every remote request looked slow. **Chosen:** separate local and remote baselines, and earlier hedging only when few
requests are in flight. 1 GiB, one run on each of four quiet machines:

| Variant | Seconds | Extra bytes |
|---|---|---|
| No hedging | 15.9, 16.6, 16.0, 18.0 | |
| One baseline | 16.9, 16.8, 16.6, 16.4 | 4.9 to 7.6% |
| **Two baselines** | 17.3, 17.2, 15.9, 16.4 | 0.4 to 1.3% |
| Two baselines, the writer's site paused after 3 s | 16.6, 17.0, 17.0, 16.0 | 0.2 to 0.8% |

The simulated tests found two more faults. A cold client on a very slow link fetched every byte three times, because it learned
only from completed requests; a stall that ends now raises the timeout at once. A batch of tiny extents looked slow by bytes, so
pace now counts blocks.

## Avoiding the writer's uplink

Followers rank the uploading site last. Delivery time of a put with three followers, all on one quiet 4-core machine per row:

| Size | Avoiding | Not avoiding | First to run |
|---|---|---|---|
| 512 MiB | 27.0, 19.2, 17.9, 18.4 | 19.0, 17.7, 16.4, 17.4 | avoiding |
| 1 GiB | 31.3, 27.0 | 27.7, 25.6 | avoiding |
| 1 GiB | 31.2, 32.5 | 40.9, 30.9 | not avoiding |

**No gain was shown,** and leaving out each first run it was about 5% slower. The put stayed under 70% of its link in all of
these, so the uplink was not the bottleneck that the rule protects. It is kept for a put that fills its link; that case still
needs this comparison.

## One timeout per download

At first each request waited out `--timeout`, or at least probed each paused replica. With five of six sites paused,
`cat --timeout 4s` of 30,000 extents ran for over 80 s. The requests of one download now share which depots have timed out,
and the search for later missing extents is concurrent: 5.2 s.
