# Open bugs and leads

The [README](../README.md#known-issues) lists the open bugs that have been reproduced, and the files in [bugs](bugs) and [suspected bugs](suspected-bugs.md) say why each is open.
`git grep -E 'ExpectFailure|xfail'` finds their tests.

This page lists the rest. Developers and testers (all models) named these leads. None has a test, and each comes from reading the code unless it says otherwise.

## Could lose data

- A depot that has never heard of a recovery [obeys the managers that it replaced](bugs/cut-off-managers-free-after-recover.md). Those managers may also resume while the recovered one restarts.
- A restore or recovery that is forced, or first starts while it reaches no leader, replaces a working group that has one voter or was never rebuilt. One that reaches only depots makes the working group refuse users. Both look like an intended recovery.
- A depot that joined after the backup is not found if all the managers that it knows are gone (seen once). Nothing that survives has its address.
- Adoption's freeing of replaced copies has not been tried before the restore of a newer backup.
- A proposal that outlives its leader can list a reclaimed copy until the next sweep. A fix needs the term in the command, or a wait of T after each election.
- A depot reads its journal's end under the journal's lock, so a hung read could block renewals.
- Files that earlier releases saved without an MD5 need `depotfs checksum` before `rclone move --checksum`.
- An [abandoned PUT](bugs/s3-abandoned-put-overwrites-later-write.md) still commits if a manager has already proposed it.
- A copy of a file whose source was removed, as by `aws s3 mv`, is not an only copy. An overwrite sends it to the trash, not to `NAME.~VERSION~`.
- `purgeForDrain` takes from an earlier scan that no saved file blocks the drain.

## Could answer wrongly, or miss damage

- Two restores that no depot answers choose the same epoch 1 time in 16, and content IDs may then repeat in caches. If the second chooses a lower one, depots refuse its frees.
- A host that is killed during an outage is noticed only if the other watch's first listing took 8 s or more.
- `isPartlySaved` and `addEmptyPartCandidates` take a total of 0 files for an empty output, although totals omit other users' private directories.
- A watch misses the move of an emptied output on a file system without creation times, or after its restart.
- The hourly check of the catalog's rows reads through Pebble's cache.
- A new leader skips the audit's backlog on an online depot. Only the leader knows that a depot is unreadable.
- Hosts that share one network file system each count its free space.
- A paged S3 listing that continues at another gateway can lack the marker of an upload that began during it.
- A restore does not report removals in a subdirectory that the restorer could not reach.
- The conversion of totals goes by directory ID, which differs between managers that migrated from format 1 at different revisions.
- With `--by-age`, a killed run's zarr store below the root reads fill values.
- A watch can confirm its removed sources while another job's overwrite of one is declared but not committed.
- A superseded watch that finds no conflict when it continues can still replace the later job's outputs with those that it writes or renames afterwards (seen).

## Could leak

- A protected subdirectory beyond the first 131,072 rows of a displaced former tree is forgotten.
- A private subdirectory that is created in a moved tree, and removed again, replaces the tombstone of its predecessor there.
- After an S3 deletion of its last object, another user can recreate a public directory that had no group of its own (seen). Keeping it left prefixes that no S3 request could delete.

## Could fail or block

- A partition that ended just after `node revoke` left no leader (seen once).
- A manager exited when `openat` gave `EIO` (seen once, and not in two later trials).
- A depot went offline while the fault run starved every node, at seed 5002 and a load average of 300 on 32 cores (seen once).
- A `put` of 6,000 files failed on manager links of 2 Mbit/s (seen, also on feb0db8).
- Depots at two sites that falsely report a later epoch stop the managers from serving, `node revoke` included.
- A `put` that only depots refuse as revoked may report a lack of space. So does one over a file whose exclusions leave fewer than k reachable sites (seen).
- The recall of read leases and the registration of depots are outside the limit on a command's work.
- A restore stops withdrawing a reader's added replicas at half of that limit, and leaves the rest charged.
- `drain` admits by k alone, so replicas above k may be evicted. In the hold, repair purges no trash (seen).
- After any restore or recovery, the first replacement of each file that was saved from a local source [leaves `NAME.~VERSION~`](bugs/restore-unprotects-only-copies.md). That may confuse readers of whole directories, such as Parquet's.
- A [replaced unfinished output](bugs/replaced-output-keeps-a-resubmitted-run-unfinished.md) that holds an only copy keeps its run unfinished, and the watch exits 6.
- A host of another user, which may not close the first host's mark, leaves an output unfinished until a watch ends.
- A watch fails if a file is replaced by a directory (seen once). Mass renames under a watch took 2 to 4 times as long as on feb0db8.
- A watch of the third release exits 6 after a `manager recover` that lost nothing.
- A daemon that inherits `exec-lock` from an interrupted `--exec` run blocks `--exec` until that file is deleted, as the notice says. It looks like a worker.
- A multipart completion with a paused site took 29 s, against a timeout of 30 s. An unreadable small file in a mount may wait for two timeouts.
