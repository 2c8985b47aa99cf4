# Migrating the catalog

## The problem

Converting rows is easy. The hard part is the log: managers stop for an upgrade at different points of it. One has applied and
acknowledged a command under the old rules, and another meets it only after its migration. The old rules had no trash, no modes, batched
moves and another admission test, so the same command could succeed on one manager and fail on the other.

## Options

| Option | Verdict |
|---|---|
| Require a log that is applied everywhere | A killed cluster cannot meet that |
| Keep the old state machine, and migrate at a log entry | Exact, but about 2,000 duplicated lines. Not built |
| Apply old entries under the new rules, then copy the leader's state to all | Acknowledged commands could be rejected, and rejected ones applied |
| Skip only admission for old entries | Tried briefly. A resumption that had been refused would change an upload's epoch on one manager alone |
| Migrate locally; each command names its format, and old ones keep their effect | Chosen: 270 lines and a few branches |

Directory IDs then differ between managers, which is harmless while no command or result contains one. Decisions that depend on the
whole state (marking interrupted uploads, opening shared parents) would not commute with the old entries, so they wait for the first
command of format 2, which is at the same index everywhere.

## Evidence

The released code wrote a log of 850 random commands, with results and snapshots. The test migrates each snapshot, applies the rest,
and requires the released results and the migrated final state. It found one divergence: the new opening time of an upload was set only
by the managers that replayed the command.

The migration runs in the background, because a manager that is converting rows must still renew leases; the view from before it serves
that. Steps were at first not synced, so a crash would have repeated an unknown number of them, and the crash test found only nine
points at which to crash.

`-bench Migration -benchtime 10000x`, one run on a quiet machine: 10 million files in 83 s, on one goroutine. The profile is flat (reading
contents 30%, reading entries 20%, the commit 15%), and the work is done once, so it was left at that.

A cluster of the first release with 1.2 million files and leases of 12 s was killed and started with the new binary. The migration took
17.6 s, longer than a lease, and none lapsed.
