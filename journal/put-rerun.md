# What a repeated put may skip

A run is saved output by output, so `put` is repeated on a growing tree. It must not read 30 TB each
time, and must never skip a file that changed or is no longer saved.

**Change detection.** Size and mtime miss an edit that restores the mtime, so the fingerprint adds
device, inode and ctime. Two writes in one timestamp tick share a ctime. The usual remedy, not to
trust a recent ctime, would make every output that is saved just after it is written untrusted. So
the first read waits out the tick (20 ms, or 2 s if the ctime has no fraction), counted on the
monotonic clock from the stat. Any later write then has another ctime.

That missed a second write to a mapped page that is still dirty: it causes no fault, so the ctime stays,
even after `msync` and `close`. A check found `put` exiting 0 with the old content. Syncing the source
before the first read write-protects its pages, but would cost an fsync per new file, so it is skipped
when a read lease shows that nobody has the file open for writing. tmpfs never write-protects, so its
files are always hashed. Without a lease, a file unchanged for 10 minutes gets only a `sync_file_range`, which costs no I/O if it is clean.

**Still saved.** The first version asked depots to refresh the file's leases. An independent check
deleted all three replicas from disk, and `put` skipped the file with exit 0: a refresh consults only
the depot's index. The second version re-read up to 8 GiB of skipped files, and all with `--verify-all`.
Re-reading everything by default would make saving a run quadratic. The checks are not cheap for tiny
files: repeating a put of 200,000 takes 9.9, 7.3 and 6.6 s, about as long as sending them.

That left a false success beyond 8 GiB, excused by a caveat. Now a depot remembers, in memory, when it last
wrote or verified each allocation, and beyond the budget re-reads those older than W/2 and those whose
file is missing, short or has a later mtime. The audit cannot replace this: it takes weeks over a full
depot. The cost is bounded by time, not by outputs: if they are over W/2 apart, each `put` of the whole
tree re-reads all of it. No check that reads less can find silent damage. A skipped read must not clear a
`corrupt` mark that a manager's own read has set, so this check only ever lowers a replica's state.

**Followers.** The first version closed a failed upload unless it had extents to resume. A follower
then exited 0 with 7 of 100 files. Keeping every failed upload as interrupted had the opposite fault:
followers failed for a day after the work was redone. Dropping the old upload when another completes
would abort a client that is merely paused, so it is only marked as superseded, and only if each of
its pending files has been saved since.

**Times that lie.** The first release trusted a ctime everywhere but on tmpfs. Two squashfs images with equal times, sizes and inode
numbers, mounted in turn, were taken for the same files. A list of distrusted types can never be complete, so it is now a list of
trusted ones. overlayfs and NFS hide what is underneath, and an ext4 image can be built with fixed times. All of those cases give
a round ctime, which a real write does once in ten million, so a round ctime is distrusted too. The device number left the
comparison, since it differs between the hosts of one Lustre. It stays in the stored form, so that no saved run is hashed again.

**Files that grow.** The obvious fix, to keep the length from the first stat and check that the prefix has not changed, is wrong:
a writer that updates a header and appends, before the header is read, yields a new header with the old length. That file never
existed. The length must be observed between two reads of every byte. So the first pass hashes until a read hits the end, and the
upload is the second pass. It needs no timestamp, which also covers `/proc`. Only files that have changed pay for it.

**Policy.** Inheriting in the client alone would miss the gateway and race with `augment`. Looking up the replaced file before
confirming replicas would cost every new file a read. The commit has that file at hand, so it inherits, and if that raises k it
answers with the policy instead of saving. `put` knows the policy from its listing, and never takes that extra round.
