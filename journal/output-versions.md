# One version in each saved output

A watch replaced a saved directory only if it saw the rename. After a missed one, `plt5` had the files of two jobs and read as whole. A step that was rewritten with
fewer files stayed unfinished for names that nobody would save. A `chmod` inside a replaced directory was lost. Each was reproduced on 31f18ed by a test in
ba2d07e or 5c48504.

**Only the change to modes was kept.** ba2d07e and f9f08d5 built the next two sections, and cd9add3 reverts them. They passed their own tests and 48 seeds of the model, but an
[independent check](promise-check.md) found two commoner wrong answers, 58 and 59: updating one file of an output moved the others to a backup, and subscribers delivered
unfinished backups. Their five reproductions give the right trees after the revert. The mixed and the stuck rewrites are therefore open again. Another attempt needs
evidence that does not come from names, such as the source directory's identity in the catalog, and a backup that keeps its unfinished state.

## Is this a new version?

The obvious rule, that a closed output equals its source, is wrong for three layouts that also lack saved files: the next job's `diag1/`, a zarr store, and another host's part.
These options were weighed on such layouts, and only the last was built.

| Evidence | Verdict |
|---|---|
| The source shares no file with the saved directory | True of all three |
| The output has siblings in a series | So have `diag1` and `diag2` |
| A saved file is overwritten | So are `.zarray`, `paraview.pmd` and a log |
| The directory's ctime is later than its mtime, as after a rename | True of another host's part, and lost if the rename falls in the tick of the last write |
| A file is overwritten, every local file is newer, and each series starts at its first member again or the ctime shows a rename | Built. Ranks and levels restart, while steps go on. **Wrong guess:** it is also true of an output without a series, and `chmod` changes the ctime too |

It remains an inference, so the earlier version becomes `NAME.~VERSION~`: without `--remove-source` nothing marks an only copy, although the scratch disk may be gone.
A step with wholly other names cannot be told from an addition, and is left as it was.

| When | Verdict |
|---|---|
| Move the stale files when the output closes | Not built. The overwrite that is the evidence is forgotten by a kill, and dead declarations need another command |
| Save nothing until the new version is finished | Not built. A kill would lose more than `--min-age` |
| Displace the directory before the first overwrite | Built. It is the command that a rename uses. A slow rewrite of the same names leaves a needless backup, which the watch trashes at the close |

Two causes of stuck chains were plain faults: a resumed upload took its own marks for a running host's, and a backup took its marks along.

## Other hosts

A host that stopped before this one began looks like an earlier job. Only names differ: ranks are disjoint, and one side has rank 0.

**Wrong guess:** that any other live upload of the run makes disjoint files a part. The model's seed 2 at once merged two versions that one host had written. The catalog
already kept a checksum of each file's source, so the files must now come from that live upload.

The 5 s for which another host's failure was ignored covered the coarse ticks of catalog time. Revisions need no allowance.

## Modes

| Option | Verdict |
|---|---|
| The client copies modes before the rename | Not built. A file that is saved after it, perhaps by the next job, gets nothing |
| Look the predecessor up in the displaced tree | Not built. The trash may be purged first, and a version may lack the file |
| A tombstone for each entry that `chmod` or `chown` has changed, taken by the next entry at its path | Chosen. It is keyed by owner, so nobody can plant a group for another's file |

A lookup for each commit seemed to slow `BenchmarkApplySmallFiles`, so a command now checks once whether its upload has any tombstone. In three alternating runs of 100,000 files
at a load of about 250, the user CPU seconds were 5.4, 4.6 and 4.1 without tombstones, 4.9, 5.2 and 5.3 with the lookup, and 4.3, 5.0 and 4.2 with the check.

## Not done: a mark for a single file

Only the last pass of a failed run, or a pause of an unseen writer, saves half a file. A mark like a directory's would keep every chain with its own scratch disks unfinished
for its last plot file, whole or not, and every reader would have to check it.
