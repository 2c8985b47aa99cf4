# A reused inode number was taken for a rename

**Found by:** an independent tester (a model).

**Symptom:** Files from a tar archive, of one size and one whole-second mtime, passed through a staging directory on ext4. Two to four of six stayed in the cluster, and every command exited 0.

**Cause:** Inode number, size and mtime counted as proof of a rename. The saved file got the new name and was then replaced.

**Fix:** A file that was created after the last change of the saved one is no rename. Before any rename, the file, or the first unchanged file of a directory, is also compared with the saved digests, which covers file systems without creation times. There, two files with equal bytes, mtime and inode number still look like one.

**Test:** `TestFileCreatedAfterTheGoneOneIsNoRename`, `TestFileWithOtherDigestsIsNotRenamed`.

**Cost:** Two more requests and one local read of a file for each rename; not measured.
