# An `rm` that had exited 7 deleted files that were saved later

- **Found by:** an independent tester (a model).
- **Symptom:** `rm --purge` timed out while its site was cut off. It was repeated, and `put` saved the paths again. Seconds later, 6 of 3,200 files were gone.
- **Cause:** A request has no expiry. It waited in the socket of the client that had exited, or at a paused manager.
- **Fix:** A client looks the entry up, and removes or moves it on the condition that it has not been replaced since. After a conflict it starts over. The fifth attempt has no condition, so a file that keeps changing can be removed.
- **Test:** `TestAbandonedRemovalKeepsALaterSave`, `TestAbandonedMoveKeepsALaterSave` and `TestRemovalSucceedsBesideContinualSaves`. The tester's script passed 6 of 6 attempts.
- **Cost:** One lookup for each removal and move, also in Python and the gateway. Not measured.
- **Second fix:** A late `rm -r` still took what was saved since into the same directory, and a condition on the whole tree would fail beside every running upload.
  Every change now has a [validity period](../command-validity.md). `TestCommandThatHasFailedAsUnavailableNeverTakesEffectLater` covers it.
