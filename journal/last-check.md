# The last check

A model that had written none of the code listed the promises of the brief and the manual, and checked them from outside, through the `depotfs` command alone.
No run lost a saved file or returned a wrong byte. It found two defects. One is fixed; the other, an early purge of the trash, is still open.

## Promises

| Source | Promise | What the checker requires |
|---|---|---|
| Guarantee 1 | Saved means k sites | `stat` lists three sites for each extent, less those wiped or corrupted within W. The kept trees download with two sites down |
| Guarantee 2 | Exact bytes, or an error | Each `get`, `cat`, range, archive and import equals the generated data. A killed or failed `get` leaves no wrong file under a final name. With six sites down, it exits 5 |
| Guarantee 3 | No loss, no lapse | No listed allocation is in a depot's expiry log, no node exits by itself, and the cluster returns to k after each wipe |
| Guarantee 4 | One order of changes | Reads and writes of busy files and of `--atomic` outputs are linearizable. One `--if-version` write wins each version. Racing augments and trims leave k |
| Guarantee 5 | Refused, never under-replicated | Over a quota, or with two sites, `put` exits 4 and nothing is listed |
| Outputs | Absent, or one whole version | Whatever `get` returns or a subscriber announces is one version that the job wrote, and nothing is listed before its `rename`, `marker` or `next` signal |
| Outputs | A kill costs only time | The closed run, its follower and its subscribers have every completed output. A failed job exits 1, and its half-written outputs are never published |
| Outputs | `--remove-source` deletes only what is saved | Each source that has gone can be downloaded, also after its name was reused |
| Shards | Complete once all exit 0, and not before | With killed, late and repeated shards, for new trees and updates, for `put` and `get` |
| Files | An unfinished tree never reads as whole | `get` exits 0 only with all of it |
| Files | Rules and tasks | A rule pins exactly its matches, also later and moved ones. `rule rm`, `tasks cancel` and `trim` withdraw the pins. `rule rm` frees the replicas and the quota. A finished augment, `policy set` or drain has its effect |
| Files | Trash and permissions | Overwritten and removed files come back exactly, for their owner only. A rule for a full site purges nothing |
| Transfers | Versions never mix, and edits survive | Random sequences of versions, with symlinks, changes of type and read-only directories, through `get`, a follower and a subscriber, without root |

## Method

A Python program drove a local cluster in a network namespace of its own: seven sites of 2 to 15 depots, an eighth of 6 MB that a rule keeps full, and five managers.
Leases were 90 s or 10 minutes, T 15 s and W 40 s. Most depots were limited to 4, 10 or 20 MB/s, and each sync took up to 15 ms. Sixteen ordinary users ran about 20 workloads at once, and an admin drained depots.
The busy files had Pareto-distributed traffic. Expected digests came from the generator, and a separate program checked the record afterwards.

In each round, all or some depots of two sites failed for 4 to 20 s, together with the leader and often a follower, or all managers. They were killed, stopped, paused, wiped,
cut off in one or both directions, run a fifth of the time, or given syncs of up to 1 s. Each watch, follower and subscriber could be killed, stopped or paused at any time.
Variants corrupted one site's data in every round, kept the pool at its admission limit, or failed every job that has parts. The machine had 32 cores, and load averages of 40 to 340.

Each of the 33 checks reported a falsified event that was added to a real record. A control run with four sites down reported the missing extents.

## Runs

| Commit | Runs | Commands | Of those, killed | Faults of nodes | Closed runs | Result |
|---|---|---|---|---|---|---|
| 663dff0a | 3 | 22,465 | 469 | 117 | 107 | Finding 1, twice |
| 331acd1f, with `-race` | 1 | 2,009 | 76 | 24 | 20 | No violation, no race |
| 43312233 | 1 | 10,802 | 226 | 49 | 47 | Finding 1, twice |
| 537ef726 | 2 | 10,737 | 296 | 79 | 65 | Findings 1 and 2, once each |
| 90b180f3 | 2 | 6,731 | 178 | 64 | 38 | No violation |
| fb58e527 | 4 | 18,435 | 470 | 131 | 101 | Finding 2, twice in one run |

The last four runs checked 4,532 observations of outputs, about 4,300 reads and writes of busy files, 116 sharded transfers, 114 rules and 85 restores from the trash. No workload's command exited 7.
After a wipe, the cluster was at k within 15 s of the nodes' return in every run. Apart from those runs, 155 versions and 24 removals with a kill were checked without root on fb58e527.

Some reports were the checker's own mistakes, and it was corrected. A full pool may refuse a restore and purge the trash. A raise of k to 4 is refused while only three managers are live.
One check sampled a count again after it had matched, and one paused watch got a SIGHUP when the shell that had started the driver ended.

## Findings

| | Finding | State |
|---|---|---|
| 1 | With `--part` and one file for each rank, a failed job left complete checkpoints unpublished if one part lagged, at times only some files of a group | [Fixed](bugs/failed-part-blocks-outputs-of-late-parts.md). None in 29 later runs with a forced failure. A part that is killed is a [known issue](../README.md#known-issues) |
| 2 | About 6 s after one or two sites failed, the leader purged 13 to 18 items of the trash, although five large sites with ample space were online. The items that were missed had a pinned replica at the full site | **Open.** [A fix](bugs/brief-penalty-purges-the-trash.md) delays the purge for sites that have failed to answer, but it happened twice more |
| 3 | The guide said that the files of a `next` group are published together. They appear one by one, and a listing of a live run often has only some | The manual says so |

Finding 2 has no deterministic reproduction, and so no test. Sites whose copies are overdue are still left out at once, and W/16 is only 2.5 s here; which of the two causes it was not traced.
It was not tried with a W of hours. No saved file was affected.

The README's `demo` and cluster commands, and the guide's recipes that need no batch system, service manager or Python, worked as written.

## The fault run's checks

Since 3c72be76, `test/fault` has renamed two claims, and changed one check. The bound on a ruled file's replicas now leaves out those at offline sites, if fewer sites are online than the file's target.
That is weaker in this one case, in which the old check was wrong, and the same otherwise. No limit, timing, workload or seed has changed.

## Not covered

- The mount, the S3 gateway, Python, upgrades, catalog restores, and the loss of a manager for good.
- Power failures and clock steps. Depots' data was in memory, and a slow disk was a rate limit with delayed syncs. Links had no latency or loss, and clients were never cut off.
- T at the moment of acknowledgement, and replicas by the depots' own answers: this check trusts `stat`, the expiry logs and the downloads. The [fault run](fault-run.md) asks the depots.
- `--by-age`, the end of a rule's lifetime, renames under a subscriber while nodes fail, and file systems other than ext4.
- Files above 45 MiB, sites of more than 15 depots, and runs longer than ten minutes.
