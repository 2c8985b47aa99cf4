# Jobs of 2,000 ranks (M1, M2)

## Heartbeats

Each upload's heartbeat was a Raft command, and its reply listed every depot: 150 entries a second and 57 Mbit/s for 300 idle uploads among 1,000 depots.

| Option | Result |
|---|---|
| Liveness only in the leader's memory | Not built. An election would have to restart every timeout, followers would forward each heartbeat, and purging reads the progress from the catalog |
| One batch for each interval, with replies held until it commits | Not built. A reservation that grows waits behind the heartbeat in flight, so uploads would stall for up to the interval |
| **One batch for each manager and 1.5 s. A reply waits only for the previous batch** | 4.3 entries a second with five managers. A manager without a quorum stops answering after one heartbeat, so its clients move before they are interrupted |

A batched heartbeat can be applied after its client's later requests. The first design let it set the reservation, which would have undone a growth, and
let it revive an upload, which would have undone `rm -r` and an interrupt. It now only keeps an active upload active. The client says which requests are
periodic, because on a stale follower a request for more space can look like one that changes nothing.

The heartbeat's time is that of its command, not of its arrival. With the latter, commits that take over 3 s would have interrupted live uploads. So a
killed upload keeps its reservation up to 1.5 s longer. Purging now waits for three heartbeats of a blocked upload instead of two, for the same proof.

**The depot list** has a version, and a reply has the depots that changed since. Exact changes would not have been enough: in a busy pool every depot's free
space changes with each of its heartbeats, which is 200 entries in each reply. So a figure is sent again once it has changed by the number of depots
over 4,000, at most a quarter. Small pools see what they saw before. A client that moves to another manager gets the whole list once.

| `go run ./bench/scale uploads`, 1,000 depots, five managers | Raft entries a second | The leader writes, to sockets and files |
|---|---|---|
| No upload | 1.0 | 0.6 to 1.3 Mbit/s |
| 30 (two runs) | 4.1, 4.5 | 0.50, 0.73 Mbit/s |
| 300 (two runs) | 4.3, 4.7 | 0.75, 0.77 Mbit/s |
| 2,000 (one run, with 18 cores for the clients) | 4.1 | 2.16 Mbit/s |

An idle watch takes 0.5% of a core among 1,000 depots. With 2,000 on six cores or fewer they starved, were interrupted, and each return was a command of its own: up to 81 entries a second.

## One directory

`taskset -c 0-3 go run ./bench/scale ranks -client-cores 4-9`: 200 depots and five managers on four cores. No rank failed in any of these runs; in the release, 1,224 did.

| Run | Managers' CPU ms for a put of 200 ranks | Of 2,000 | Ratio (release: 5.9) | Slowest put of 2,000 |
|---|---|---|---|---|
| Six cores for clients, beside another benchmark | 21.4 | 68.9 | 3.2 | 65 s |
| The same | 15.9 | 52.9 | 3.3 | 43 s |
| Four cores for clients, on a busy machine | 17.6 | 44.5 | 2.5 | 54 s |
| The same with `-faults`, which kills the leader's site during the puts and the gets; four managers counted | 14.1 | 39.6 | 2.8 | 61 s |

A third run of the first kind ran out of threads and gave no figure. **The goal of 1.3 is missed.** At 2,000 ranks the profile has TLS handshakes at 17%, garbage collection at 16%, the
handler of probes at 5% and the apply thread at 6%. The [second attempt](#a-busy-group) counted their requests.

| Cause | Change | Gain by itself |
|---|---|---|
| `put FILE DIR/` stats the directory, which described every rank's mark | Up to 8 open uploads of each state, chosen in memory | Not timed alone |
| A `put` that takes over 2 s lists the uploads of its path, which did the same | Other files' uploads are left out in memory | It was 3% of the managers' profile at 1,000 ranks, and then 0.8% at 500 |
| Each waiting call probed its manager, and soon all five, twice a second | The delay between probes is a third of the time for which the call is overdue | 41.6 to 27.9 CPU ms for each of 500 ranks, with all nodes on one core (one run each, on a busy machine) |
| Each request read all depots for the list and for the estimate of space | One copy, for 250 µs a depot | Not timed alone |
| Admission sorted and copied all open uploads twice | It reads them in place | It was a third of a put's apply time beside 2,000 uploads (`BenchmarkPutBesideOpenUploads`) |

**Wrong guesses.** The apply thread was expected to be the limit, but with names indexed it is about 1 ms of a put, and a tenth of the managers' time. The rest is
HTTP/2, TLS handshakes and garbage collection: a rank whose first request is slow connects to all five managers. Reusing a busy manager's probe for as
long as it took gained nothing (27.3 against 27.9 ms), and was dropped. Moving the list of marks out of the directory's record would save about 0.1 ms.

**Limit.** With 205 nodes on one core, and before the second change, 441 of 1,000 ranks ran into their 60 s timeout. A small request has no longer timeout at a manager that is ready.

## A busy group

Counting the managers' requests showed what a rank adds when it waits. These are single runs on a shared machine, with six cores for the clients.

| For each `put` | 200 ranks | 2,000 | Only satisfied waiters wake | And one search of a busy group |
|---|---|---|---|---|
| Probes | 1.4 | 20 | 22 | 6.3 |
| Connections | 1.5 | 6.2 | 6.3 | 4.8 |
| Heartbeats and renewals of validity | 0 | 5.2 | 5.6 | 1.6 |
| Managers' CPU, ms | 14.8 | 47.8 | 48.1 | 30.9 |

- **Waiters.** Each request that waited for a log position woke at every applied batch, and made a timer: 12% of the profile. Removing that gained nothing measurable for `put`,
  because the probes filled the time. `get` went from 12.0 to 8.7 ms, but was 12.4 in the next run.
- **One search.** A client whose search has found no better manager takes twice that probe's latency as normal, for ten times as long. A search also stops at the first manager
  that is ready, and waits four times as long before each further one. Two paused managers still cost a call 1 s.

On an idle machine, with 28 cores for the clients, c3341c25 alternated with d8c42787. Cells are the median (worst) of three.

| | d8c42787 | c3341c25 |
|---|---|---|
| Managers' CPU ms for a `put` of 200 ranks; of 2,000 | 15.1 (22.7); 38.2 (43.8) | 15.0 (16.9); 28.3 (30.3) |
| Ratio | 2.3 (2.5) | **1.9 (2.1)** |
| Slowest `put` of 2,000, s | 27.7 (31.6) | 21.2 (23.0) |

**The goal of 1.3 is still missed,** and no single cause is left. Of the 15 ms that a `put` adds, 3 are in applying, 3 in handlers, 3 in garbage collection, and 2.4 in handshakes.
Applying is slower with 2,000 open uploads, mostly in Pebble's lookups. A first request cannot tell a busy group from two paused sites, so it connects to most managers.
Waiting seconds instead would save about two handshakes, and would slow every failover. It was not built.
