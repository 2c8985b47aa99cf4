# A manager whose disk is full

**Problem.** Managers panicked on `ENOSPC` ([finding 29](promise-check.md#repeat-of-the-third-check)). Filling a tmpfs under two of five
managers, and then saving 90,000 files, showed three behaviours, all Pebble's:

| Write that failed | Result |
|---|---|
| Pebble's log, found by the next write | A panic with a stack trace |
| Pebble's log, found by a sync | Exit 1, logged as a warning |
| A flush, at the next start | The manager neither served nor exited, and logged about 100 errors a second |

Only the last option was built.

| Option | Outcome |
|---|---|
| Return the error from `Run` | Pebble never returns it |
| Block the write until there is space | The manager would keep renewing leases, and resume without a supervisor. But it would count as a live site while it can sync nothing, its queue of replies that wait for the log has no bound over hours, and a failed sync would still need the exit |
| Exit from Pebble's `vfs.OnDiskFull` | One line, but it does not watch `SyncData`, which the log uses, nor quotas or I/O errors |
| Exit from a file system wrapper (chosen) | One error line and exit 1. To the stored data it is a crash, which the fault tests already cover |

**Result**, with a 600 MiB tmpfs for each affected manager, one run each. With two of five full, three puts of 30,000 files succeeded.
With all five full, they exited 7. Each start on the full disk exited with the same error. Once there was space, every manager
caught up, and the 1,000 files saved beforehand were exact.

Each failed start leaves one more table file, which Pebble deletes after a successful start. 50,000 empty ones, three days of
restarts, did not prevent that start.

**A wrong guess.** The first run used 300 MiB, and the recovered managers exited again. A manager with 91,000 files uses 356 MiB, of which
282 MiB are Pebble's preallocated and recycled logs. So managers alone can exhaust the depots' reserve on a small shared disk.

**Cost.** If every manager's disk fills, nothing renews leases until an operator frees space. Hence the disk metrics and their alert.

## Renewing without a writable disk

That cost turned out to be reachable by one user: 170,000 long symlinks filled every manager's 1 GiB, all exited, and every lease lapsed.
A flipped bit in a table had the opposite fault: Pebble's panic was recovered by the HTTP server, and the manager stayed "ready".

| Option | Verdict |
|---|---|
| Block the failed write, and retry it | Renewal continues, but a manager that *starts* on a full disk still needs a read-only mode, so this would be a second mechanism |
| Close Pebble and reopen it read-only | It cannot be closed while a write is stuck, and it panics if the write returns an error |
| Exit, and start read-only | Needs a supervisor, and a place to record the fault when no disk works |
| **`execve` itself, with the fault in the environment** | Built; the others were only considered. To the data it is a crash. The same path serves a start on a full disk, and damage |

Refusing growth when *any* manager is low would let one foreign file stop all uploads. Refusing only when a majority is low would let a
user fill the smaller disks one by one. So the rule asks whose files fill the disk. Rejected commands also store a result, so users' other
commands are paced while space is low.

With three managers on 1 GiB each and rounds of 20,000 symlinks of 4,000 bytes, free space went 629, 574, 499 MiB, and the fourth round
exited 4 (one run).
