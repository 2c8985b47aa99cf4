# A restore lost the end of a file that had only grown since the backup

- **Found by:** an independent tester (a model).
- **Symptom:** After a backup, a log was saved 260 more times. In the restored catalog its last extent was lost, and `get` exited 5.
- **Cause:** After 256 appends, `put` sends the short extents again as one. The catalog freed the old ones at once, and the backup listed only those.
- **Fix:** They go to the trash, as the overwritten file `NAME.~from-OFFSET~`. So they last as long as any replaced version.
- **Test:** `TestReplacedTailStaysInTheTrash` and `TestReplacedTailExpiresWithItsFile`. The tester's script passes too.
- **Cost:** One trash item of up to 64 MiB for every 256 saves of a growing file.
- **Open:** A backup that is restored after the item's purge, 6 W later at most, still lacks the tail. A fix needs adoption of allocations with other boundaries, and was not tried. `TestMergedTailOutlivesItsTrashItem` is expected to fail.
- **Closed in format 5:** see [provenance](../provenance.md).
