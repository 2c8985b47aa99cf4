# `tasks ls` and `uploads ls` showed the sizes of private files

- **Found by:** an independent tester (a model).
- **Symptom:** Any member saw the bytes of another's task or upload in a private directory, and totals that included one.
- **Cause:** Only the paths were redacted.
- **Fix:** Others see sizes only if they may list the whole tree as it is now. A private part that has left the tree, or has yet to be saved, is not noticed.
- **Test:** `TestSizesOfATaskNeedTheRightToListItsTree` and `TestSizeOfAnUploadNeedsTheRightToListItsTree`.
- **Cost:** Others see no progress of an upload whose root does not exist yet, such as that of a single new file.
