# A mount lost a small open file after its replacement

- **Found by:** an independent tester (a model).
- **Symptom:** Reads gave EIO once the kernel and the mount had dropped its bytes.
- **Cause:** The node kept no extent, which a read from the trash needs as proof.
- **Fix:** It keeps the one that its preload has used. `Client.FS` opens a file with its extents.
- **Test:** `TestMountDistinguishesReplacements`.
- **Cost:** One extent in memory for each opened inode.
