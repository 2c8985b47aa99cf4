# Open bugs and leads

Developers and testers (models) reported these while they fixed [other bugs](bugs). The [README](../README.md#known-issues) says how to avoid the worst.

## Reproduced

Each test is marked as expected to fail. The README's other known issues are described in [suspected bugs](suspected-bugs.md), or with the [fix](bugs) that left them open.

| Bug | Test | Why it is open |
|---|---|---|
| `get --follow` overwrites an edited file | `TestFollowerKeepsAnEditedFileThatIsReplaced` | A follower must replace what an earlier `get` left, and its delivery log cannot tell that from an edit. No fix was tried |
| A depot deletes the data that a truncated or older journal file omits | `TestStoreWithoutTheTailOfItsJournalDeletesNothing` | Nothing records the journal's end, and a crash leaves unlisted data files too. No fix was tried |
| A later host replaces a part with a common file name. A plain `put`, or new names after `--watch --partial`, mix two versions. An output is whole before its last host starts | `TestKnownUploadBugs` | Each sends the same requests as a correct use: a restarted job, an addition to a tree, a continued output, a single host |
| One host's rename moves another's part | `TestKnownUploadBugs` | A remote rename moves a whole directory. The result is [left unfinished](bugs/rename-by-one-host-moves-another-hosts-part.md) |
| An S3 move onto the same key with metadata deletes the object | `TestAPI/move-onto-itself` | Its requests are those of a metadata update and an intended deletion |
| Python's `rm` and `mv` expand a missing name | `test_known_bugs.py` | fsspec passes names and patterns in one argument |
| A failed save of a chained archive is not raised | `test_known_bugs.py` | Only a finalizer in fsspec closes the file |
| A dropped writer saves its part | `test_failed_writes.py` | A finalizer cannot see an exception that has been handled |
| dask reads an unfinished directory through a pattern | `test_known_bugs.py` | The pattern does not match the marker, and `glob` must work in a running upload |
| A paged S3 listing lacks the marker | `TestAPI/upload-during-list` | The marker sorts before the continuation token. No fix was tried |
| A subscription mixes two roots | `TestReplacedRootIsRetiredAfterTheDeliveryLogIsLost` | Only the delivery log tells the root's entries from the user's. It wraps, and is never synced. No fix was tried |
| A subscription repeats a renamed run | `TestRenameAfterOtherChangesRepeatsNoDeletedOutput` | The [fix](bugs/subscribe-repeats-processed-outputs-after-rename.md) covers one rename of a tree that has only grown |
| Totals include private directories | `TestTotalsOmitAPrivateDirectory` | Downloads and caches use the same totals, so hiding them needs a walk for each listed directory. No fix was tried |
| `chmod` leaves ctime unchanged | `TestKnownMountBugs` | ctime is the time of arrival. No fix was tried |

## Without a test

There was no time to write tests for these. Each comes from reading the code, unless it says otherwise.

### Could lose data

- Managers that are cut off from every member of a recovered group keep serving, and depots still obey their frees.
- A manager does not detect that its files were replaced under the same names.
- A program that keeps taking the disk space that a depot frees can exhaust the trash.
- A proposal that outlives its leader can list a reclaimed copy until the next sweep.
- A plain `put` can skip a file of another disk that has the same inode number, size and times.
- `simplecache::` uploads a half-written file after an exception (seen).
- Files that earlier releases saved without an MD5 need `depotfs checksum` before `rclone move --checksum`.
- An [abandoned PUT](bugs/s3-abandoned-put-overwrites-later-write.md) still commits if a manager has already proposed it.
- A [depot's restart may again purge the trash](bugs/depot-restart-purges-trash.md) under a leader that has just restarted.

### Could answer wrongly, or miss damage

- Two restores with every depot down can choose the same epoch. Content IDs may then repeat in caches.
- A host that is killed counts as running until it misses a heartbeat, so another host's watch can end without seeing the failure.
- A subscription [names the files that an output has lost](bugs/subscribe-delivers-expired-output-as-whole.md), but delivers the rest. An owner's correction looks the same.
- In a mount, a directory's mtime does not change while a tree upload adds files.
- The hourly check of the catalog's rows reads through Pebble's cache.
- A new leader may skip shards of the audit. Only the leader knows that a depot is unreadable.
- Hosts that share one network file system each count its free space.
- After a failure, the gateway and Go's `WriteRange` [may not name every missing extent](bugs/cat-omits-later-corrupt-extents.md).
- The rollback of a Python transaction keeps zarr's writes (seen).

### Could fail or block

- A partition that ended just after `node revoke` left no leader (seen once).
- One manager exited when every `openat` returned `EMFILE` (seen).
- A `put` of 6,000 files failed on manager links of 2 Mbit/s (seen, also on feb0db8).
- The recall of read leases and the registration of depots are outside the limit on a command's work.
- `rm -r` of over about 3,500 interrupted uploads exceeds that limit at 600 depots (calculated).
- A [replaced unfinished output](bugs/replaced-output-keeps-a-resubmitted-run-unfinished.md) that holds an only copy keeps its run unfinished, and the watch exits 6.
- In a mount, a replaced open file gives `EIO` past extent 65,536, if all replicas of an extent have moved, or if the pages of a small file were evicted. `FADV_DONTNEED` did not show the last.
- A daemon that inherits `exec-lock` from an interrupted `--exec` run blocks `--exec` while it lives.
- `status --check` exits 1 during a large `augment` on a healthy cluster.
- A watch of the third release exits 6 after a `manager recover` that lost nothing.
- A reader who loses read access cannot trim the replicas that they added.

## Leads from the review of the fixes

Testers and fixers (all models) named these, mostly from reading. None has a test.

- **Restore.** After any restore or recovery, the first replacement of each file that was saved from a local source leaves `NAME.~VERSION~`. That may confuse readers of whole directories, such as Parquet's. Adoption's freeing of replaced copies has not been tried before the restore of a newer backup.
- **Trash.** A restore by `--id`, or of an overwritten tree, does not report expired parts.
- **Moves.** One that inherits a policy may exit 4 just after the managers restart, charge another owner's quota, or give k = 4 with an excluded site in a pool of four.
- **Permissions.** `checkSymlinkPath` may refuse ordinary trees at a colleague's former private path. A user who took the path of a former directory of mode 711 could list the names saved there (seen once). The tree model accepts any stricter mode below a reused path, so it would not notice a needless restriction there. A relay trusts a verified port until its next list of nodes.
- **Uploads.** `uploads abort FILE` exited 3 for a marked file. `DetectRepeatedDirectories` walks excluded trees. Any walk confirms a failed job's empty output. Mass renames under a watch took 2 to 4 times as long as on feb0db8.
- **Subscriptions.** `subscribe` withheld a marked file with no notice (seen once).
- **Python.** `_unwinding.py` reads CPython's bytecode and frames, and its current form has run only on 3.13. A generator that is abandoned after an exception saves a part of its file. A pool of 100 threads left 146 descriptors open.
- **Gateway and mount.** A multipart completion with a paused site took 29 s, against a timeout of 30 s. A completion with a dead depot is tested only at k = 3. `aws s3 mv --checksum-algorithm SHA256` onto the same key, and `rclone move` between two remotes of one gateway, delete the object. An unreadable small file in a mount may wait for two timeouts.
- **Not yet tested independently on a running cluster:** the transfer of leadership after blocked reads, the repetition of a repair with a slow target, and the second version of Python's rule for discarding a file.

## Reproduced, with no test yet

An independent tester (a model) repeated each on a running cluster, and on feb0db8. No fix has been attempted.

- **A download writes through a downloaded symlink.** `get /u U` delivers the symlink `out`. Its owner replaces `/u/out` by a directory, and `get /u/out U/` then overwrites files in the link's target, with exit 0. `openDestination` appends REMOTE's base name, and `destination.OpenTree` follows it.
- **A follower's root becomes a symlink.** `get /m/f M --follow` replaces M by a link when `/m/f` becomes one, and a later download follows it. `deliverFile` creates a symlink for the root too, and `changefeed/root.go` resolves again only a root that was absent.
- **An S3 deletion drops the protection of a directory of mode 755.** Another user can recreate it as their own, with no group. `isRecreatable` assumes that its owner does.
- **A relay trusts a stale verification.** `verifiedRoles` in `depot/relay.go` outlives the node that had the port.
