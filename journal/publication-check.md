# The publication check

Independent testers (models) found 23 ways in which a part of an output replaced the whole, or was published as one. Each client path decided by itself whether it had a whole
output, and the catalog took any absent part for an empty one. Now `checkReplacement` (`outputs/replacement.go`) decides every replacement, and `emptyPartCheck` (`outputs/emptyparts.go`) every empty part.
Clients only state facts: a declaration, the age of their files, the gaps in their scans, and the names that they have seen.

## Finding a dropped entry at constant cost

| Option | Result |
|---|---|
| Compare the counts of entries | Misses a version that loses one name and gains another |
| A sum of name hashes in each directory record | Proves equality, but not a superset. It needs a migration, and a write for each ancestor of each new name. Not built |
| Always walk the predecessor, in bounded steps | Right, but each undeclared replacement costs the state machine as many rows as it has entries |
| **Walk only if no statement spares it** | Chosen. A declaration spares it, and so does `covered_link_revision`: the client has compared every name with that very version anyway |

`TestPublishingTouchesTheSameRowsAtAnySize` counts the same rows for 10 and 5,000 files: with a signal, with `next`, and with no declaration. The walk remains for a replaced ordinary directory,
for undeclared parts, and for a refusal, where it ends at the first dropped name. A plain `put` also predicts a refusal, so that it does not send an output in vain.

## Empty parts

| Question | Options | Choice |
|---|---|---|
| What is "later"? | Names: wrong for `plt_t0.25`, `plt_t0.5`. Write times: a slow host ends step 1 after a fast one has ended step 2, and would pass it. The first seal: a small output overtakes a large one | The first staging by any part. Each client stages a backlog in the order of writing. A failed part therefore no longer passes what a late part stages after its exit |
| Since when must it have scanned? | The first staging: after an outage of all hosts, that follows the gap | The output's first write, which is earlier. It compares hosts' clocks, as the start of an attempt does |
| What is a gap? | Any 3 s without a scan: every failover would leave an output incomplete | Such a time in which a directory has changed, and was not listed either: while a scan is late, another goroutine lists the changed directories. A manager that was paused for 9 s then left a sparse output published, and one that a host had deleted incomplete |
| Do files need evidence? | Parts are disjoint or identical, so one part of a file is all of it | No. The layouts with a file for each rank never stay incomplete for a gap |
| May inherited and rewritten parts mix? | Whenever all are present: `testLeftoverPartsMixWithNothing` then gets ranks of a killed job and of its successor | Only if the inherited part is in the published version, and only at success |

A part that equals the published version is staged only once another part has sealed a new one. Staging it always would send every kept output again in each job. If its host succeeds first, the new version stays incomplete.

**A wrong guess:** that a receipt raises a tree's version, so that the catalog could tell which attempt removed a source. It does not, and a restarted job must be able to rewrite an inherited step that its own watch has just removed.
So `next` loses its force only if this attempt has published the predecessor. A job that adds tiles to the removed steps of an earlier job still replaces them; they stay as `.NAME.~VERSION~`.
