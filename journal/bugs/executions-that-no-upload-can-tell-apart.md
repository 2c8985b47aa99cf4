# Executions that no upload can tell apart

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

**Found by:** independent testers (models). **Test:** `TestKnownUploadBugs`, expected to fail.

In each pair the uploads see the same local and remote files. Leaving the output unfinished fails the second execution, which is a documented use.

| Reads as whole, wrongly | Must read as whole | Why nothing else decides |
|---|---|---|
| After `--watch --partial` saved `plt1/pid4711`, the next job writes `plt1/pid815` as another version | After it saved `diag1/data_1.h5`, the next job adds `diag1/data_2.h5` | Both have a new scratch directory, and names that differ only in digits. `--partial` is the user's statement that the last output goes on |
| A plain `put` of `plt1/rank0` is a version with fewer files than the saved `{rank0, rank1}` | It corrects one file, or is one of two hosts that each `put` their part again | If each host declared the other's file as stale, the second would undo the first one's confirmation, and no order of the two would finish the output |
| A host ends before the upload of a second one starts | The job has one host | The catalog has had no request from the second. Any wait has an end, and the second may start after it |
| A `put` completes the root of a watch that is suspended, and will go on | That watch was killed, and the `put` is the next job's | The catalog sees the same silence. Once the watch continues, the run is unfinished again |

**One host's rename moves another's part.** Host A renames `plt1` to `north1`. If host B is going to choose the same name, moving only A's files lets `north1` read
as whole with one part once B's upload has ended, and leaves `plt1` whole with the other. If B is going to choose another name, moving all is wrong. A cannot know which,
so it moves all and [leaves the result unfinished](rename-by-one-host-moves-another-hosts-part.md). That fails, but loses nothing and gives no wrong answer.

**Second review,** by a developer (a model). These fixes were designed and rejected:

| Bug | Attempt | Why it fails |
|---|---|---|
| A plain `put` mixes two versions | Leave the output unfinished only if both versions come from one local directory | A user who edits `v1/a.py` and deletes `v1/b.py` does the same, and that `put` must succeed |
| A suspended watch's run is whole | Tell it from a killed one by its open connection | A host that is cut off and one that has lost power both close none |
| The same | Let only a `put` that has one of the watch's files complete the run | The next job of a chain has none, on a new scratch disk or after `--remove-source` |
| A sweep's `out_2.h5` leaves an emptied output unfinished | Accept a number that continues the removed ones | `rm case1/*` before a second attempt's `result_2.h5` looks the same, so a name would complete a mix |
| The same | Keep one source of each output, whose deletion would show a rewrite | An output of one file would never be freed |
| A deletion and an overwrite leave an output unfinished | Move the deleted file to the trash, or to a numbered name | A job may delete a file because it is saved. The cluster then has the only copy, and readers expect its name |
