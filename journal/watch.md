# Saving a run while it is written

No site has the disk for a whole run, so outputs must leave scratch as they appear. A shell loop around `put` saved half a checkpoint,
failed on the live log, and closed its upload after each round, which ended the followers. Current figures are in
[Performance](second-release-figures.md#watching-a-run-and-reading-it-from-python).

The end of a watch and the removal of sources have since been replaced; see [finished outputs](finished-outputs.md).

**Finding changes.** inotify does not see the writers on other hosts of Lustre or NFS, so the watch polls. A full walk of a million files
takes seconds of CPU, so 5% of a core would allow one a minute. Instead each scan checks what changed last, and a fixed number of the
other directories and files in turn. New outputs change their directory, so directories get six times the files' share.

The first budget was a time: 8 ms for directories in every 500 ms. On a million new files in 10,000 directories it idled at 1.5% of a core,
and did not find a new file in six minutes. Every directory was due to be listed once more, because a change within its timestamp's tick
could have been missed, and each such listing checked all its files. On a loaded host the budget also went on waiting for a core. Now
a directory is listed again only if the first listing really fell within the tick, that listing reads only names, and budgets count calls.
With 1,024 directories a scan, an idle watch took 4.1% of a core and 5.6% at worst, so it is 768.

**The end** is an ordinary `put` that skips what the scanner has saved. Whatever the sweep has not reached, and whatever lies about its
times, is found there, so exit 0 does not depend on the scanner. An outage that ends the session starts everything again, as a kill does:
one path to test instead of two. It costs one more comparison with the destination.

**Open files.** A log that is held open and a paused checkpoint look the same. Both wait until they are closed or the run ends.

**Logs that grow.** Depots could copy the old extents, with no change to the catalog, but each save would then move the whole log between
sites. `Concatenate` moves no data, but needs the tail as a file that followers would see. So a commit may take over the extents of the
file that it replaces. The client still hashes the old bytes, since nothing else proves that the file was only appended to.

**Removal.** A check followed by `unlink` loses a file that is renamed onto the path in between, and a lease does not prevent that. So the
file is renamed away first, and checked where no writer can find it. The test with racing writers and kills then lost 21 of 1,313 lines,
with no fault in the removal. A writer that reopens its log for each line starts a new file, and saving that replaced the only copy of
the old one. That case had been foreseen, and a flag in the fingerprint makes `put` rename the remote file instead. But a restarted watch
consulted the flag only for paths that existed locally when it started. The trash alone would have delayed that loss by a day.

**Writers on other hosts.** A lease and `/proc` show only this host's writers, and what another host writes to an unlinked file is lost, on
Lustre and GPFS without an error. The usual victim would be rank 0's log, which is quiet for 30 s all the time. No exact method exists, because
nothing portable shows a remote open, and no call frees space on condition that a file is unchanged. The options, none of them measured:

| Option | Verdict |
|---|---|
| Remove nothing until the run ends | Exact, but frees nothing while it matters |
| Keep a descriptor of the unlinked file | It keeps the space too |
| Lustre's lease ioctl | It would show remote opens, but on one file system, and there was none to test it on |
| Test for locks | Kept: HDF5 locks its files. Most other writers do not |
| Punch holes, and merge later writes into the saved file | A reader would get zeros with no error, and so would a writer that reads back. Written zeros look like holes, so a merge could produce a version that never existed |
| Truncate, and keep the inode under a hidden name | Chosen. Later bytes stay on disk, and fail every `put`. The window for a loss shrinks from the rest of the run to the time between two system calls |
| Leave small files until the end | Added, so that a log simply arrives whole |

The test has a writer in the backing directory of a bindfs mount. The same steps were tried by hand on NFS 3 and 4.2, with two mounts of the
kernel's server in a QEMU guest (Linux 6.1). The log arrived whole, the paused writer's later bytes were kept and reported, and on NFS 4 a locked
file stayed. `put` and `get` also saw every edit, rename and removal made through the other mount. The first NFS 4 trial showed a stale file, and
the likely cause was the setup: two `nosharecache` mounts are one client to the server, which then recalls no delegation. With the second mount as
a separate client (version 4.1), nothing was stale. Lustre and GPFS have not been tried.

At first only a `put --remove-source` kept the only copy of a removed source. But the natural way to finish after a killed watch is a plain
`put`, and it sent the first part of a reopened log to the trash. Now it renames too, unless the new file begins with the old one's bytes.

**Python.** fsspec's block cache fetches the blocks of a large read one after another: a 64 MiB slab took 35 s at 80 ms, against 4.3 s for
s3fs's default 50 MiB read-ahead on MinIO (one run, on a busy machine). That default makes every seek cost seconds instead. So small reads
use 1 MiB blocks, and a read of half a block or more is one request.
