# Rate limits, and naming a bottleneck

## Rate limits

The client spaces out the starts of streams, so that each runs at full speed and none looks late. That alone is wrong for `put`: an
extent of 4 to 64 MiB is one request, so it left as a burst, and the last one was free. Smaller extents under a limit would
have grown the catalog for good. Such a request is now spread over its share of time, and is not replaced for being late.

A depot's limit is a token bucket in its data handlers, not on its sockets, because progress reports share the socket with the data.

## Naming a bottleneck

A sampler looks at the flow every 20 ms, and a pure function judges the sums. These cases were provoked, one run each, at a load average of 170:

| Case | Named |
|---|---|
| `--bwlimit` on the client; on a depot, during `put` | Correctly |
| `--bwlimit` on a depot, during `get` | Nothing, since loads carry no progress reports |
| One core (`taskset`); managers paused; each write delayed by 1 s (`strace`) | Correctly |
| Each read delayed by 30 ms | At first nothing: the time went to the serial MD5, whose reads were not counted. They are now |
| `bench/wan`, 40 ms: the client's link at 80 of 400 Mbit/s | The local link |
| One site at 80 of 400 Mbit/s | That site for `put`; for a `get` of 3 s, that site and one more |
| Three sites at 80 Mbit/s, the client at 1,000 | **Wrongly** the client's link, for `get` |
| 2% random loss | Nothing |

The wrong guess was that equal queueing delays on all paths prove one shared queue. Full drop-tail queues of equal depth give the same
delays, so the phrase now names both explanations.
