# Restarting and replacing a manager with a large catalog

**Problem.** A rolling restart stalled commands for 15 s at 10 million files. A wiped manager received every row, 1.6 times the size of the tables, spooled them, converted them, and
began again after any failure (M6).

## Restart

The release's `manager list` did not wait for the verification, and at 2cd9c29b it still did not wait for the commands that had been committed meanwhile, and a client stayed with such a manager until a probe timed out.

| Option | Verdict |
|---|---|
| Apply commands while verifying | Unsafe, by reasoning. A copy that lacks a directory rejects a save that the others accept. Its index and its count then both lack those replicas, so its sweep counts as complete, and the others skip theirs |
| Skip the verification after a clean stop, if the files match a record written then | Not built. It would shorten an upgrade's outage, but is a second mechanism, and does nothing after a crash |
| **Verify as before, refuse clients at once, and stay `recovering` until the backlog is applied** | Built |

The lag is measured against the most advanced manager, not the commit index. If all are slow, none refuses. The verification now scans key ranges in parallel; before, the depot
index, half of all rows, had one core.

`bench/catalog -seed-files N restart`, five managers on 32 idle cores, six users and a bulk upload, one run each:

| Files | Slowest request without a restart | During the rolling restart | Its duration | All five start together |
|---|---|---|---|---|
| 3 million | 178 ms | 165 ms | 22 s | 0.8 s at 1 million |
| 30 million | 112 ms | 232 ms | 71 s | 15.9 to 18.6 s, three runs |

With three managers, the depots and the clients all on four shared cores, and blocks of 4 KiB, the slowest request at 30 million took 3.0 s. That run also had two of the
[benchmark's mistakes](catalog-at-scale.md#measuring). Each manager took three minutes to catch up there, because nothing slows the uploads for it.

## Catch-up

| Option | Verdict |
|---|---|
| Send a Pebble checkpoint's files, and open those | No CPU on the leader. But they cannot be ingested, and the old database must stay at its path while sweeps hold views of it. That needs generations of directories. Not built |
| Send those files, and rewrite them at the receiver | Three copies on its disk. Not built |
| **The leader writes each key range of a view as a new table file** | Built. The files have no overwritten rows, the leader checks the digest as it writes, and the receiver ingests them as they are |

Each file is a request of its own, so resuming needs no protocol: the leader repeats what failed. A new leader has another view, and starts again.

`bench/catalog -seed-files N catch-up`, under the same load, one run each. The duration includes the verification and the backlog:

| Files | Duration | Received | Tables afterwards | Slowest request |
|---|---|---|---|---|
| 3 million | 14 s | 820 MB | 876 MB | 165 ms |
| 30 million | 93 s | 8,108 MB | 8,429 MB | 608 ms |

A receiver that was killed after 654 MB of a catalog of 1,218 MB, and started again 5 s later, received 523 MB more.

The release took 66 s for 10 million files without load, and its stream had 4,444 MB for 2,694 MB of tables.

**Wrong guess.** At first the leader kept its log only from the snapshot's index. Raft knows just a lower bound of that index, and after a compaction beyond the bound would have sent a second
snapshot while the first was being installed. Reading the code found that.
