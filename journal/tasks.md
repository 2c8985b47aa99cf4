# Tasks

## Problem

The client drove an augment: a dry run in pages, the change in pages, then a wait with a cursor. Drains had a second kind of wait. So an augment whose client had gone
was invisible (`status`: "0 B left to copy"), one of a large tree stopped halfway, and nothing recorded who had asked for a copy. The reconciler ordered copies by file size and age.

## Design

A task is a catalog row. The leader runs a goroutine for each open one: check, apply, count, forget.

| Decision | Rejected | Why |
|---|---|---|
| The check reads views on the leader, off the log | Check pages as commands | It writes nothing, and takes 8 µs a file against 27 µs to apply. A new leader repeats it |
| A row for each file of an open task, with what the task added | A task ID in the content's additions; following by path | One mechanism makes a page idempotent (`augment` adds one, so a file that moves past the cursor must not get two), lets a walk be repeated after a move, follows renames, and lets `cancel` withdraw exactly its own part. Two tasks on one file would overwrite an ID |
| Progress is committed, at most once a second and only if it has changed | Asking the leader | Any manager answers, and the history needs the row anyway |
| Commands wait in the command queue as their owner's | A scheduler in the runner | The queue is already fair. One loop for all tasks would cost each of 2,000 small ones a round of consensus in turn |
| History is a ring of 4,096 IDs for each user, over expiring rows | Counting a user's rows at each end | Constant work |
| An accepted task waits for space, quota and the depots of lost extents | Failing, as the client did | Nobody may be watching. A waiting command still exits 1 or 5 |

A user's open tasks may cover twice the catalog's files, and at least 16.8 million, because those rows count against no quota.
Not solved: a file that is overwritten while its task is open passes the addition to its successor, which has no row, so `cancel` leaves it there.

## Sharing a link

One user augments 256 MiB to a site whose depot has `--bwlimit 2MB`, and hangs up. Ten seconds later another augments one file to that site. Alone, 8 MiB takes 4.1 to 4.5 s, and 64 MiB 33.8 s.
Seconds for the second user, as median (worst) of three runs unless marked:

| First user's files | Second user's | Before | A queue for each user and site | Also a larger window for a queue that is behind (one run) |
|---|---|---|---|---|
| 32 of 8 MiB | 8 MiB | 128.4 (128.5) | 8.9 (9.0) | 8.0 |
| 64 of 4 MiB | 8 MiB | 128.4 (one run) | 8.8 (one run) | 8.1 |
| 64 of 4 MiB | 64 MiB | | 56.3 (56.4) | |
| One, in extents of 16 MiB | 8 MiB | 16.2 (16.2) | 16.0 (16.2) | 14.1 |

The queue that has had the fewest bytes lately is offered first, and so takes whatever room a window has. The key includes the pinned site, or else a user's fast site would count against them at a slow one.

The last row did not improve. Small files already came first there, and the wait is for the first user's extents in flight, of 8 s each, so it does not grow with their backlog. I expected 8 s from letting
the second user exceed the window at once. It gained a tenth for 20 lines, and could put 32 MiB more in front of a repair, so it is not in the code. My untested guess is that a depot does not divide its link equally among its fills.

A scan of a million unsettled extents takes seconds, and pauses for four times as long. So a task hands its first page of extents to the reconciler itself. That gain was not measured.

## Other users' latency

These figures precede [the present pacing](pacing-background-commands.md#result), which shrinks the pages while a user is active.

`go run ./bench/catalog -managers 3 -sites 5 -depots 1 -count N ingest task`, on tmpfs. It cancels one augment halfway, kills the leader halfway through a second, and checks that every target has then risen by exactly one.
Another user's median `stat` and `put` in ms, with 150,000 files on 32 idle cores, as median (worst) of three alternating runs:

| | Idle | Apply | Cancel | p99 of apply | Seconds for a whole task, leader killed |
|---|---|---|---|---|---|
| Pages of 4,096 rows, paced as their owner's | 1.9, 6.1 | 24 (39), 14 (146) | 145 (217), 604 (643) | 331 (407) | 14.7 (17.2) |
| Pages of 512 entries, paced with the managers' commands | 2.1, 6.2 | 2.3 (2.6), 7.7 (8.0) | 2.4 (2.6), 7.8 (9.6) | 38 (41) | 25.4 (27.9) |

Smaller pages alone did not do it: on four cores `stat` still took 8 to 15 ms, and 2.5 to 3.6 with the pacing. The pacer gives the whole catalog to two users with bulk commands, and took a task's pages and the
commits of its copies for two users. As one series they get a third, which is why a task takes longer while others are active.

With a million files, all nodes on four cores, one run: the check takes 8.3 s, half of the pages 92 s, their cancellation 80 s, and the whole task 219 s with its copies and the killed leader.
The other user's medians rise from 2.3 and 8.5 ms to at most 3.2 and 14.5, and the p99 from 31 to 69. The worst request, during the election, took 1.2 s. A manager's peak memory rises from 516 to 638 MiB.

Pages of one task are sequential, so 80 ms of consensus would limit it to about 6,000 files a second. Several commands in flight would lift that, since each reads the cursor from the row.
