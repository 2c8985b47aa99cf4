# Published outputs for readers, and records of deliveries

## The problem

The [change feed](change-feed.md) inferred from revisions whether an output had been delivered. A rename gives old data a new revision, and a restore gives new data an old one.
So it traced chains of renames and of epochs, and five open bugs were cases that this could not decide. Followers also delivered single files, so they could not give a
published output its name all at once.

All choices were made by argument, except where a number is given.

## What is recorded

| Option | Verdict |
|---|---|
| A set of delivered content IDs, without paths | Not built. After a rename that the copy could not follow, the output would count as delivered although its new name is absent |
| Pebble or bbolt in LOCAL | Not built. Both need file locks, and Pebble stops the process on a full disk, which a subscription must outlast |
| Directory IDs from the catalog, replacing the vacancies too | Not built. A killed process may have created a copy that no record covers, so each new directory would need a sync first. Replaying the removals needs none |
| **A tree of records by path, in memory, with an append-only log whose length is in the position** | Chosen. A rename moves one node, and the rename of the position commits both |

A record is a link revision and a digest of names and content IDs. Content IDs are at least the revision that created them, so they differ between epochs.
The records are behind the copy after a kill: version 2 may be there while the record names version 1, which a restore then brings back. So a repeated output is
skipped only if its copy is absent, is the user's, or has the expected sizes and times.

`--from-now` and positions of version 1 have no records. A rule "older than revision R counts as delivered" would have kept the tracing of renames, so one listing creates the
records instead. That delays the first delivery in a large tree. The listing maps the renames of the first poll back, so a run that was renamed during the upgrade is not repeated.

## The unit

| Question | Rejected | Chosen |
|---|---|---|
| An `--include` matches inside a published output | Announcing the output: the argument of `--exec` would depend on how the writer uploaded | The output arrives as a whole, and each match is announced |
| An `--include` matches above published outputs | Splitting it: the documented rule is the outermost match | That directory, once it is finished |
| REMOTE is the output | Single files, of which only 256 can be prefetched | A staging directory inside LOCAL, whose children are then renamed |
| The cluster keeps a replaced version | A new entry: each rolling checkpoint would be downloaded and processed twice | Its record follows the rename. A follower renames its copy too |
| An output loses a file before its delivery | Withholding it gives up the last copy of the rest; its own name is a wrong answer | `NAME.~incomplete~`, unless data was saved there after the removal |
| A plain `get` finds an older version | Always moving extra entries would take the user's files at each repetition. A marker file adds state | Before its first change to that copy, it reads the rest of the output and moves the extra entries. A second listing, built first, could show a later version, which a tester (a model) hit in 12 of 57 runs. LOCAL itself may be a home directory, so there it refuses |

Two followers may share LOCAL without locks, so each has staging directories of its own. One that resumes moves the files out of an abandoned directory instead of renaming
that, because its download may still be running and would write into the published output. Staging directories no longer follow a rename, which only served the watch's replay of local renames.

## Files of other downloads

A follower kept a version that only a concurrent `get` had seen as the user's file.

| Option | Verdict |
|---|---|
| A shared log in LOCAL | Not built: every `get` would leave a file, and appends are unsafe without locks |
| Comparing with the trash | Not built: a follower is usually another user, who cannot see it |
| **An extended attribute with a digest of the extents** | Chosen. A plain `get` sets it only below a directory that a follower has marked. Without extended attributes the file is kept, as before |

## Cost

One machine at a load average of 60 to 130 from other programs, three sites on tmpfs, and the two clients in random order. Seconds, median (worst):

| `get` | Runs | baed4339 | Now | CPU, baed4339 and now |
|---|---|---|---|---|
| 20,000 files of 1 KiB, to tmpfs | 25 | 2.10 (2.93) | 2.09 (2.88) | 2.97, 3.00 |
| The same, into an existing directory | 15 | 0.42 (0.68) | 0.45 (0.86) | 3.51, 3.71 |
| The same files to ext4 | 9 | 5.80 (12.45) | 4.77 (8.73) | 26.1, 25.3 |
| 4 files of 256 MiB, to tmpfs | 25 | 0.59 (1.12) | 0.61 (1.12) | 1.97, 1.97 |
| The same, to ext4 | 9 | 0.62 (0.94) | 0.65 (1.63) | 1.74, 2.23 |
| `--follow` of the small files, to tmpfs | 15 | 1.20 (1.58) | 1.25 (1.48) | 5.77, 6.29 |
| `--follow` of the same as 100 published outputs, baed4339 first | 5 | 1.20 (1.60) | 0.73 (1.18) | |

The load differed between rows. Labelling every file in an existing directory, built first, cost 13% more CPU, so a plain `get` now looks for a follower's mark.
A download of 200 files makes 5,550 file system calls, against 5,503.
Outputs of 100 MB reached a subscriber 0.62, 0.40 and 0.47 s after their rename at the source.
