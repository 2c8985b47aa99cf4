# The path of a protected directory stays reserved

## Problem

A user who took the former path of a private directory saw the names that its owner's job saved there. A tombstone could be evicted, and
the directory then came back public. Refusing the owner's saves had been tried, and let any user fail a job.

## Options

Only the chosen design was built.

| Question | Option | Result |
|---|---|---|
| What is a reservation? | A flag on the existing tombstone | Not built: a subdirectory is found through its ancestor's tombstone, so its owner could neither be charged for it nor release it |
| | A row of its own, by path | Chosen. A move into place checks all paths below it with one range scan |
| A shared parent leaves with private subdirectories | Reserve the parent | Not built: one `rm -r /runs` would lock everyone else out of `/runs` |
| | Search the tree, and reserve each protected directory | Chosen. The guarded totals say which directories to enter, so a large public tree costs one row. Past the limits, the root is reserved as private |
| Who may use it? | The owner and the group | Wrong: a directory of mode 700 inherits its project's group, whose members would see the names |
| | Those who could list it, and were in its group or could write it | Chosen |
| What ends it? | `rm` of the absent path, or `rm --purge` | Not built: a repeated `rm` would release it by accident, and a purge is when the tombstone matters most |
| | `trash release` | Chosen |

A save looks once for each directory whether any path below it is reserved, and only then for each name. `BenchmarkApplySmallFiles`, run alternately
on a shared machine under load, gave 43,500, 39,700 and 45,700 files a second before, and 40,700, 44,300 and 46,600 after.

The first version kept the reservation of a directory that had been recreated and opened with `chmod`. It came back private once its later
tombstones were displaced, which `TestPrivateSubdirectoryOutlastsManyLaterParents` showed. `chmod` and `chown` now end it.

The first version also charged every reservation to the directory's owner. A move refunds nothing, and only the caller's quota is checked: on real
processes, six moves of a shared project took a colleague with 6,000 private directories from 3.8 to 13 MiB, past her quota of 10 MiB. A move now charges
its caller. Checking the owner's quota instead would let one full quota block every move of the project. Only the owner or an admin can release that charge.

## What stays

The tombstones and the rules for a taken path were meant to go. They stay, because log entries of format 4 need them, because paths that were
vacated before the upgrade have no reservation, and because a release must not open a running job's data.

## Finding every protected subdirectory

The guarded totals miss an empty private directory, and a public one with a group of its own. So at first only a tree of up to 4,096 entries was
searched whole, and in a larger one those two had only a tombstone, which can be evicted.

| Option | Result |
|---|---|
| Search every tree whole | Not built: each removal would read up to 131,072 rows, and a larger public tree would come back private |
| A flag that a protected directory sets on its ancestors | Not built: a `chmod` of a parent can make its children protected, so every `chmod -R` would set it for good |
| Count the directories by owner, group and mode | Not built: the root's record would grow with the users |
| Sum a 64-bit hash of each directory's protection | Chosen. A tree is uniform if the sum is its directory count times one hash, and only other trees are entered |

The tick that fills in guards runs again after the upgrade. Until it reaches a directory, that one reads as different, and its ancestors are searched.
