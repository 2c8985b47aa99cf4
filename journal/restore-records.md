# A restore of a tree that was removed file by file has a record

## Problem

The items of such a restore leave the trash one by one. Only the newest item knew of an interrupted restore, and it had to return last.
Three tests showed the rest reading as whole, or the whole staying unfinished, once another command had taken that item.

## Options

| Option | Result |
|---|---|
| Write the restore's ID into every item first | Not built: a second pass over the items, which can be interrupted too |
| Declare every name at the destination, as `put` does | Not built: it needs the directories first, with the owners and modes that only each item's restore knows. It also says nothing to a second destination |
| Count the returned items for each destination | Not built: it misses a part that is purged or moved away afterwards |
| Store the set as a source path and an interval of revisions, and leave a row for each item that is restored | Chosen |

The set costs one row. `FinishRestore` then asks the present state: is each item of the set, in the trash or restored, at its place in the destination,
and was none purged? It checks 8,192 rows in each command. The client has every overlapping restore of its user checked, so a parent's or a
subdirectory's restore finishes the earlier one. The record follows its directory by ID.

At first only a restore's own user could finish it. In a run of random kills, an owner continued an admin's killed restore and exited 0 with all 400 files,
but the tree stayed unfinished. Whoever may write the directory of a restore in place can now have it checked, against all parts, hidden ones too.

The client lost its special order, its search for uploads at other paths and its own judgement of completeness.

## Cost

Two rows for each restored item, for 12 W, and one more command for each 8,192 items. Not timed.

## Limits

A restore by `--id` finishes no other restore; repeating that one does. One to another path is finished only by its own user or an admin. A restore that was interrupted before format 5 has no record.
