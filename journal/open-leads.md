# Open bugs and leads

The [README](../README.md#known-issues) lists the open bugs that have been reproduced, and the files in [bugs](bugs) and [suspected bugs](suspected-bugs.md) say why each is open.
`git grep -E 'ExpectFailure|xfail'` finds their tests.

This page lists the rest. Developers and testers (all models) named these leads. None has a test, and each comes from reading the code unless it says otherwise.

## Could lose data

- A depot that has never heard of a recovery [obeys the managers that it replaced](bugs/cut-off-managers-free-after-recover.md). Those managers may also resume while the recovered one restarts.
- A restore or recovery that is forced, or first starts while it reaches no other manager, replaces a working group that has one voter or was never rebuilt. One that reaches only depots makes the working group refuse users. Both look like an intended recovery.
- A depot that joined after the backup is not found if all the managers that it knows are gone (seen once). Nothing that survives has its address.
- A proposal that outlives its leader can list a reclaimed copy until the next sweep. A fix needs the term in the command, or a wait of T after each election.
- Files that earlier releases saved without an MD5 need `depotfs checksum` before `rclone move --checksum`.
- An [abandoned PUT](bugs/s3-abandoned-put-overwrites-later-write.md) still commits if a manager has already proposed it.
- Containers with different time offsets, or that see one disk under different device numbers, each count all of its free space.
- `mv` of a directory and `trash empty` that have exited 7 can [take effect later](bugs/abandoned-rm-deletes-a-later-put.md). A late `rm -r` of an absent path aborts the interrupted uploads there.
- With 40% packet loss at the leader's site and two other sites' depots dead, 2 extents had only one replica after W (seen once).
- A restart of a depot begins the wait for adoption anew, so repair in the hold may wait longer than W/2.
- `depot retire`, run as root in a service account's directory, writes a `retiring` file that the depot cannot read, so a restore may lose that retirement. `manager run` and `depot run` do not check the owner either.
- `TestTrashGivesWayOldestFirst` failed once on e75bea5 under the race detector, because a second item was purged 0.6 s after the first. It passed 49 of 49 repetitions. See its [earlier causes](intermittent-tests.md).

## Could answer wrongly, or miss damage

- A host that is killed during an outage is noticed only if the other watch's first listing took 8 s or more.
- A watch misses the move of an emptied output on a file system without creation times.
- Only the leader knows that a depot is unreadable.
- Hosts that share one network file system each count its free space.
- A paged S3 listing of version 1 that continues at another gateway can lack the marker of an upload that began during it.
- With `--by-age`, a killed run's zarr store below the root reads fill values.
- In the mount and the gateway, dask misses the mark of a Parquet dataset with plain subdirectories whose first 256 entries have no Parquet file.
- If a watch overwrites an only copy in its last pass while an earlier job confirms its removed sources, the output can read as whole until that pass ends.
- `--exclude` does not match a directory that is an argument, as documented (seen). Matching it would make `put run1 /r/ --exclude 'run*'` save nothing.
- The gateway probes 16 unfinished directories for each page of a listing, and misses a Parquet dataset after those.
- `trash restore` and `trim` that have exited 7 can take effect after a later command.
- A repair that is running during `trim --site` is listed at that site until it has moved.
- Two hosts that exchange shared directories inside a numbered output, and replace files within the same scan, left a stale file and exited 6 (seen in 1 of 96 random runs).
- An append by s3fs keeps the old `x-amz-meta-md5chksum` (seen twice).
- `fsspec.generic.rsync` may [skip an unreadable local directory](bugs/python-put-omits-unreadable-directory.md).
- A second restore may replace a subscriber's pending scan.
- `doctor` advised revoking a depot that was revoked already (seen once).

## Could leak

- A protected subdirectory beyond the first 131,072 rows of a displaced former tree is forgotten.
- `fsspec.generic.rsync`, and Python's `put` with `maxdepth`, create a private source directory with mode 755 or 1777. Its files are private, but their names can be listed.
- The Python package with an older `executable` saves a private source as 644, because that agent ignores the mode (seen once).
- A private directory that the second release removed or moved is recreated public by a save at its former path after the upgrade (seen). That release kept no record of it.
- A restore repeats neither the revocations of depots and managers, nor that of a user who was created after the backup.

## Could fail or block

- A depot went offline while the fault run starved every node, at seed 5002 and a load average of 300 on 32 cores (seen once). That seed passed at a load average of 90.
- A `put` of 6,000 files failed on manager links of 2 Mbit/s (seen, also on feb0db8). Two later trials succeeded, without added latency.
- Depots at two sites that falsely report a later epoch stop the managers from serving, `node revoke` included.
- The recall of read leases and the registration of depots are outside the limit on a command's work.
- A restore stops withdrawing a reader's added replicas at half of that limit, and leaves the rest charged.
- After any restore or recovery, the first replacement of each file that was saved from a local source [leaves `NAME.~VERSION~`](bugs/restore-unprotects-only-copies.md). That may confuse readers of whole directories, such as Parquet's.
- A host of another user, which may not close the first host's mark, leaves an output unfinished until a watch ends.
- Mass renames under a watch took 2 to 4 times as long as on feb0db8.
- A watch of the third release exits 6 after a `manager recover` that lost nothing.
- A firewall that limits the rate of new connections may block a depot's port checks, which then become more frequent.
- A backup of an earlier release has no log position, so any running manager's catalog makes its restored manager refuse the first start, until `manager recover --force`.
- A daemon that inherits `exec-lock` from an interrupted `--exec` run blocks `--exec` until that file is deleted, as the notice says. It looks like a worker.
- A multipart completion with a paused site took 29 s, against a timeout of 30 s. An unreadable small file in a mount may wait for two timeouts.
- In the hold, uploads, the repair of a real loss or copies above k can fill a depot, and adoption there then needs another depot's space.
- After a restore to a lower epoch, depots refuse frees for L after each of their starts, until `manager recover --force`.
- Virtual machines at one site that were cloned while running, and have never set their clocks, count as one disk.
- The Python package wraps the private `fsspec.generic._copy_file_op`, and reads the parameters of `rsync` from its frame. A later fsspec may change them.
- `augment` exited 5 for an intact file just after a partition ended (seen once, and not in 100 later calls).
- Dropped large packets at one site and the loss of another left 65 extents below k after W (seen once, and not in four later trials).
- A manager with an older Raft log whose uncommitted tail covers the catalog's applied index may never catch up.
- One silent depot delays relayed heartbeats for its own site, and a leader with slow syncs that is elected again stays for W.
- If a scan falls inside a cycle of renames of numbered directories, the watch saves all files at the right paths, but exits 6 (seen in 2 of 22 trials).
- Beside a late repair on a full link with jumbo frames and a queue of 50 packets, `put` exits 4 (seen in 6 of 7 runs, with and without repair's extra connections).
- A penalized site counts as idle once a copy's bytes have arrived, so one with slow syncs got a trial copy every 250 ms (seen).
- Behind a proxy of 700 kB/s with deep queues, `put` exited 4 in one of two runs, and `get` moved up to 3.7 times its payload (seen; the proxy was not ruled out).
- `TestGuideDeliversARunUnderFaults`, which runs only with `-delivery-seeds`, fails for 7 of 13 seeds with separate scratch disks: [the last job exits 6](bugs/last-file-of-failed-job-leaves-next-job-unfinished.md).
- Two quick exchanges of directories can leave a declared name missing, so the watch exits 6 with every file saved (seen).
- An empty append by s3fs to an object of 5 MiB or more fails with `EINVAL` (seen four times).
- Python's `pipe(Path, value)` raises `AttributeError`, as in fsspec, and `get(path, OpenFile)` raises `TypeError` (seen).
- A read in a mount gave `EIO` during a replacement, under faults (seen once).
- Adoption from draining depots left 40 extra copies of 20 extents on one depot (seen once), which may matter in a full pool.
- A manager whose first start was refused repeats that refusal when it is joined again, unless its node directory is deleted. The message does not say so (seen).
