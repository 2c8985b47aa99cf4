# What a repeated put may skip

A run is saved output by output, so `put` is repeated on a growing tree. It must not read 30 TB each
time, and must never skip a file that changed or is no longer saved.

**Change detection.** Size and mtime miss an edit that restores the mtime, so the fingerprint adds
device, inode and ctime. Two writes in one timestamp tick share a ctime. The usual remedy, not to
trust a recent ctime, would make every output that is saved just after it is written untrusted. So
the first read waits out the tick (20 ms, or 2 s if the ctime has no fraction), counted on the
monotonic clock from the stat. Any later write then has another ctime.

**Still saved.** The first version asked depots to refresh the file's leases. An independent check
deleted all three replicas from disk, and `put` skipped the file with exit 0: a refresh consults only
the depot's index. Now up to 8 GiB of skipped files are re-read, and `--verify-all` re-reads all.
Re-reading everything by default would make saving a run quadratic. The checks are not cheap for tiny
files: repeating a put of 200,000 takes 9.9, 7.3 and 6.6 s, about as long as sending them.

**Followers.** The first version closed a failed upload unless it had extents to resume. A follower
then exited 0 with 7 of 100 files. Keeping every failed upload as interrupted had the opposite fault:
followers failed for a day after the work was redone. Dropping the old upload when another completes
would abort a client that is merely paused, so it is only marked as superseded, and only if each of
its pending files has been saved since.

**Not solved.** Allocations in flight at `kill -9` stay until their leases end; a 280 MB put into a
300 MB pool could not resume. Deriving their keys again and freeing them is unsafe, since the rerun
cannot tell them from those of a file that was committed and then moved.
