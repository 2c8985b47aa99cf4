# The change feed, and subscriptions

## The problem

The follower of 19b02c2 kept a map of every file that it had seen, so that it could list its whole tree again whenever it was in doubt. It was in doubt
often: an upload keeps a new directory private until its mode arrives, and each such change of mode asked for a listing. During a listing, it took every
removal for a loss. None of that can run for months, or be stored and resumed.

Single runs on one shared machine: three sites on tmpfs, a run of 81,000 small files, and then five outputs of two 40 MB files each.

| | 19b02c2 | Now |
|---|---|---|
| Bytes that the follower reads for one output, beyond its data (`rchar`, which includes TLS framing) | 7.9 MB | 0.14 MB |
| Its CPU time for that output | 492 ms | 274 ms |
| Four delivered outputs are removed during the first listing | Exit 6 | Exit 0 |

## What a follower remembers

| Option | State | Verdict |
|---|---|---|
| A database of delivered files | One row for each file, for ever | Not built. It answers "was this delivered?", but a restart would still list everything |
| A durable log of changes on the managers | A row for each change, until some retention ends | Not built. An outage of any length needs a second mechanism anyway |
| **A revision, a backlog and cursors** | What is unfinished, unreadable or in flight | Chosen. The catalog already has a version for each tree, so a listing can skip what has not changed |

Two rules make that enough. Each entry has a *link revision*, at which its content got its path. A listing admits only entries whose link revision is at
most the follower's, and leaves the others to the next poll. Each page of a listing records its range of names and its revision, so a removal is a loss only if
it overlaps a page that was read after it.

`BenchmarkNewOutput`, follower and manager in one process, three runs of 1,000 outputs of 20 empty files:

| Files in the run | Message bytes for one output | Time in polls, µs |
|---|---|---|
| 0 | 1,256 | 341, 319, 299 |
| 1,000,000 | 1,276 | 247, 331, 206 |

A subscription that had delivered a million empty files, half of them in one directory, was killed and restarted three times in each of two states. It delivered a new
file after 0.49, 0.52 and 0.48 s, and after 0.90, 0.82 and 0.82 s if the managers had restarted too and so had lost their logs. Its position had 712 bytes.

## What the model found

`TestEveryFileIsDeliveredOnceOrReportedAsLost` saves, moves, removes and closes entries between any two messages, fails calls and deliveries, discards the
manager's log, and restarts the feed from its stored position. Each of these was a wrong guess of the first version:

| Guess | Counterexample | Correction |
|---|---|---|
| A directory that is closed during a listing may fail that listing | Its repetition delivered the whole tree twice | The page repeats that directory as unreadable. Only its own part can be delivered twice |
| The ranges of pages need not be stored | A restart between a listing and the next poll hid a loss | They are in the position |
| A removal in an unreadable directory needs no report | The directory was opened later, and the follower succeeded without the file | It is reported once, without a name |
| A retry may start at any time | It raced with the listing of a directory that had just been opened, and delivered a file twice | An entry belongs to the innermost listing above it |

The test that kills sites found another. A repeated `put` sends a file again if it has lost a replica, and subscribers announced every such output again.
Identical content now keeps its link revision.

## Directory outputs

| Question | Options | Chosen |
|---|---|---|
| When to download | Once the output is finished, which adds the download to the upload. While it is uploaded, into a mirror that must track every removal | While it is uploaded, but only as a cache: the finished output is listed, and what is staged is hashed |
| An output changes | Hide it during the update, perhaps for days. Move the changed files in one by one: built first, but readers and crashes saw some of each version, and removed files stayed | Stage the whole version, with hard links to the unchanged files, and swap the directories by two renames, since NFS has no atomic exchange. What only the old one has is kept beside it |
| The disk fills | Keep every partial file | Discard them once, and then deliver one output at a time. Otherwise several halves can fill a disk on which `--exec` deletes each whole output |

A full disk once restarted all deliveries. A quota does not show in `statfs`, so each restart began with the same oversized output, and no later one arrived. Now only that output fails.
Probing with `fallocate` was rejected, because each probe would use up the quota of the user's other programs.

These were decided by argument, not measured. The first pages of up to 16 listings were once requested together. That was removed when uploads began to
send each directory's mode before its files, so that a new directory needs no listing.

## Replaced directories

Only a watch's rename moved an old copy aside, and only for `get --follow`. After `rm -r` and then `mv`, `put` or a restore, and in any subscription to single
files, the copy had entries of both directories, with exit 0. Pruning also deleted a file that the user had edited. These were decided by argument:

| Question | Rejected | Chosen |
|---|---|---|
| When is a copy that of a predecessor? | Whenever a directory has a new link revision: it would move directories that the user made in advance. A marker file in the copy: it changes the user's tree | The position has the removed paths. The link revision decides only where a manager cannot name the removals |
| Has the user changed a file? | Comparing mtime with ctime or the birth time: `cp -p` defeats it, and NFS has no birth time. Keeping every old file: a rolling checkpoint fills the disk | A log of 8-byte digests of size and mtime, read only at a replacement |
| A merge | Merging the local directories: built first, and its test showed that it carries removed files into the destination | The source's copy is retired, and the destination's new entries are downloaded |

`TestCopyIsExactAfterRandomChangesOfDirectories` then failed in 6 of 300 seeds, from two wrong guesses:

| Guess | Counterexample | Correction |
|---|---|---|
| A killed subscription may repeat a rename, if its destination is unused | The source had the next version already | The revision of a move is synced before the rename |
| A rename can be followed beside removals that no manager names | The source held a removed directory; or the destination's new parent was retired afterwards, with the moved files | The source is retired, and the destination is downloaded |

## Abandoned partial files

A killed subscriber left hidden partial files for ever. Only a later download of the same name removed one, and none follows if the upload is aborted or
the output is removed. What is prefetched of an unsaved file is not in the position at all.

| Option | Verdict |
|---|---|
| Walk the copy at each start | Not built: a restart would cost as much as the copy is large |
| Keep all incomplete entries in the state directory | Not built: they would not inherit the group or default ACL of their own directory, and the rename fails across a mount point |
| A record for each incomplete entry | Not built: it doubles the metadata operations for tiny files |
| **A record for each directory, written before its first incomplete entry** | Chosen. A cleanup removes what neither the backlog nor a prefetch needs, whatever left it there |

This was decided by argument. The records are not synced, so a power cut can still lose one; the next delivery into that directory restores it.

The first cleanup judged by age and locks. With no minimum age it could delete the live file of a `get` on another host, and with one it left its own for
half an hour after a writer's rename. Now the hidden names carry the subscription's tag, and it removes exactly its own. The first poll lists the pending
files, so that a restart keeps what it had prefetched of those.

## The cost of one output, in real processes

`docs/performance.md` has the table, for 7eebd04 and 19b02c2. The two ran at the same time, each on its own two cores. Each output was a `put` of one file, 0.1 s after the previous one reached the follower.
CPU is the process's CPU clock. The million files were in 1,000 directories.

- The expectation was that 19b02c2's cost grows with the run. With this workload its follower's does not, so the measurement shows no gain in scaling. Outputs from a watch, and a reconnection, were not measured.
- The managers read 2.6 times as many bytes in the large run (121 against 46 kB), and write 1.1 times as many. 19b02c2 does the same. Reads of the catalog's files are the likely cause; they were not separated from sockets.
- The load average was 16 to 23 for the empty runs, about 30 for 19b02c2's large run and about 65 for 7eebd04's, which may explain the latter's 1.2 to 1.3 times the CPU.
- One observation each, at those different loads: saving the million empty files took about 225 s against 150 in 19b02c2, and the follower's first download 185 s against 111.
