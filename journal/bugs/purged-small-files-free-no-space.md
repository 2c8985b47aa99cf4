# Purged small files returned no disk space, so repair never ended

- **Found by:** an independent tester (a model).
- **Symptom:** Depots lent most of their disks, and 44% of the 100 KB files were in the trash. After the loss of a site, repair purged all of it, and 243 of 1,221 files stayed below k.
- **Cause:** A segment was rewritten only once half of it was garbage, but admission counts every freed byte. On a small disk, a segment could also exceed the space for its copy.
- **Fix:** While the disk limits the free space to less than four times the garbage, a segment is rewritten for a 32nd of garbage, the sparsest first. Segments on disks below 1.3 GB are smaller.
- **Test:** `TestFreedSmallAllocationsReturnTheirSpaceOnceTheDiskIsShort`.
- **Cost:** On a nearly full disk, freeing one byte may copy 31.
- **Not covered:** Less than a 32nd of a segment, or 64 KiB, stays unused. So does the garbage of a segment whose live bytes exceed the free space plus half of the disk's reserve.
- **Follow-up:** a tester (a model) stopped repair again, because compaction itself wrote segments of up to 62 MiB on a disk of 200 MiB. It now starts another segment at the same size as other writers (`TestCompactionOnASmallDiskWritesSegmentsThatItCanCompactAgain`), for one more sync each.
