# Accounts without an admin

Every second computer, and every change of a group, went through a global admin. Groups had no quota. After puts, gets, an export
and `rm --purge`, no log line named the user.

## Devices

A user may create a token for their own name and role. It is the existing token and the existing enrolment; the device records which device created it.

| Question | Options | Choice |
|---|---|---|
| What a revocation covers | Only the device and its unused tokens, as before: a thief enrols another in a second. Everything that it has enrolled: the usual case, a stolen first laptop, then also ends the desktop from which it is revoked | Everything, except for the caller's device and its descendants. A thief can use the exception too, but could already revoke the owner's other devices. Repeating the revocation as an admin spares none |
| A restore that loses the revocation | Depots list every revoked device, so the cascade needs no repetition; repeating it would end the spared desktop. But the stolen device works again until a depot has answered. Refusing all enrolment during the hold would block the admin who restores | The repeated revocation descends only into devices of the new epoch |
| Bound on tokens | A refusal blocks a user who has mislaid their tokens for a day, and lets a thief block them | The ninth replaces the oldest; one use, at most a week |
| Bound on devices | Counting only active ones lets a loop grow the list of revoked names on every depot | 64 for good; an admin's tokens do not count |

The stolen device of an admin does not take with it the other users that it invited: that would be the whole collaboration.

## What a group is charged

A new entry inherits its directory's group, whoever saves it, so the group of a file does not show that a member saved it.

| Option | Why not |
|---|---|
| The members' own usage | An owner could add anyone and so stop all their uploads. A user in two groups counts twice |
| Every file with the group | Anyone fills the quota through a world-writable directory |
| The same, and refuse non-members | A quota on the group of a shared `/runs` would fail everybody else's uploads |
| A flag on each file, set if its owner was a member | The upgrade would rewrite every row |
| **Sizes by group and owner in the directories' summaries; the usage sums the members'** | Chosen |

The summaries already follow moves, the trash and staging in constant time, and the root's is the account, so there is no table of usage and one check
after each command. A first version let a removed member's files stop counting, with which an owner could have freed the quota at will. They now count up to
their size at the removal. Added replicas stay with the user who asked: charging the group would let any reader fill it. Pending files have no entry, so an
upload is checked against its destination's group when it reserves, and again as it commits.

Catalogs of earlier releases are counted by a cursor over the entry table, 8,192 rows a tick: an hour for 30 million files. An entry's key does not change
when an ancestor moves, so the cursor alone says whether a change must be counted. Such a tick took 6-19 ms with 1,000 files in each directory,
up to 55 ms with 10, and up to 124 ms with one (30,000 files in memory, one run).

## The audit log

| Where | Why not |
|---|---|
| In the handler, after the command | A client that disconnects at once leaves no line |
| On every manager, as it applies | Five copies, and again at each replay |
| **As it applies, on the manager whose random ID of this start is in the command** | Chosen |

A node's log writer waits up to 250 ms for its destination, so the apply thread only puts a record into a bounded queue. Lines take their fields from the request and
the result by name, so a new command is logged without further code. `trashed_bytes` comes from the ledger, and so covers deletion by overwriting.

Saved bytes are added to the user's row by the command that saves them, which costs no log entry. Reads are summed on each manager and proposed at once if it
was idle, then at most every 5 s, and once more before it stops. A row has eight days.

`go run ./bench/catalog -seed-files 100000 -count 400000 ingest`, five managers on 32 idle cores, alternating, three runs each, with files that have no group:

| | Files a second, median (worst) | Apply time for each file, median |
|---|---|---|
| Before | 19,220 (17,767) | 47.8 µs |
| With the audit log, traffic and group summaries | 19,005 (18,605) | 46.6 µs |

A `get` of 20,001 files writes 7 lines. `checksum` lists small files twice, so they count twice: the log shows keys, not transfers.
