# A command that fails inside the state machine

Every manager applies a committed command, and again after each restart. Two ordinary commands on staged paths made that panic or fail an invariant, so one member could stop
the cluster for good, and renewal with it.

| Option | Result |
|---|---|
| Fix the two cases only | The next such bug stops the cluster again |
| Skip the entry after a number of crashes | Managers could skip different entries. Not built |
| Reject the command, as the work limit does | Chosen. The execution and the flush of its summaries run under one `recover`, and the rejection is stored by a new transaction |

A rejection is right only if every manager fails alike. So errors of Pebble, and panics with a frame of Pebble on the stack, still stop that manager. A missing or undecodable row counts as shared,
because Pebble's checksums have passed. If only one copy has it, that copy diverges, and the [comparison of digests](catalog-digest.md) replaces it. Until then, that manager can report a rejection of a command that the others applied.

A manager that can neither apply nor reject an entry used to exit. It now restarts read-only, as after a [full disk](manager-full-disk.md), renews from its copy and the log's tail, and tries again after 1 s to 10 min.

## Staged paths

Refusing them in `RequireEntry` would also have refused the reads of `get --partial`, and the lookups by content ID. One list of the commands' path fields, checked before any command runs, has no such exceptions.

## Clusters that were stopped

The entries that left a trash record without an entry did not crash, so they replay as they did. A tolerant reader would have needed a case in three scans. Instead, the entry that crashed is
now rejected, and the first command of format 6 deletes such records. Clusters of c67f7504 that each bug had stopped were started with the new binary, once each: `cat`, `put`, `trash ls` and `trash empty` worked.

`TestRandomCommandsNeverFailAnInvariant` fills requests by reflection, with live, former, staged, malformed and overlong paths. 150 seeds of 400 commands found no other failure.
