# A check of accounts, rates and the merged upload

A model that wrote none of this code tried it as several users, on local clusters of three and five sites, partly while depots, sites and the leader were killed or paused.
The expected results were hashes and counts that the scripts kept themselves.

## Found and fixed

| Symptom | Cause | Change |
|---|---|---|
| The first shard of a staggered update failed with "content has been replaced or removed" (3 of 95 runs of updates and imports) | It awaits no other shard, so it resumed its own piece to send the whole file. A late shard joined that piece meanwhile | It compares the file again |
| A repeated `import` of a tree with outputs exited 1 while depots were down, and left the whole tree unfinished (3 of those 95) | A file that only lacked replicas was declared as missing, which the catalog refuses inside an output. The code before the merge did the same | It is confirmed, as in `put` |
| A restarted sharded watch left an empty `.NAME.~incomplete~` (2 of 219 runs) | It read a file's status just before another shard had it marked for removal, and its bytes just after the removal | A shard that removes sources needs no mark: 0 of 108 runs, nearly all with the failing parameters |
| An `rm` could exit 0 with no audit line | Its manager died between the commit and its own apply, and the retry only returned the stored result. Three random kills in 900 removals missed that; pausing the followers first hit it | The retry is logged, with `is_retry` and the first revision. A line can so appear twice |
| An expiry's line had no path | | One line for each directory. The common ancestor of a batch, which spans users, would be `/` |
| A resumed `put` was logged and counted as a download | It lists its own extents | Uploads state `inspect` |
| `status --files PATH` said "0 files lost" of a private directory with a lost file | The filter sees only the paths that the caller may see | It says so, as `du` does, and so does the dashboard |

## Held

- The merged removal has every check of the two functions that it replaced. 819 runs changed, added, mapped or recreated a source during its removal, or killed `put` then, and lost nothing.
  Neither did a full or read-only file system, nor a read-only directory.
- Of eight concurrent uploads into a group with room for three, three were saved. No device that raced the revocation of its parent stayed usable, and a restore of an earlier backup revived none.
- Traffic was exact across three changes of leader.
- Hostile names stayed text in Chromium, CSV, tables and the audit log. `bench/hosts -seed 23 limits` named nothing falsely.

## Open

- A watch waits for a user's or a group's quota without a limit, also after its run has ended. The release does the same for a user's.
- If `put --atomic --remove-source DIR` is stopped while it unlinks, `.depotfs-deleting-*-DIR` stays beside DIR, where no later `put` looks. Its files are saved.
- A queue that all sites share is still charged to each. From the probes alone it looks like a pool whose links are all full.
