# Making a depot's answers true

## Problem

Refresh and probe answered from the index. After a scratch purge, `status`, `stat` and `refresh` reported health until the audit came
round, which took 43 days on a full 20 TB depot. In the other direction, one EIO made a replica corrupt, even the last one, and
compaction wrote zeros in its place. The store called package `os` directly, so its syncs could be deleted with every test passing.

## Missing files

| Option | Outcome |
|---|---|
| Check files only in refresh | Not enough. My first plan, until I compared the defaults: a sweep comes about every day, and W is 4 h |
| Check them without a time limit | Rejected by estimate. 16,384 cold inodes on a hard disk outlast the request's timeout, and a failed sweep renews no later batch |
| Check in refresh for up to 500 ms, scan all files in the background, and report the count in heartbeats | Chosen |
| Report a missing file as absent | Needs no change in managers, but delists the replica and ends its lease, so a file that was only moved away is lost. It is corrupt instead, and stays renewed |

An append to a truncated segment would have hidden the truncation behind a hole, so a writer now checks the size first.
A purge by age takes `depot.json` and `depot.lock` before any data. Failing health checks would have been true, but a running depot has
all their content, and the journal's, in memory, so it writes them again.

## I/O errors

A load has sent an item's outcome before it reads the item. Zeros look like corruption to the reader, and a trailer would change the
protocol. So the response ends at the error, and the next load of that allocation reads it in full before it answers.

## An unmounted disk

Refusing every empty data directory would break the documented way to replace a disk. `RequiresMountsFor` cannot take its path from the
unit's environment file, and helps only under systemd. The node instead records the mount point of its data, and waits only if that is
no longer a mount point.

The first start is not covered. Only `/etc/fstab` could show that a mount is due, and a bind mount or a container's copy of that file would make a depot wait
for ever. A later mount hides the new depot's files, which it then stops confirming, so the cost is one repair.

## A zeroed journal header

A rewrite zeroes the header first, so zeros looked like an interrupted snapshot. The depot returned to the older file, and deleted all that it had stored since.
A nonzero mark for a rewrite in progress cannot tell what the first release left behind. Instead the older file gets a copy of the new header, in padding that
no release read. A zeroed header is accepted if the first frame matches that copy.

## Lease time across boots

The lesser of the uptime and the wall-clock difference was meant to be safe, but both can be too large on another machine. A machine ID
in the journal would keep the time since boot for a plain reboot, at the cost of a new format, and cloned images share theirs. Counting
nothing costs only the time from boot to the depot's start.

## A file system that forgets

Pebble's `vfs.FS` has no truncate, creates files with mode 0666, and probes each file that it opens with `fstatfs`. So the store has a
small interface of its own, and only the test implementation uses Pebble's crashable memory. That never drops a synced name, so the
adapter applies removals at random; otherwise deleting a file before its record is synced could not fail.

Each of the 23 calls in `store`, `journal` and `disk` that sync a file, a directory or the journal was replaced in turn by a success,
with `go test -overlay`. All 23 fail a test. The power-loss tests catch 21. The health check's and the probe's are caught by the tests of
a purged or unmounted directory, so no test shows that a probe waits for another request's unsynced record.

## Cost

CPU time of `go test ./internal/depot -bench .` on tmpfs, in three alternating runs at a load average of about 60 on 32 cores.
Rates varied tenfold between runs and show nothing.

| Work | Before | After |
|---|---|---|
| Store 32 MiB, 8 streams, s/GB | 16.7, 15.4, 13.8 | 17.7, 12.8, 13.6 |
| Load 32 MiB, 8 streams, s/GB | 3.3, 3.4, 3.5 | 3.6, 3.1, 3.2 |
| Refresh of small allocations, µs/key | 1.33, 1.42, 1.45 | 1.71, 1.97, 1.91 |
| Load 64 bytes, µs/item | 5.4, 7.2, 6.2 | 7.6, 7.7, 8.9 |

The last row had a new heap allocation for each item, which the reader now reuses.
