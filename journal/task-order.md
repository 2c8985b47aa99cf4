# The order of a task and later requests

A task edited whatever its walk found. A walk of a million files takes one to two minutes, so a file that was saved after `policy set --retention` had exited 0 could expire.
A task now has the effect that it would have had at its start revision.

| Option | Result |
|---|---|
| Skip each content whose `PolicyVersion` is above the start | Rejected. Moves and other users' augments raise it, so files that stayed in the tree would be missed. A `--retention never` on a permanent file changes nothing, and does not raise it |
| Run overlapping tasks of all users in order | Rejected. It does not order saves, loses track after a rename, and lets one user's task delay another's |
| Let each save and move apply the open tasks first | Rejected. Every commit would read up to 4,096 tasks for each user, and a task's check may still refuse it |
| Store the revision of the last request of each kind in the content, and let successors inherit them | Chosen. A new file's record grows by 4 to 9 bytes. A task also rewrites the records that it leaves unchanged |

None of the rejected options was built or measured.

## Moves

An entry records when it was moved, but not from where. If nothing has left a path in the tree since the start, a moved entry came from outside, and is skipped.
Otherwise it may have come from either side. An augment, a trim, a higher k and a longer life then apply to it. A shorter life or a lower k fails the task, so that the file stays.
An exact answer needs the revision at which each entry came below each of its ancestors, which is a list in every moved entry.
