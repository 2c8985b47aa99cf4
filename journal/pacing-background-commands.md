# Pacing background commands

## Problem

A rule or a `policy set` on a million files must leave other users' requests within twice their usual time. Bulk commands were spaced to a third of the time, which protects
the median. But one took 15 to 25 ms to apply, and a third of all requests found one ahead of them, so the p99 of `stat` rose from 3 to over 30 ms. The scenarios understated that,
because their p99 mixed `stat` with the slower `put`. Three more defects came from reading the code:

- A user's bulk command reset the spacing of the managers' series.
- The leader did not see a user who only read at another manager.
- A user who waited for an augment counted as active, which slowed that augment's own copies.

## Design

`catalog/pacing.go` has one rule for tasks, rule scans, expiry, purging, reassessment and the reconciler's additions and removals. While a user is active they share a third of the time,
and each batch is divided so that it takes about half as long as a read. The divisor is in the command, so every manager applies the same batch.

| Decision | Rejected | Why |
|---|---|---|
| The divisor follows the time of a read barrier, up to 12 | Small batches always | At 80 ms between managers, pages of 42 files would take half an hour for a million, and nobody would notice a page of 16 ms |
| | The time of a command | It includes a sync, which a `stat` does not wait for |
| One divisor for all batch sizes | A limit in rows | Each full batch already takes about the same time |
| Followers report their readers in a command, twice a second and only during background work | Counting read index requests | Those name no user, so a task's owner would slow their own task |
| Requests still wait for background commands | Reading past them | Another manager may already have shown their effect |
| The reconciler splits a batch when it commits | Smaller copy batches | Those are sized for the depots' links, which may be long although the managers' are short |

Repair, and the removals that make room for it, keep their full batches and their earlier spacing.

## Each change

`go run ./bench/catalog -nodes /dev/shm -depots 1 ...` with five managers and 60,000 files, on six or seven hardware threads of an otherwise idle machine. One run each.
Cells are another user's median and p99 of `stat`; of `put`, in ms.

| | Before | Divisor up to 12 | Up to 24 |
|---|---|---|---|
| `-seed-files N rule`: idle | 2.2, 7.3; 6.6, 16 | 1.9, 5.9; 6.2, 15 | 2.2, 5.9; 6.3, 15 |
| Withdrawal | 2.6, 36; 11.3, 39 (13 s) | 3.9, 21; 13.0, 44 (22 s) | 3.9, 31; 12.2, 34 (31 s) |
| `ageing`: `policy set` and expiry at once | 2.4, 28; 8.6, 37 (31 s) | 2.6, 12; 8.9, 27 (40 s) | 2.6, 11; 8.3, 22 (45 s) |
| `policy set` alone, files a second | 14,500 | 16,500 | 14,800 |
| `-count N ingest rule`, with real copies: idle | 1.6, 2.8; 5.2, 8.3 | 1.7, 2.5; 5.3, 8.3 | |
| The rule's second half | 2.4, 36; 7.1, 31 (8 s) | 1.8, 9.1; 6.7, 12 (9 s) | |
| Withdrawal | 2.6, 34; 7.1, 59 (13 s) | 2.3, 11; 8.2, 23 (17 s) | |

**Wrong guess: that the batch is the whole tail.** Halving it again gained little. A page then took 1.3 ms, but the garbage collector ran three to seven times a second, for 11 to 25 ms
on four loaded cores: a manager's live heap was 15 to 30 MB, and its garbage was limited to that. During steady paced work a manager may now use the 384 MiB that a large one always may.
That raised its peak memory from about 210 to 600 MiB with 100,000 files. It is not the default, because a laptop's local cluster has five managers.

## Result

Five managers on tmpfs, one run each. Two clusters ran at once on an otherwise idle machine, on 16 hardware threads each. The million files are on stub depots, so nothing is copied.
The 60,000 (`-count 60000 ingest rule ageing`) are on real ones. Cells are as above.

| Step | A million files | Seconds | 60,000 files, with copies | Seconds |
|---|---|---|---|---|
| Idle | 2.5, 5.6; 7.1, 19 | | 1.7, 2.8; 5.4, 8.8 | |
| Rule, first half | 3.0, 10.7; 8.6, 20 | 81 | 2.1, 6.3; 6.8, 13 | 6 |
| Second half, under a new leader | 2.5, 7.1; 7.5, 15 | 76 | 2.4, 7.7; 7.4, 12 | 8 |
| Withdrawal | 2.4, 7.9; 7.4, 15 | 168 | 2.2, 5.8; 6.3, 12 | 12 |
| Idle | 2.5, 11.3; 6.9, 20 | | 2.1, 3.0; 5.8, 7.6 | |
| `policy set`, first half | 2.9, 8.7; 8.2, 17 | 69 | 2.7, 8.4; 7.7, 18 | 5 |
| Second half, under a new leader | 2.3, 6.2; 7.0, 12 | 53 | 2.6, 17.9; 7.2, 27 | 4 |
| `policy set` and expiry at once | Not run to its end | | 2.5, 7.1; 7.3, 14 | 25 |

The election stalled one request for 0.6 to 1.0 s. With no other user, `policy set` changed 22,650 files a second. With a million files, a manager's peak memory rose from 560 to 1,214 MiB.

With a million files, the medians rise at most 1.2 times and the p99 1.9 times. But that idle p99 is high, perhaps because the stub depots share the probing user's process, or because the seeding had just ended.
**Against the quieter baseline of real depots the p99 of `stat` misses,** at 2.1 to 2.8 times, and 6 times in one step of about 70 samples. So does that of `put` during `policy set`. The medians stay within 1.4 times.
What remains was not traced. The candidates are the remaining collections and Pebble's flushes. A page allocates a few kB for each file, so that is the next thing to cut.

Repair is no slower: `-managers 3 -depots 1 -count 100000 -repair-window 40s ingest repair` on four loaded cores, alternating, gave 9,393, 9,535 and 7,880 replicas a second before, and 9,639, 9,572 and 13,409 after.
Distant managers, and a catalog on a hard disk, were not measured.
