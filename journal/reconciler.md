# Finding and committing the reconciler's work

**Problem.** Work must be found without scanning 50 million replicas, survive a change of leader, and vanish when a site returns.

There is no stored job queue. Scanners read the unsettled set and the index ranges of unavailable depots into a bounded queue, and
each extent is planned again just before it starts. A stored queue would need its own cancellation, and stale jobs are how other
systems have deleted good copies.

## One file of 450,000 extents

Single runs on 8 sites, on a shared machine at load averages of 20 to 100. The put took 9 to 16 s.

| Version | Augment | Trim | `status` with a site down | Site repaired |
|---|---|---|---|---|
| First | 111 s | failed: no progress for 60 s | 11.6 s | 112 s, for 3,459 extents |
| Content record read and written once per run of extents; one iterator per scan; idle rest cut from 30 to 4 scan times | 13.6 s | 99 s | 2.3 s | 35 s, for 450,000 |
| Scan again as soon as the queue is empty | 13.2 s | 10.2 s | 1.5 s | 19 s, for 450,000 |

- **Wrong guess: resting for a multiple of the scan time is a harmless CPU limit.** It multiplied every slow scan into a stall, during
  which nothing was repaired. The rest now ends when the dispatcher has taken the work or a depot's condition changes.
- Each replica change rewrote the file's content record, leaving 450,000 versions of one key, and each scanned extent read it again.
- Tests with a few extents showed neither fault.

## Smaller decisions

- An absent replica is delisted at once. Kept as a state, it would be reported again by every sweep for as long as its extent was lost.
- A read error marks a replica unknown, not corrupt, and never the last verified one: it may be transient and strike all together.
- `verify` checks a failed extent again if it has changed, because a concurrent trim or `rm` frees replicas that the page still names.
- The audit's shard follows from catalog time, so it needs no stored cursor. A change of leader postpones one shard by a cycle.
