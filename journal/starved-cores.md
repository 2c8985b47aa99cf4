# Reading on starved cores

## Problem

On sites with two cores, readers replaced over a quarter of their requests to their own cache ([forty machines](forty-machines.md)), and `TestCacheIsASourceForAnotherSite` failed on loaded machines.
It reads 64 MiB at two sites in turn, and the replicas should send that once. A trace of every request showed three causes:

- **Lateness was judged against an idle machine.** A request had 0.25 to 1 s to show progress, and a new one was expected to run at 8 MiB/s, or at the rate of those that had completed.
  A replaced request never completes, so it corrected neither figure. Each replacement added a handshake, and was late in turn: 64 ranges took 263 requests.
- **A cache counted as stopped if one of its requests was silent,** even while it served the others.
- **The cache dropped blocks that had waited 10 s for its writer,** which was only short of a core. Peers then found them missing. This showed only once the first two were fixed.

## The rule

The run queue is one more queue on the path. `link` measures how late a timer's goroutine runs, and keeps the peak, which decays in 2 s. That delay is added to each round trip in a
timeout, and a new stream is expected to wait for it at each block. On an idle machine it is nearly zero, so nothing changes there. It needs no new constant, and replaces one.

## Results

The test and all its nodes were pinned beside busy loops, on a machine with a load average of 100 to 240 from other work. MB are those that the replicas sent for both reads; 67 is the least.

| Conditions | Before | The rule, and silence by depot | Also keeping the backlog |
|---|---|---|---|
| One core, 12 loops | 411 MB; in two runs, 62 of 65 requests to the cache were cancelled | 67 MB; none of 32 | |
| `-race`, two cores, 6 loops | 717 MB; 44 of 44 | 120 MB; none of 32 | 67 MB twice; none of 64 |
| One core, 6 loops in sessions of their own | 0 of 5 runs passed | | 40 of 40; none of 1,280 requests |

A `get` of 256 MiB with the busiest depot paused (`bench/deliver -workload large -pause get`) took 2.7, 2.4 and 1.8 s before, and 1.8, 2.9 and 2.2 s after, alternating at a load average of about 220.
On busy cores a paused depot is noticed 8 to 16 scheduling delays later than on idle ones. The forty machines were not run again.

Nodes run in sessions of their own, and Linux shares a core by session. Loops in the test's session therefore starve mainly the client.

## Not built

| Option | Why not |
|---|---|
| One replacement at a time in a process | A paused depot with 100 streams would cost 100 round trips |
| Cancel a request only once its replacement has overtaken it | A false alarm would fetch the whole rest twice, on cores that are already short |
| Expect of a new stream only the mean rate of the running ones | A reader whose streams are all at one throttled depot would never leave it |

The rule does not see the cores of another machine. A reader with idle cores still leaves a cache that is less than half as fast as its link, as it does for a slow disk.
The other constants of `link` were tuned on separate machines, and were left alone because their removal could not be measured.
