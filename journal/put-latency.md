# The slowest small puts

## Paused depots

With a tenth of the depots paused, a 64 KiB `put` took up to 12 s. A trace of slow transfers showed two causes:

- Each paused depot cost a whole stall timeout, and the retry, chosen as blindly, could meet another.
- A depot that resumed soon after its timeout looked falsely suspected, which doubled the client's timeout. It reached 7.9 s.

A shorter timeout would abandon cold chains on a long path, whose handshakes take about 1 s. Probing spares before every transfer
would add a round trip to all of them. Neither was built. Instead, once a transfer below 1 MiB is overdue, the client probes its
depots and two spare chains together. A depot is silent if it takes three times as long as the spares, so the limit follows the
path. The retry goes to depots that answered. Uploads with pinned sites, copies and retries keep the stall timeout.

`go run ./bench/scale storm -depots 300 -files 100 -allocations 3000 -max-lease 30s -duration 90s`, on tmpfs and 16 cores shared
with other work; three alternating runs, in ms:

| `put` | Median | p99 | Maximum |
|---|---|---|---|
| Before | 30, 7, 37 | 2,316, 2,018, 2,379 | 4,526, 6,018, 7,734 |
| After | 33, 7, 25 | 676, 534, 603 | 2,013, 3,718, 1,749 |

The remaining maxima were not traced. These runs also kill managers, and a depot that pauses between the store and the manager's
confirmation still costs 1 s.

## Dead depots: a wrong guess

Three seeds of `test/fault -clients 100 -dead-depots 2` had `put` maxima of 3,060, 3,074 and 3,055 ms, which suggested timers of
1 s and 2 s in series. The constant did not recur. Six runs of the code from before these changes, on overloaded cores, gave 4,434,
3,005, 2,603, 3,289, 2,941 and 2,407 ms. In the three that were traced, no transfer took as long as 1 s: a killed depot refuses
connections at once. The time was spread over the manager requests of one `put`, of which it makes up to six in series. On 16
cores of its own, the maximum was 657 ms in a 12 s run before the change above, and 1,130 to 1,382 ms in 30 s runs after it.
