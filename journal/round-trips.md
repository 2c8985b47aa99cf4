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

## Not built

| Option | Reason |
|---|---|
| Sending before admission | Everything that takes depot space must have passed admission, and the keys depend on the epoch that the open returns. It would save 2 round trips |
| Receipts signed by depots, in place of the confirmation | A receipt does not show that the allocation still exists, and its lease would need a shared clock. It would save 1 |
| Leader leases, in place of the read barrier | A paused leader could answer with stale data. It would save 1 |
| Choosing chains from a remembered directory | It would extend connecting in advance to pools above 32 depots, for puts. There was no time. Such pools pay 2 round trips more |

## Wrong guesses

- That the managers' steps were the main cost of a put of 48 MiB. They are now 8 of about 30 round trips. The rest is slow start, and the chain: each
  hop that has no idle connection adds 2, one after the other. A put of eight small files took 7 round trips in its chain for that reason.
- That the emulator could measure the run of 16 outputs. That needs 2.5 Gbit/s in all, and gave 36% with every variant.
