# The round trips of a short command

## Problem

At 80 ms, a new process took 17 to 23 round trips to put 1 kB and 10 to get it, and a run saved output by output reached under half
of its link. A trace showed the steps in series: connect (2), look up the path (3 at a follower), open (3), connect to depots and store (3),
confirm and commit (4), close (3). A larger file added a registration (4), and a read barrier before its commit (2).

## Changes, and what each gains

Round trips of 80 ms in `bench/wan -mbit 1000`, on a busy machine, with 5 managers, 12 depots and clients at sites of their own. One binary
had a switch for each change. The variants ran alternately, 9 times each, on one new file of 1 kB: median (minimum to maximum).

| Variant | put | get |
|---|---|---|
| All changes | 8.8 (8.5 to 9.8) | 5.6 (5.5 to 8.4) |
| Without the remembered leader | 10.1 (8.6 to 11.1) | 6.8 (6.5 to 8.8) |
| Without connecting to depots in advance | 10.9 (10.6 to 11.7) | 7.6 (7.5 to 8.1) |
| With the lookup before the open | 12.8 (12.6 to 14.0) | |
| With a separate close | 10.7 (10.7 to 11.2) | |
| Without any of the four | 16.9 (14.8 to 17.8) | 8.7 (7.6 to 9.1) |

Every variant moves to the leader within a process, which is why the last row is below the release. A trace explains only 2 of the 4 round
trips in the lookup's row.

- **The leader.** A follower is never faster than the leader unless it is next to the client, because it has to go there itself. The
  price is that most distant clients now load one manager. That was not measured at scale.
- **The lookup** became a condition of the open, which the state machine checks. The lookup still runs beside it, so an existing
  destination costs what it did, and one rejected log entry.
- **The close.** The client does not know that its last request is the last to take effect: others are in flight, and any file can come back
  deficient. So the request names those in flight and the number of commits to expect, and the catalog counts them in the results that it
  stores for retries anyway. That needs no new state, and a wrong order only costs the separate close. A heartbeat can now find the upload
  closed before the reply arrives, and orphans can be reported after the close; both are handled.
- **The commit registers the last batches**, and needs no read barrier if the manager has applied the client's last revision. With 1 MiB
  in the emulator, neither showed: 19.1 with both, 18.9 without the first, 19.3 without both, in a range of 17 to 27. Traces on separate machines
  showed the real case: a registration that starts just before the last store ends delays the commit by 4 round trips. Holding the last
  batches four times as long gave 2.31, 2.42, 2.59 and 3.00 s for 100 MiB, against 2.44, 2.67, 2.68 and 2.80 s.
- **More save requests in flight.** Eight files of 1 kB took 18 round trips on a new cluster, with three commits waiting for one of four requests
  to end, and 16 with up to 16 requests. On warm connections the files end together, and there was no gain (12.8 against 11.9 without).
- **A first unit of 1 MiB** instead of 256 KiB took a put of 48 MiB from 39 to 31 round trips; 2 MiB gave 32. It costs a transfer of a few
  MiB about three round trips, because that uses fewer connections.
- **No raise of the stream limit near the end of a short transfer.** The new streams started on new connections, and ended 10 round trips after
  the others. On separate machines, 100 MiB took 2.45, 2.60, 2.96 and 2.99 s to put, against 2.48, 2.92, 3.01 and 3.24 s with the raise, and 1.78, 1.96,
  2.19 and 2.58 s to get, against 2.24, 2.40, 2.57 and 2.65 s. The ranges overlap. Its cost on a lossy path was not measured.

## On separate machines

Twelve machines with a depot each, five of them with a manager, and one client; CUBIC and 78 ms. The data was random, on disk, and compared
after each download. The two releases ran alternately, and the client had its hints from earlier commands. Every run, in seconds:

| Work | First release | Now |
|---|---|---|
| 1 Gbit/s, put of 1 kB | 1.71, 1.72, 1.71 | 0.71, 0.72, 0.71 |
| get of 1 kB | 0.60, 0.70, 0.69 | 0.45, 0.44, 0.45 |
| put of 100 MiB | 5.16, 5.06, 5.32 | 2.38, 2.32, 2.54 |
| get of 100 MiB | 3.04, 3.23, 3.53 | 2.37, 1.95, 1.82 |
| 500 Mbit/s, put of 16 outputs of 48 MiB, two at a time | 38.5, 35.9, 39.0 | 25.1, 24.9, 25.6 |
| Their delivery to one reader, on the writer's machine | 41.8, 38.6, 44.1 | 27.7, 27.4, 27.4 |

The first put of 100 MiB to a new cluster, with no hints, took 4.3 s, and its get 2.6 s. That was before the last two changes to the tail.

Delivery of the outputs is 47% of the link's rate, and the goal was 75%. Every put takes about 3.1 s, of which two outputs need the link for 1.6 s.
So the two commands seem to stay in phase: they share the link, and then leave it idle together, for 8 round trips with the managers and for slow start
and the chain's tail. In phase, the managers' steps and the last get alone would cap delivery near 65%. Reaching 75% needs one command to send while
the other waits, which fair sharing does not bring about, or one process for the whole run, as with `put --watch`.

## With 1,500-byte packets

The figures above had 60,000-byte packets, with which slow start is over at once. With 1,500 bytes, the 16 outputs took 29.5 and 30.5 s to put.

| Finding | Change | Gain |
|---|---|---|
| The two first probes disagreed while 48 handshakes or the other command ran, and a `get` of 48 MiB then spent 2.5 of its 4 s on 2 to 8 streams | Hints keep each site's round trip, so one probe decides. Without them, large windows raise the limit at once | Every traced command now starts on 42 streams |
| A file of a few hundred bytes set the rate from which units are sized, so they fell to 256 KiB | Such streams do not count | Together: 29.6, 28.4 and 30.5 s. No gain, because of the next row |
| Half the streams of a `put` ended at 1.75 s, nine in ten at 2.4 s, and the last at 3.4 s. All leave slow start together and overrun the queue | A short upload has two units for each stream | 12.5 and 13.2 s to 9.8 s for six outputs |

Six outputs of 48 MiB, two at a time, at 500 Mbit/s; and one file of 100 MiB at 1 Gbit/s, of which iperf3 carried 758 Mbit/s. Seconds to put:

| First unit | Least unit, round trips | First streams | Six outputs | 100 MiB, median of five or six |
|---|---|---|---|---|
| 1 MiB | 16 | 42 | 13.2, 12.5 | 3.7 |
| 512 KiB | 8 | 42 | 10.1, 10.7 | 4.0 |
| 256 KiB | 8 | 42 | 10.4, 11.5 | 4.8 |
| 512 KiB | 8 | 63 | 11.2, 10.8 | 3.7 |
| 256 KiB | 4 | 63 | 9.5, 9.8 | 4.1 |
| 512 KiB | 4 | 28 | 11.5, 11.6 | 5.0 |

These times include 0.16 s of the timing script. No setting suits both sizes, so the unit follows the size. Shrinking it with the bytes that *remain* cost
100 MiB with large packets 0.4 s (2.79 against 2.39, medians of ten), and was replaced by the upload's whole size.

## With depots at the clients' sites

`bench/links outputs-depots` delivers at 40% of the link. Two outputs need the link for 1.7 s, but a `put` takes 3.5 to 4 s. A trace of every request in the clients and depots shows:

| Part of a `put` | Seconds |
|---|---|
| Connecting and opening; up to 1.1 if the other command has filled the link and a handshake is lost | 0.35 |
| Writing to the site's depot, beside which the other sites accept and ask | 0.1 |
| Until half of the hops have ended | 1.5 to 2.5 |
| Until the last has | 0.7 to 1.5 |
| The commit | 0.27 |

So the depots' connections are open, but not warm. Each pair of sites is idle between commands, and Linux then restarts slow start. Seven sites pull at once, each with a stream limit of its own, and overrun
the writer's queue of 50 ms. `ss` showed the connections that this hit, with windows of 10 to 20 packets and 100 kB unsent, while the queue was empty. A `get` takes 2 to 3 s, for the same reason.

The emulator saturates 8 cores at 500 Mbit/s, so most variants ran at half the rate and half the size, on three or four such machines. Seconds until delivery, where 75% is 17.8:

| Variant | Runs |
|---|---|
| Unchanged | 29.6, 28.4, 30.4, 30.8 |
| Requests of 256 KiB | 34.4, 31.1, 30.1 |
| Requests of 128 KiB | 29.9, 29.1, 29.9 |
| The same, and six streams for each pull | 30.6, 28.7, 29.9 |
| On a path without a queue, idle streams take over the rest of a request whose window is small | 29.7, 27.9, 29.1, 29.8 |
| That, and requests of 256 KiB | 28.9, 31.1, 29.0, 28.2 |
| That, and each depot sends requests in order of arrival, at its link's true rate | 30.7 |
| The same with requests of 128 KiB | 26.6 |
| At the full rate, unchanged; always the same two other sites, so that connections stay warm | 37.9, 37.9; 33.9 to 41.8 |

None was kept. Taking over a tail gained 2%, which is within the noise. Only the variant that was told the link's rate put the two commands out of phase, and its later puts took 2.3 to 2.5 s. Even that rate, with the
last `get`, would give about 63%. The fixed steps alone leave at most 59% to commands in phase, and 80% to commands that alternate perfectly on warm connections. That would need a scheduler at the sender, which learns its link's rate.

Beside 19b02c2 on one such machine, three alternating runs of `new-process` put 100 MiB in 3.74 to 4.03 s against 3.66 to 4.73, and got it in 2.16 to 2.81 s against 2.29 to 2.45. Two of `unequal -scale 0.2`, which is bound by CPU there,
put in 30.5 and 26.3 s against 30.5 and 40.4, and got in 14.7 and 15.0 s against 15.1 and 16.5. Three alternating runs on an idle 32-core machine, in seconds:

| Work | d731b53 | 19b02c2 |
|---|---|---|
| `unequal -scale 0.2`, `put` | 21.5, 20.3, 18.6 | 19.2, 23.8, 19.4 |
| Its `get` | 14.7, 15.6, 14.7 | 14.8, 14.6, 15.4 |
| `new-process`, `put` of 100 MiB | 3.49, 3.69, 3.72 | 3.01, 3.72, 3.03 |
| Its `get` | 2.42, 2.42, 2.62 | 2.33, 2.61, 2.08 |

So `unequal` has not regressed, but that `put` has. In one trace, sites without a rate refused offers for up to 0.3 s, the last two of 13 extents waited 0.8 s for the window, and the pulls ended 0.7 s after the client's last write.

## Not built

| Option | Reason |
|---|---|
| Sending before admission | Everything that takes depot space must have passed admission, and the keys depend on the epoch that the open returns. It would save 2 round trips |
| Receipts signed by depots, in place of the confirmation | A receipt does not show that the allocation still exists, and its lease would need a shared clock. It would save 1 |
| Leader leases, in place of the read barrier | A paused leader could answer with stale data. It would save 1 |
| A second copy of a late unit, beside the first | It would cut the tail of a short upload by about 0.5 s, and send 2 to 4% of its bytes twice |
| Several units in one request, chosen as it runs | It would remove the four idle round trips of each unit, but a request states its length first, so it needs a new depot protocol |
| Choosing chains from a remembered directory | It would extend connecting in advance to pools above 32 depots, for puts. There was no time. Such pools pay 2 round trips more |

## Wrong guesses

- That the managers' steps were the main cost of a put of 48 MiB. They are now 8 of about 30 round trips. The rest is slow start, and the chain: each
  hop that has no idle connection adds 2, one after the other. A put of eight small files took 7 round trips in its chain for that reason.
- That the emulator could measure the run of 16 outputs. That needs 2.5 Gbit/s in all, and gave 36% with every variant.
