# A file on another disk was deleted without being read

**Found by** an independent tester (a model).

**Symptom.** Two disks had files with equal inode numbers, times and sizes. `put --remove-source` of the second deleted it and saved nothing.

**Cause.** The fingerprint ignores the device, and both the skip and the removal relied on it.

**Fix.** The remove stage always hashes, and so does every later comparison of a source that it has kept. A fingerprint whose source was removed never causes a skip. The device stays ignored, since it changes between hosts and reboots.

**Test.** `TestRemovalRestsOnSavedContent`.

**Cost.** One more read of every removed source. A downloaded only copy is hashed by each `put` that covers it. Not measured.
