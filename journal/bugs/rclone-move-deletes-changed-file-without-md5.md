# rclone deleted a changed file whose saved version had no MD5

**Found by** an independent tester (a model).

**Symptom.** `rclone move --checksum` compared only the sizes of a file over 200 MiB, and deleted its new version unsaved.

**Cause.** `put` gave up an MD5 that trailed the upload by 200 MiB, and that of any longer stream.

**Fix.** The MD5 is always completed. A copy keeps it, and so does an import, from the new optional `md5` of a portable exNode. Files that earlier releases saved or exported without one still need `depotfs checksum`.

**Test.** `TestMD5FollowsASlowUploadAndOutlastsAFastOne`, `TestRemovalRestsOnSavedContent`.

**Cost.** One file or stream is saved no faster than one core computes MD5, [about 480 MB/s](../whole-file-checksums.md). The effect on `put` is not measured.
